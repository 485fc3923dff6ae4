package harbor.sync.custody;

import static harbor.sync.Samples.ANA;
import static harbor.sync.Samples.BEN;
import static harbor.sync.Samples.CY;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ana deposits her events with Ben. */
class DepositsTest {
  private final Event first = Samples.message(1, "first");
  private final Event second = Samples.message(2, "second");
  private final List<EventId> both = List.of(first.id(), second.id());

  @Test
  void aCustodianAsksOnceIsNotBehindMeanwhileAndAnswersOnlyWhenItHasAll() {
    Rig ben = new Rig(BEN, List.of(ANA.enrolment(), second));
    Tap link = attach(ben);

    ben.hear(link, ANA, depositOf(both));
    ben.pass(100);
    assertThat(ben.sync.progress().isBehind()).isFalse();
    ben.pass(20_000);
    assertThat(link.sent(Item.Want.class))
        .flatExtracting(Item.Want::hints)
        .containsExactly(first.id().hint());
    assertThat(link.sent(Item.DepositReceipt.class)).isEmpty();

    ben.hear(link, ANA, new Item.Slice(null, first.bytes(), true, false, 0));
    ben.pass(2_000);
    assertThat(link.sent(Item.DepositReceipt.class)).containsExactly(bensReceiptFor(both));
  }

  @Test
  void aPhoneAtItsCapFetchesNothingOverMobileDataForAReceipt() {
    Rig ben = new Rig(BEN, List.of(ANA.enrolment()));
    Tap link = attach(ben);
    ben.sync.mobileData().setCapBytes(0);

    ben.hear(link, ANA, new Item.Claim(null, second.id().hint()), depositOf(both));
    ben.pass(30_000);

    assertThat(link.sent(Item.Want.class)).isEmpty();
  }

  @Test
  void anotherEventWithTheSameHintDoesNotPassForTheOneDeposited() {
    List<Event> twins = Samples.twins(20);
    Rig ben = new Rig(BEN, List.of(ANA.enrolment(), twins.get(0)));
    Tap link = attach(ben);

    ben.hear(link, ANA, depositOf(List.of(twins.get(1).id())));
    ben.pass(2_000);

    assertThat(link.sent(Item.Want.class)).hasSize(1);
    assertThat(link.sent(Item.DepositReceipt.class)).isEmpty();
  }

  @Test
  void onlyTheCustodiansSealOnTheWholeDepositCounts() {
    Rig ana = new Rig(ANA, List.of(BEN.enrolment(), CY.enrolment(), first, second));
    Tap link = attach(ana);
    ana.hear(link, BEN, new Item.Ping(null, 1));
    both.forEach(ana.sync::seekCustody);
    ana.pass(10_000);
    for (int i = 0; i < 5; i++) ana.hear(link, BEN, new Item.DepositRequest(null));
    ana.pass(1);
    assertThat(link.sent(Item.Deposit.class)).containsExactly(depositOf(both));

    long cysSeal = new PairwiseMac(CY).issue(ANA.enrolment(), both);
    ana.hear(link, BEN, new Item.DepositReceipt(null, cysSeal));
    ana.hear(link, BEN, bensReceiptFor(List.of(second.id())));
    assertThat(ana.sync.takeReceipts()).isEmpty();

    ana.hear(link, BEN, bensReceiptFor(both));
    assertThat(ana.sync.takeReceipts()).extracting(Receipted::id).isEqualTo(both);
  }

  private static Tap attach(Rig rig) {
    return rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
  }

  private static Item.Deposit depositOf(List<EventId> ids) {
    return new Item.Deposit(null, ids.stream().map(EventId::high).toList());
  }

  private static Item.DepositReceipt bensReceiptFor(List<EventId> ids) {
    return new Item.DepositReceipt(null, new PairwiseMac(BEN).issue(ANA.enrolment(), ids));
  }
}
