package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.node.folder.LagFile.Lag;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the home server has shown a node to lack stands, though that node has lost nothing. */
class BehindHomeTest {
  private static final int MESSAGES = 300;

  private final Conference venue = new Conference(11);
  private final Peer home = venue.home();
  private final Peer ben = venue.member("ben");
  private final Random noise = new Random(1);

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "500, false", "500, true"})
  void aGatewayClosesNoRoomUntilItHasAllThatTheHomeServerHad(int ownBacklog, boolean restarts) {
    Peer gateway = online(venue.gateway("gateway"));
    missBensTalk();
    talkOffline(gateway, ownBacklog);
    cutOffAfter(1, gateway);
    if (restarts) gateway.restart();
    venue.air.hall(gateway, venue.member("cy"));

    venue.pass(3_600_000);

    assertThat(Lag.of(gateway.replica())).isEqualTo(Lag.BEHIND);
    assertThat(close(gateway).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    home.restart();
    venue.within(600_000, () -> !close(gateway).confirmations.isEmpty());
    assertThat(gateway.timeline()).containsAll(ben.timeline());
    venue.awaitAgreement(gateway, home);
    assertThat(home.timeline()).containsAll(ben.timeline());
    venue.within(60_000, () -> Lag.of(gateway.replica()) == Lag.LEVEL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"gateway", "restarted gateway", "emptied gateway", "phone", "partial phone"})
  void aBanWaitsOnlyUntilTheHomeServerHasBeenGoneForAMinute(String kind) {
    Peer host =
        online(kind.endsWith("phone") ? new Peer(venue, venue.organiser) : venue.gateway("hall"));
    missBensTalk(MESSAGES);
    int more = kind.equals("partial phone") ? Item.Appetite.EVENTS_MAX : 0;
    home.restart();
    for (int i = 0; i < more; i++) home.publish(ben.post("word " + i));
    loseInternet();
    venue.pass(60_000);
    if (kind.equals("emptied gateway")) host.restartWith(new MemoryStore());
    cutOffAfter(20, host);
    if (kind.equals("restarted gateway")) host.restart();

    venue.pass(45_000);
    assertThat(banBen(host).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    venue.pass(15_000);
    assertThat(close(host).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    venue.within(40_000, () -> !banBen(host).confirmations.isEmpty());

    assertThat(host.replica().status().catchingUp()).isTrue();
    home.restart();
    venue.pass(300_000);
    assertThat(home.timeline()).as("the talk from before the ban").hasSize(MESSAGES + more);
  }

  @Test
  void aCountAloneIsEnough() {
    Peer gateway = online(venue.gateway("gateway"));
    missBensTalk();
    int held = gateway.held().size();
    venue.internet.jam(item -> item instanceof Item.Pulling || item instanceof Item.Want);
    home.restart();
    venue.within(300_000, () -> gateway.replica().status().eventsMissing() > 0);
    loseInternet();

    venue.pass(3_600_000);

    assertThat(gateway.held()).hasSizeLessThan(held + MESSAGES);
    assertThat(gateway.replica().status().catchingUp()).isTrue();
  }

  @Test
  void aPhoneWaitsForAQuarterOfAnHourEachTime() {
    Peer phone = online(new Peer(venue, venue.organiser));
    for (int round = 0; round < 2; round++) {
      missBensTalk();
      cutOffAfter(20, phone);

      venue.pass(600_000);
      assertThat(close(phone).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
      venue.pass(400_000);
      assertThat(phone.replica().status().catchingUp()).isFalse();
      home.restart();
      venue.awaitAgreement(phone, home);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000, -600_000})
  void aSnapshotThatIsOnlineComparesBeforeAnyCutWhateverItsClockSays(long skewMillis) {
    Peer gateway = online(venue.gateway("gateway"));
    Runnable rollBack = gateway.snapshot();
    missBensTalk();
    home.restart();
    venue.awaitAgreement(gateway, home);
    gateway.skewMillis = skewMillis;
    venue.internet.stall();
    venue.internet.throttle(gateway, 16_000);
    rollBack.run();

    venue.within(600_000, () -> !banBen(gateway).confirmations.isEmpty());

    venue.awaitAgreement(gateway, home);
    assertThat(home.timeline()).hasSize(MESSAGES);
  }

  /** Its store is too far from the home server's to mend, so only the pull shows what it lacks. */
  @Test
  void aPhoneThatIsFarBehindClosesNoRoomUntilItHasIt() {
    Peer phone = online(new Peer(venue, venue.organiser));
    missBensTalk();
    home.restart();
    for (int i = 0; i < Item.Appetite.EVENTS_MAX; i++) home.publish(ben.post("word " + i));
    loseInternet();
    venue.pass(60_000);
    cutOffAfter(20, phone);

    venue.pass(600_000);
    assertThat(phone.replica().isPartial()).isTrue();
    assertThat(close(phone).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    home.restart();
    venue.within(600_000, () -> !close(phone).confirmations.isEmpty());
    assertThat(phone.timeline()).hasSize(MESSAGES + Item.Appetite.EVENTS_MAX);
    venue.awaitAgreement(phone, home);
    assertThat(home.timeline()).hasSize(MESSAGES + Item.Appetite.EVENTS_MAX);
    venue.within(60_000, () -> !phone.replica().status().catchingUp());
  }

  @Test
  void aGatewayThatWasLevelBansWithoutTheInternet() {
    Peer gateway = online(venue.gateway("gateway"));
    missBensTalk();
    home.restart();
    venue.awaitAgreement(gateway, home);
    venue.pass(5_000);
    loseInternet();

    assertThat(gateway.replica().status().catchingUp()).isFalse();
    assertThat(banBen(gateway).confirmations).hasSize(1);
  }

  private Peer online(Peer peer) {
    venue.internet.connect(peer);
    venue.meet(home, ben);
    venue.pass(900_000);
    ask(peer, venue.organiser, new Action.Join());
    venue.awaitAgreement(peer, home);
    return peer;
  }

  /** Leaves the home server off, with talk that only Ben holds besides. */
  private void missBensTalk() {
    missBensTalk(MESSAGES);
  }

  private void missBensTalk(int messages) {
    loseInternet();
    home.restart();
    for (int i = 0; i < messages; i++) home.publish(ben.post(longText()));
    loseInternet();
    venue.pass(60_000);
  }

  private void talkOffline(Peer gateway, int count) {
    Device guest = venue.enrol("guest", Role.ATTENDEE);
    gateway.publish(guest.enrolment());
    ask(gateway, guest, new Action.Join());
    for (int i = 0; i < count; i++) ask(gateway, guest, new Action.Post(longText(), null));
  }

  private void cutOffAfter(int events, Peer peer) {
    int held = peer.replica().status().eventsHeld();
    home.restart();
    while (peer.replica().status().eventsHeld() < held + events) venue.pass(1);
    loseInternet();
    venue.pass(1_000);
    assertThat(peer.held()).hasSizeLessThan(held + MESSAGES);
  }

  private void loseInternet() {
    home.switchOff();
    venue.internet.stall();
  }

  private String longText() {
    return new BigInteger(6_000, noise).toString(36);
  }

  private Reply banBen(Peer host) {
    return ask(host, venue.organiser, new Action.Ban(ben.device.user()));
  }

  private Reply close(Peer host) {
    return ask(host, venue.organiser, new Action.SetJoinRule(JoinRule.INVITE));
  }

  private Reply ask(Peer host, Device author, Action action) {
    Reply reply = new Reply();
    host.tell(each -> each.submit(new Request(author, venue.creation.id(), action, null), reply));
    venue.within(10_000, reply::hasCome);
    return reply;
  }
}
