package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(radio.sent(Item.Ask.class)).isEmpty();
    assertThat(rig.sync.knowsOfGaps()).isFalse();
    assertThat(rig.sync.missingCount()).isZero();
  }

  @Test
  void aFalseCountVoidsOnlyItsOwnDigest() {
    hearCount(1_000_000, new Item.Appetite(0, false));
    hearCount(320, IN_A_HALL);
    assertThat(radio.sent(Item.Ask.class)).isNotEmpty();
    assertThat(rig.sync.missingCount()).isEqualTo(20);
  }

  @Test
  void aGatewayWantsEverything() {
    rig = new Rig(Samples.GATEWAY, HELD);
    radio = attach();
    hearCount(20_000, IN_A_HALL);
    assertThat(radio.sent(Item.Ask.class)).isNotEmpty();
    assertThat(rig.sync.missingCount()).isEqualTo(19_700);
  }

  @Test
  void aBacklogIsListedForAnEmptyServerAndNotForAnEmptyPhone() {
    hear(new Item.Ask(null, Range.ALL, 0, false, IN_A_HALL));
    assertThat(radio.sent(Item.Listing.class)).isEmpty();
    hear(new Item.Ask(null, Range.ALL, 0, false, new Item.Appetite(25, true)));
    assertThat(radio.sent(Item.Listing.class).stream().flatMap(each -> each.hints().stream()))
        .hasSize(300);
  }

  @Test
  void storesOfOneSizeThatHaveLittleInCommonAreNotSwapped() {
    hearCount(301, new Item.Appetite(400, false));
    for (int part = 1; part <= 100; part++) {
      Range range = new Range(part * (1L << 50), (part + 1) * (1L << 50) - 1);
      List<Integer> hints = IntStream.range(40 * part, 40 * part + 40).boxed().toList();
      rig.hear(radio, Samples.BEN, new Item.Listing(range, 1, 1, hints, null, null));
      rig.pass(50);
    }
    assertThat(rig.sync.missingCount()).isLessThanOrEqualTo(401);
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
