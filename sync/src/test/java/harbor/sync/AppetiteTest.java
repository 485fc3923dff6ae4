package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which differences between two stores are looked into, and which are let go. */
class AppetiteTest {
  private static final List<Event> HELD =
      IntStream.range(1, 301).mapToObj(Samples::numbered).toList();
  private static final Item.Appetite IN_A_HALL = new Item.Appetite(25, false);

  private Rig rig = new Rig(Samples.ANA, HELD);
  private Tap radio = attach();

  @Test
  void aPhoneIsNotBehindByWhatSpareAirCannotCarry() {
    for (int round = 0; round < 30; round++) hearCount(20_000, IN_A_HALL);
    assertThat(radio.storeQueries()).isEmpty();
    assertThat(rig.sync.progress().knowsOfGaps()).isFalse();
    assertThat(rig.sync.progress().missingCount()).isZero();
  }

  @Test
  void aFalseCountVoidsOnlyItsOwnDigest() {
    hearCount(1_000_000, new Item.Appetite(0, false));
    hearCount(320, IN_A_HALL);
    assertThat(radio.storeQueries()).isNotEmpty();
    assertThat(rig.sync.progress().missingCount()).isEqualTo(20);
  }

  @Test
  void aGatewayWantsEverything() {
    rig = new Rig(Samples.GATEWAY, HELD);
    radio = attach();
    hearCount(20_000, IN_A_HALL);
    assertThat(radio.storeQueries()).isNotEmpty();
    assertThat(rig.sync.progress().missingCount()).isEqualTo(19_700);
  }

  @Test
  void aBacklogIsListedForAnEmptyServerAndNotForAnEmptyPhone() {
    List<Event> backlog = IntStream.range(0, 5_000).mapToObj(Samples::ofStrangers).toList();
    Meeting.Side phone = side(Samples.BEN, List.of());
    Meeting meeting = new Meeting(side(Samples.ANA, backlog), phone).last(60_000, () -> false);
    assertThat(backlog).noneMatch(event -> phone.rig.shelf.holds(event.id()));
    assertThat(meeting.findingBytes()).isLessThan(2_000);

    Meeting.Side server = side(Samples.GATEWAY, List.of());
    new Meeting(side(Samples.ANA, backlog), server).last(300_000, () -> server.count() == 5_000);
    assertThat(server.count()).isEqualTo(5_000);
  }

  @Test
  void storesOfOneSizeThatHaveLittleInCommonAreNotSwapped() {
    List<Event> all = IntStream.range(0, 40_000).mapToObj(Samples::ofStrangers).toList();
    Meeting.Side ana = side(Samples.ANA, all.subList(0, 20_000));
    Meeting.Side ben = side(Samples.BEN, all.subList(20_000, 40_000));
    new Meeting(ana, ben).last(240_000, () -> false);
    assertThat(ana.count() + ben.count() - all.size())
        .isLessThanOrEqualTo(Item.Appetite.EVENTS_MAX);
    assertThat(ana.rig.sync.progress().missingCount()).isLessThanOrEqualTo(401);
  }

  @Test
  void cargoIsOfferedUntilAServerIsSaidToHaveIt() {
    Event old = Samples.numbered(400);
    hear(new Item.Slice(null, old.bytes(), true, false, 0));
    for (int round = 0; round < 20; round++) hearCount(20_000, IN_A_HALL);
    assertThat(radio.sent(Item.Offer.class))
        .hasSizeGreaterThan(1)
        .allMatch(offer -> offer.hints().equals(List.of(old.id().hint())));

    hear(new Item.Delivered(List.of(old.id().hint())));
    radio.sent().clear();
    for (int round = 0; round < 60; round++) hearCount(20_000, IN_A_HALL);
    assertThat(radio.sent(Item.Offer.class)).isEmpty();
  }

  @Test
  void aPhoneDoesNotCallDeliveredWhatItMerelyHolds() {
    hear(new Item.Offer(null, false, List.of(HELD.get(7).id().hint())));
    assertThat(radio.sent(Item.Delivered.class)).isEmpty();
    for (int round = 0; round < 10; round++) hearCount(20_000, IN_A_HALL);
    assertThat(radio.sent(Item.Offer.class))
        .anyMatch(offer -> offer.hints().contains(HELD.get(7).id().hint()));
  }

  private static Meeting.Side side(Device device, List<Event> held) {
    return new Meeting.Side(device, held, Link.Mode.UNICAST);
  }

  private Tap attach() {
    return rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
  }

  private void hearCount(int count, Item.Appetite appetite) {
    hear(new Item.Summary(1, List.of(new Item.Digest(Range.ALL, count, 1)), null, appetite));
  }

  private void hear(Item item) {
    rig.hear(radio, Samples.BEN, item);
    rig.pass(5_000);
  }
}
