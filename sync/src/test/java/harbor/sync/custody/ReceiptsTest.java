package harbor.sync.custody;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana wants a receipt for her note. */
class ReceiptsTest {
  private static final Device ANA = Samples.ANA;
  private static final Device BEN = Samples.BEN;
  private static final Device CY = Samples.CY;

  private final Event note = Samples.numbered(1);
  private final Rig ana = new Rig(ANA, List.of(note));
  private final Tap anasLink = linkOf(ana);

  @Test
  void aHoldersReceiptIsBelieved() {
    assertThat(anaHears(BEN, receipt(BEN, ANA, note)))
        .containsExactly(new Receipted(note.id(), false));
  }

  @Test
  void theHomeServersReceiptIsKnownAsSuch() {
    assertThat(anaHears(Samples.HOME, receipt(Samples.HOME, ANA, note)))
        .containsExactly(new Receipted(note.id(), true));
  }

  @Test
  void aSealWithAnyBitChangedIsNot() {
    Item.Receipt genuine = receipt(BEN, ANA, note);
    for (int bit = 0; bit < 8 * Item.Receipt.SEAL_BYTES; bit++) {
      assertThat(anaHears(BEN, new Item.Receipt(genuine.hint(), genuine.seal() ^ 1L << bit)))
          .isEmpty();
    }
  }

  @Test
  void nobodyCanSealInAnothersName() {
    assertThat(anaHears(Samples.HOME, receipt(CY, ANA, note))).isEmpty();
    Device impostor = new Device(CY.venue(), Samples.HOME.enrolment(), CY.key());
    assertThat(anaHears(Samples.HOME, receipt(impostor, ANA, note))).isEmpty();
  }

  @Test
  void aReceiptForAnotherClaimantCannotBeReplayed() {
    assertThat(anaHears(BEN, receipt(BEN, CY, note))).isEmpty();
  }

  @Test
  void herOwnReceiptCannotBeReflected() {
    assertThat(anaHears(BEN, receipt(ANA, BEN, note))).isEmpty();
    assertThat(anaHears(ANA, receipt(ANA, ANA, note))).isEmpty();
  }

  @Test
  void aReceiptForAnotherEventCannotBeRelabelled() {
    long seal = receipt(BEN, ANA, Samples.numbered(2)).seal();
    assertThat(anaHears(BEN, new Item.Receipt(note.id().hint(), seal))).isEmpty();
  }

  @Test
  void aRevokedDevicesWordIsWorthNothing() {
    ana.shelf.revoked.add(BEN.id());
    assertThat(anaHears(BEN, receipt(BEN, ANA, note))).isEmpty();
  }

  @Test
  void aHolderAnswersOnlyOnceAllThatTheEventNeedsHasCome() {
    Rig ben = new Rig(BEN, List.of(note));
    ben.shelf.unplaced.add(note.id());
    Tap link = claimAt(ben, note);
    assertThat(link.sent(Item.Receipt.class)).isEmpty();

    ben.shelf.unplaced.clear();
    ben.place(note);
    ben.pass(5_000);
    assertThat(link.sent(Item.Receipt.class)).containsExactly(receipt(BEN, ANA, note));
  }

  @Test
  void anEventThatWasHeldBeforeItsClaimCameIsCarriedToo() {
    Event message = Samples.message(1_000, "Pulled a moment before it was pushed");
    Rig ben = new Rig(BEN, List.of(message));
    Tap link = linkOf(ben);

    ben.hear(link, ANA, new Item.Slice(null, message.bytes(), false, true, 0));
    ben.pass(5_000);

    assertThat(link.sent(Item.Receipt.class)).hasSize(1);
    assertThat(ben.sync.oldestCargoClock()).isEqualTo(message.clock());
  }

  @Test
  void aHolderOfTwoEventsWithOneHintAnswersForBoth() {
    List<Event> twins = Samples.twins(1);
    assertThat(claimAt(new Rig(BEN, twins), twins.get(1)).sent(Item.Receipt.class))
        .containsExactlyInAnyOrder(
            receipt(BEN, ANA, twins.get(0)), receipt(BEN, ANA, twins.get(1)));
  }

  @Test
  void laterEventsThatWaitForEverDoNotKeepAnEarlierOneFromBeingClaimed() {
    List<Event> events = IntStream.rangeClosed(1, 41).mapToObj(Samples::numbered).toList();
    Rig host = new Rig(ANA, events);
    Tap link = linkOf(host);
    for (Event each : events.subList(1, events.size())) host.shelf.unplaced.add(each.id());
    for (Event each : events) host.sync.seekCustody(each.id());

    for (int second = 0; second < 20; second++) {
      host.hear(link, BEN, receipt(CY, ANA, note));
      host.pass(1_000);
    }

    assertThat(link.sent(Item.Claim.class)).extracting(Item.Claim::hint).contains(note.id().hint());
  }

  private List<Receipted> anaHears(Device sender, Item.Receipt receipt) {
    ana.sync.seekCustody(note.id());
    ana.hear(anasLink, sender, receipt);
    return ana.sync.takeReceipts();
  }

  private static Tap claimAt(Rig holder, Event event) {
    Tap link = linkOf(holder);
    holder.hear(link, ANA, new Item.Claim(null, event.id().hint()));
    holder.pass(5_000);
    return link;
  }

  private static Tap linkOf(Rig rig) {
    return rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200);
  }

  private static Item.Receipt receipt(Device holder, Device claimant, Event event) {
    return new Item.Receipt(
        event.id().hint(), new PairwiseMac(holder).issue(claimant.enrolment(), event.id()));
  }
}
