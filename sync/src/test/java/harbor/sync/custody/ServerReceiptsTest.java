package harbor.sync.custody;

import static harbor.sync.Samples.ANA;
import static harbor.sync.Samples.BEN;
import static harbor.sync.Samples.CY;
import static harbor.sync.Samples.GATEWAY;
import static harbor.sync.Samples.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.SignedIds;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerReceiptsTest {
  private static final Item A_SERVERS_SUMMARY =
      new Item.Summary(0, List.of(), null, new Item.Appetite(0, true));

  private final Event note = Samples.numbered(1);
  private final Rig ana = new Rig(ANA, List.of(note));
  private final Tap anasLink = wifiOf(ana);

  @Test
  void anyoneCanBringAHomeServersReceipt() {
    assertThat(anaHears(receipt(HOME, Samples.numbered(2), note)))
        .containsExactly(new Receipted(note.id(), true));
  }

  @Test
  void aGatewaysReceiptIsNotTakenForAHomeServers() {
    assertThat(anaHears(receipt(GATEWAY, note))).containsExactly(new Receipted(note.id(), false));
  }

  @Test
  void onlyAServerThatIsNotRevokedCanSignOne() {
    assertThat(anaHears(receipt(BEN, note))).isEmpty();
    assertThat(anaHears(receipt(new Device(CY.venue(), HOME.enrolment(), CY.key()), note)))
        .isEmpty();
    ana.shelf.revoked.add(HOME.id());
    assertThat(anaHears(receipt(HOME, note))).isEmpty();
  }

  @Test
  void noBitOfItCanBeChanged() {
    Item.ServerReceipt genuine = receipt(HOME, note);
    byte[] frame = new Frame(Frame.tagOf(BEN.venue()), BEN.id(), false, List.of(genuine)).encode();
    ana.sync.awaitHomeReceipt(note.id(), false);
    for (int bit = 0; bit < 8 * genuine.ids().toBytes().length; bit++) {
      byte[] damaged = frame.clone();
      damaged[frame.length - 1 - bit / 8] ^= (byte) (1 << bit % 8);
      ana.sync.heard(anasLink, Rig.PEER, damaged);
    }
    assertThat(ana.sync.takeServerReceipts()).isEmpty();
    assertThat(anaHears(genuine)).hasSize(1);
  }

  @Test
  void itDoesNotHoldForAnotherEventWithTheSameHint() {
    List<Event> twins = Samples.twins(1);
    twins.forEach(each -> ana.sync.awaitHomeReceipt(each.id(), false));
    assertThat(anaHears(receipt(HOME, twins.get(1))))
        .containsExactly(new Receipted(twins.get(1).id(), true));
  }

  @Test
  void aFullOneFitsTheSmallestFrame() {
    List<EventId> ids =
        IntStream.range(0, SignedIds.COUNT_MAX).mapToObj(i -> Samples.numbered(i).id()).toList();
    Item full = new Item.ServerReceipt(new SignedIds(ANA, ids));
    assertThat(new Frame(0, ANA.id(), false, List.of(full)).encode()).hasSizeLessThanOrEqualTo(224);
  }

  @Test
  void aServerSignsOnRequestOnlyForWhatItHoldsWithAllNeeds() {
    Event waiting = Samples.numbered(2);
    for (Device server : List.of(HOME, GATEWAY)) {
      Rig rig = new Rig(server, List.of(note, waiting));
      rig.shelf.unplaced.add(waiting.id());
      Tap link = wifiOf(rig);
      rig.hear(link, BEN, question(false, note, waiting, Samples.numbered(3)));
      rig.pass(5_000);
      assertThat(link.sent(Item.ServerReceipt.class)).containsExactly(receipt(server, note));
    }
  }

  @Test
  void aRelayPassesAQuestionUpAndTheAnswerDownAndThenAnswersByItself() {
    Rig relay = new Rig(GATEWAY, List.of());
    Tap down = wifiOf(relay);
    Tap up = streamOf(relay);
    relay.hear(up, HOME, A_SERVERS_SUMMARY);
    // Frames to a peer that never answers wait for seconds, to gather company.
    relay.pass(10);
    relay.hear(down, ANA, new Item.Pong(null, down.sent(Item.Ping.class).get(0).serial()));
    relay.hear(down, ANA, question(true, note));
    relay.pass(2_000);
    relay.hear(up, HOME, receipt(HOME, note));
    relay.pass(2_000);
    assertThat(down.sent(Item.ServerReceipt.class)).containsExactly(receipt(HOME, note));

    relay.pass(60_000);
    relay.hear(down, BEN, question(false, note));
    relay.pass(2_000);
    assertThat(down.sent(Item.ServerReceipt.class)).hasSize(2);
    assertThat(up.sent(Item.Awaited.class)).containsExactly(question(true, note));
  }

  @Test
  void aCachedReceiptForATwinDoesNotHideTheOneThatIsWanted() {
    List<Event> twins = Samples.twins(1);
    Rig relay = new Rig(CY, twins);
    Tap down = wifiOf(relay);
    Tap up = streamOf(relay);
    relay.hear(up, HOME, receipt(HOME, twins.get(0)));
    for (int i = 0; i < 2; i++) relay.hear(down, ANA, question(true, twins.get(1)));
    relay.pass(2_000);
    assertThat(up.sent(Item.Awaited.class)).containsExactly(question(true, twins.get(1)));
  }

  @Test
  void nobodyAsksWhereThereIsNoSignOfAServer() {
    ana.sync.awaitHomeReceipt(note.id(), false);
    for (int i = 0; i < 200; i++) {
      ana.hear(anasLink, BEN, new Item.Ping(null, i));
      ana.pass(3_000);
    }
    assertThat(anasLink.sent(Item.Awaited.class)).isEmpty();
  }

  @Test
  void aThousandEventsASecondTakeOneSignatureForSixteenAndThirteenBytesEach() {
    Rig home = new Rig(HOME, List.of());
    Tap stream = streamOf(home);
    home.hear(stream, GATEWAY, A_SERVERS_SUMMARY);
    int count = 16_000;
    for (int i = 0; i < count; i++) {
      Event event = Samples.numbered(i);
      home.hear(stream, GATEWAY, new Item.Slice(null, event.bytes(), false, false, 1));
      passAndAnswerPings(home, stream);
      home.place(event);
    }
    for (int i = 0; i < 4_000; i++) passAndAnswerPings(home, stream);

    List<SignedIds> receipts =
        stream.sent(Item.ServerReceipt.class).stream().map(Item.ServerReceipt::ids).toList();
    assertThat(receipts.stream().flatMap(each -> each.hints().stream()).count())
        .isBetween((long) count - SignedIds.COUNT_MAX, (long) count);
    assertThat(receipts.size()).isLessThanOrEqualTo(count / 16 + 3);
    assertThat(receipts.stream().mapToInt(each -> each.toBytes().length).sum())
        .isLessThan(13 * count);
  }

  /** A stream sends only so much that no pong has confirmed. */
  private static void passAndAnswerPings(Rig home, Tap stream) {
    int before = stream.sent().size();
    home.pass(1);
    for (Item item : List.copyOf(stream.sent().subList(before, stream.sent().size())))
      if (item instanceof Item.Ping ping)
        home.hear(stream, GATEWAY, new Item.Pong(null, ping.serial()));
  }

  private List<Receipted> anaHears(Item receipt) {
    ana.sync.awaitHomeReceipt(note.id(), false);
    ana.hear(anasLink, BEN, receipt);
    return ana.sync.takeServerReceipts();
  }

  private static Item.ServerReceipt receipt(Device signer, Event... events) {
    return new Item.ServerReceipt(new SignedIds(signer, Stream.of(events).map(Event::id).toList()));
  }

  private static Item.Awaited question(boolean needsHome, Event... events) {
    return new Item.Awaited(
        null, needsHome, Stream.of(events).map(each -> each.id().hint()).toList());
  }

  private static Tap wifiOf(Rig rig) {
    return rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200);
  }

  private static Tap streamOf(Rig rig) {
    return rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
  }
}
