package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.frame.SignedIds;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The internet has returned. Cy, a hub that repeats all talk, sends its backlog on to Ana. */
class OvertakenBacklogTest {
  private static final int BACKLOG = 300;

  private final Rig cy = new Rig(Samples.CY, List.of());
  private final Tap air = cy.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final Tap stream = cy.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
  private final Event anasNote = Samples.numbered(-1);

  @BeforeEach
  void beginToSendTheBacklog() {
    Item nothing = new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 0, 0)));
    for (int second = 0; second < 120; second++) {
      cy.hear(air, Samples.ANA, beaconOfDistantLeaf(), nothing);
      cy.hear(stream, Samples.HOME, nothing);
      cy.pass(1_000);
    }
    cy.hear(air, Samples.ANA, new Item.Slice(null, anasNote.bytes(), false, false, 0));
    cy.pass(1_000);
    air.sent().clear();
    for (int i = 0; i < BACKLOG; i++) cy.hear(stream, Samples.HOME, old(Samples.numbered(i)));
    cy.pass(600);
  }

  @Test
  void anEventThatAnotherHubBringsFirstGoesInTheParcelsToo() {
    Event early = Samples.numbered(BACKLOG);
    cy.hear(air, Samples.BEN, Samples.hubsBeacon(), old(early));
    cy.pass(100);
    cy.hear(stream, Samples.HOME, old(early));
    cy.pass(20_000);

    Rig ana = new Rig(Samples.ANA, List.of());
    Tap anasAir = ana.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    for (Item share : air.sent(Item.Share.class)) ana.hear(anasAir, Samples.CY, share);
    ana.pass(100);
    assertThat(ana.shelf.holds(early.id())).isTrue();
  }

  @Test
  void aHomeReceiptWaitsForTheBacklog() {
    Item receipt = new Item.ServerReceipt(new SignedIds(Samples.HOME, List.of(anasNote.id())));
    cy.hear(stream, Samples.HOME, receipt);
    cy.pass(20_000);

    assertThat(air.sent()).containsOnlyOnce(receipt);
    List<Item> before = air.sent().subList(0, air.sent().indexOf(receipt));
    assertThat(before.stream().filter(Item.Share.class::isInstance).count())
        .isGreaterThan(air.sent(Item.Share.class).size() * 3L / 4);
  }

  private static Item old(Event event) {
    return new Item.Slice(null, event.bytes(), true, false, 0);
  }

  private static Item beaconOfDistantLeaf() {
    List<Integer> parent = List.of(Landmarks.ofHub(Samples.CY.id(), Link.Medium.BLUETOOTH));
    return new Item.Presence(
        Item.Office.DISTANT_LEAF, false, false, 2_000, 0, 0, Item.Partition.NONE, parent);
  }
}
