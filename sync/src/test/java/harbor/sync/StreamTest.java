package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.coding.WindowEncoder;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One phone in a crowd on Bluetooth. Unless it is left to become the hub, Ben plays that. */
class StreamTest {
  private static final int ROOM = 230;
  private static final Item.Presence HUB = Samples.hubsBeacon();

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final WindowEncoder bens = new WindowEncoder(new Random(1));

  @Test
  void aListenerWaitsForMixesWhileTheStreamRunsAndAsksForNoEventByName() {
    List<Event> lost = missThree();
    pass(20_000);
    assertThat(tap.sent(Item.More.class)).isEmpty();
    assertThat(tap.sent(Item.Want.class)).isEmpty();

    for (int i = 0; i < 3; i++) fromHub(bens.mix());
    assertThat(lost).allMatch(event -> rig.shelf.holds(event.id()));
  }

  @Test
  void whenTheStreamRestsItAsksForAsManyMixesAsItLacks() {
    missThree();
    fromHub(bens.index(ROOM, true));
    pass(2_000);
    assertThat(tap.sent(Item.More.class))
        .containsExactly(new Item.More(Samples.BEN.id(), 3, Item.More.NO_NAMES));
  }

  @Test
  void itIsSilentIfAnotherAsksForEnoughAndOnlyThen() {
    missThree();
    fromHub(bens.index(ROOM, true));
    rig.hear(tap, Samples.CY, new Item.More(Samples.BEN.id(), 3, Item.More.NO_NAMES));
    pass(1_500);
    assertThat(tap.sent(Item.More.class)).isEmpty();

    pass(500);
    rig.hear(tap, Samples.CY, new Item.More(Samples.BEN.id(), 2, Item.More.NO_NAMES));
    pass(1_000);
    assertThat(tap.sent(Item.More.class)).hasSize(1);
  }

  @Test
  void aStreamThatNeverAnswersIsLeftForRequestsByName() {
    List<Event> lost = missThree();
    fromHub(bens.index(ROOM, true));
    pass(40_000);
    assertThat(tap.sent(Item.More.class)).hasSizeBetween(6, 14);
    assertThat(tap.sent(Item.Want.class).stream().flatMap(want -> want.hints().stream()))
        .containsAll(lost.stream().map(event -> event.id().hint()).toList());
  }

  @Test
  void soIsOneWhoseAnswersTrickle() {
    joinTheCrowd();
    for (int i = 0; i < 7; i++) bens.add(message(i), 0);
    fromHub(bens.index(ROOM, true));
    for (int i = 0; i < 4; i++) {
      pass(3_000);
      fromHub(bens.mix());
    }
    assertThat(tap.sent(Item.Want.class).stream().flatMap(want -> want.hints().stream()))
        .contains(message(0).id().hint(), message(6).id().hint());
  }

  @Test
  void aListenerWhoHearsNothingCallsTheHubAndTheFirstAnswerShowsWhatItMissed() {
    joinTheCrowd();
    pass(10_000);
    bens.add(message(0), 0);
    rig.pass(20_000);
    assertThat(tap.sent(Item.Ping.class)).isEmpty();

    rig.pass(15_000);
    assertThat(tap.sent(Item.Ping.class))
        .hasSizeGreaterThan(32)
        .allMatch(ping -> Samples.BEN.id().equals(ping.to()));
    assertThat(tap.sent(Item.Presence.class)).noneMatch(each -> each.office().isHub());

    tap.sent().clear();
    fromHub(bens.index(ROOM, true));
    pass(3_000);
    assertThat(tap.sent(Item.Ping.class)).isEmpty();
    assertThat(tap.sent(Item.More.class)).isNotEmpty();
  }

  @Test
  void oneWhoHasWalkedAwayStopsCallingAndTakesTheSeat() {
    joinTheCrowd();
    rig.pass(60_000);
    assertThat(tap.sent(Item.Presence.class)).anyMatch(each -> each.office().isHub());
    rig.pass(600_000);
    assertThat(tap.sent(Item.Ping.class)).filteredOn(ping -> ping.serial() == 0).hasSize(96);
  }

