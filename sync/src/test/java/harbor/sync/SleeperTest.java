package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is repeated for a phone that hardly listens, and what a stranger gains by claiming to. */
class SleeperTest {
  private final List<Event> events = IntStream.range(0, 50).mapToObj(Samples::numbered).toList();
  private final Rig rig = new Rig(Samples.ANA, events);
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void anAnswerGoesOnceInEachHalfSecondOfFive() {
    rig.hear(air, Samples.BEN, want(events.subList(0, 1)), new Item.Asleep());
    rig.pass(250);
    for (int copies = 1; copies <= 10; copies++) {
      assertThat(air.sent(Item.Slice.class)).hasSize(copies);
      rig.pass(500);
    }
    rig.pass(10_000);
    assertThat(air.sent(Item.Slice.class)).hasSize(10);
  }

  @Test
  void oneFrameOfItsOwnUndoesAForgedClaimThatANeighbourSleeps() {
    rig.hear(air, Samples.BEN, new Item.Asleep());
    rig.hear(air, Samples.BEN, want(events.subList(0, 1)));
    rig.pass(10_000);
    assertThat(air.sent(Item.Slice.class)).hasSize(1);
  }

  @Test
  void aStrangerWhoFeignsSleepSoonGetsNoMoreThanItPaysFor() {
    askForEverything(600);
    air.sent().clear();
    askForEverything(600);

    // A request of 250 bytes on the air pays for four times that, and the reserves trickle back.
    int bytes = air.sent(Item.Slice.class).stream().mapToInt(each -> each.bytes().length).sum();
    assertThat(bytes).isPositive().isLessThan(600 * 250 * 5);
  }

  @Test
  void aPhoneSaysThatItSleepsOnlyOnceItHasLongBeenWithoutConnections() {
    rig.sync.setPower(Power.SCREEN_OFF);
    rig.pass(25_000);
    assertThat(air.sent(Item.Asleep.class)).isEmpty();
    rig.pass(10_000);
    assertThat(air.sent(Item.Asleep.class)).isNotEmpty();

    rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    rig.pass(2_000);
    air.sent().clear();
    rig.pass(120_000);
    assertThat(air.sent(Item.Asleep.class)).isEmpty();
  }

  private void askForEverything(int seconds) {
    for (int second = 0; second < seconds; second++) {
      rig.hear(air, Samples.BEN, want(events), new Item.Asleep());
      rig.pass(1_000);
    }
  }

  private static Item want(List<Event> wanted) {
    List<Integer> hints = wanted.stream().map(event -> event.id().hint()).toList();
    return new Item.Want(Samples.ANA.id(), hints, List.of(), true, Item.Manner.PLAIN);
  }
}