  @Test
  void aHubThatHasSpentAllItsAnswersDuringTheTalkHasMoreWhenItRests() {
    rig.pass(30_000);
    for (int i = 0; i < 100; i++) {
      rig.hear(tap, Samples.CY, slice(message(i)));
      askForAll();
      rig.pass(500);
    }
    rig.pass(20_000);
    tap.sent().clear();
    askForAll();
    rig.pass(500);
    assertThat(tap.sent(Item.Mix.class)).hasSizeBetween(25, 35);
  }

  @Test
  void namesThatAreAskedForDuringARestSaySoLestTheAskerWaitForRunningMixes() {
    rig.pass(30_000);
    for (int i = 0; i < 10; i++) rig.hear(tap, Samples.CY, slice(message(i)));
    rig.pass(30_000);
    tap.sent().clear();
    rig.hear(tap, Samples.CY, new Item.More(Samples.ANA.id(), 0, 0));
    rig.pass(500);
    assertThat(tap.sent(Item.Index.class))
        .anyMatch(index -> index.names().size() == 10 && index.resting());
  }

  @Test
  void aNewcomerWhoLacksTheWholeStreamAsksByName() {
    joinTheCrowd();
    for (int i = 0; i < 40; i++) bens.add(message(i), 0);
    fromHub(bens.index(ROOM, false));
    pass(20_000);
    assertThat(tap.sent(Item.More.class)).isEmpty();
    assertThat(tap.sent(Item.Want.class)).isNotEmpty();
  }

  @Test
  void anAuthorSendsAgainWhatTheHubHasNotNamed() {
    joinTheCrowd();
    Event named = message(1);
    Event missed = message(2);
    for (Event event : List.of(named, missed)) {
      rig.shelf.add(event);
      rig.sync.stored(List.of(new Arrival(event, null, false, false, 0)));
    }
    bens.add(named, 0);
    pass(2_000);
    fromHub(bens.index(ROOM, false));
    pass(3_000);
    assertThat(tap.sent(Item.Slice.class)).filteredOn(slice -> slice.isOf(named)).hasSize(1);
    assertThat(tap.sent(Item.Slice.class)).filteredOn(slice -> slice.isOf(missed)).hasSize(2);
  }

  @Test
  void aHubAnswersManyRequestsWithTheLargestOfThem() {
    rig.pass(30_000);
    for (int i = 0; i < 10; i++) rig.hear(tap, Samples.CY, slice(message(i)));
    rig.pass(1_000);
    int unasked = tap.sent(Item.Mix.class).size();
    assertThat(unasked).isBetween(2, 4);

    for (int mixes : List.of(2, 4, 1, 4)) {
      rig.hear(tap, Samples.CY, new Item.More(Samples.ANA.id(), mixes, Item.More.NO_NAMES));
      rig.pass(300);
    }
    assertThat(tap.sent(Item.Mix.class)).hasSize(unasked + 4);
  }

  private List<Event> missThree() {
    joinTheCrowd();
    List<Event> lost = List.of(message(1), message(3), message(4));
    for (int i = 0; i < 6; i++) {
      Event event = message(i);
      if (!lost.contains(event)) rig.hear(tap, Samples.CY, slice(event));
      bens.add(event, 0);
    }
    fromHub(bens.index(ROOM, false));
    return lost;
  }

  private void askForAll() {
    rig.hear(
        tap, Samples.CY, new Item.More(Samples.ANA.id(), Item.More.MIXES_MAX, Item.More.NO_NAMES));
  }

  private void joinTheCrowd() {
    for (int user = 10; user < 30; user++) {
      DeviceId name = new DeviceId(new UserId(user), 0);
      Frame frame = new Frame(Frame.tagOf(Samples.ANA.venue()), name, false, List.of());
      rig.sync.heard(tap, Rig.PEER, frame.encode());
    }
    pass(1_000);
  }

  private void fromHub(Item item) {
    rig.hear(tap, Samples.BEN, item);
    rig.pass(0);
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 500) {
      rig.hear(tap, Samples.BEN, HUB);
      rig.pass(500);
    }
  }

  /** Each fills one row. */
  private static Event message(int number) {
    int envelope = Samples.message(number, "x").bytes().length - 1;
    return Samples.message(number, "x".repeat(170 - envelope));
  }

  private static Item slice(Event event) {
    return new Item.Slice(null, event.bytes(), false, false, 0);
  }
}
