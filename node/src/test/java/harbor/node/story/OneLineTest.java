package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gateways that reach each other, behind one line with a round trip of 600 ms. */
class OneLineTest {
  private static final int PER_SECOND = 50;

  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final SharedLine line = new SharedLine(venue, home, 10_000_000, 600);
  private final Chatter chatter = new Chatter(venue);
  private final List<Peer> gateways = new ArrayList<>();

  private void open(int count, int bitsPerSecond) {
    List<Peer> hosts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      gateways.add(venue.gateway("hall " + i));
      line.connect(gateways.get(i));
      hosts.addAll(List.of(home, gateways.get(i)));
    }
    venue.pass(30_000);
    chatter.seat(200, hosts);
    venue.pass(120_000);
    line.bitsPerSecond = bitsPerSecond;
    chatter.watch(home);
    gateways.forEach(chatter::watch);
  }

  @Test
  void oneCopyCrossesForTenAndAllSayThatTheyAreLevel() {
    open(10, 256_000);
    long start = venue.steadyMillis();
    chatter.talk(4_000, PER_SECOND);
    long events = line.up.events + line.down.events;
    long bytes = line.up.bytes + line.down.bytes;

    for (int second = 0; second < 16; second++) {
      chatter.talk(1_000, PER_SECOND);
      assertThat(everyone()).noneMatch(each -> each.replica().status().catchingUp());
    }

    assertThat(line.up.events + line.down.events - events).isLessThan(17 * PER_SECOND);
    assertThat(line.up.bytes + line.down.bytes - bytes).isLessThan(16 * PER_SECOND * 400);
    assertThat(gateways).allMatch(each -> each.replica().status().online());
    assertDeliveredWithin(3_000, start);
  }

  @Test
  void onALineThatIsTooThinAnnouncementsCrossAtOnceAndNothingIsLost() {
    open(4, 100_000);
    List<Chatter.Guest> organisers =
        List.of(chatter.join(Role.ORGANISER, home), chatter.join(Role.ORGANISER, gateways.get(3)));
    long start = venue.steadyMillis();

    for (int round = 0; round < 8; round++) {
      chatter.talk(2_000, 3 * PER_SECOND);
      for (Chatter.Guest each : organisers) chatter.say(each, null);
    }
    awaitAgreement();

    assertThat(chatter.p99Since(start, everyone())).isGreaterThan(5_000);
    for (Chatter.Guest each : organisers)
      assertThat(
              chatter.waits(
                  start,
                  Long.MAX_VALUE,
                  everyone(),
                  id -> id.author().equals(each.device().user())))
          .hasSize(8 * gateways.size())
          .allMatch(wait -> wait < 3_000);
  }

  @Test
  void anotherTakesOverFromACarrierThatDiesAndFromOneThatLosesItsLine() {
    open(4, 256_000);
    long start = venue.steadyMillis();
    chatter.talk(3_000, PER_SECOND);
    Peer first = line.carrier();
    chatter.unseatAt(first);
    venue.pass(100);

    first.switchOff();
    gateways.remove(first);
    chatter.talk(8_000, PER_SECOND);
    assertDeliveredWithin(5_000, start);

    line.cutOff(line.carrier());
    chatter.talk(12_000, PER_SECOND);
    assertDeliveredWithin(9_000, start);
  }

  @Test
  void aGatewayThatLosesTheOthersCarriesForItself() {
    open(3, 256_000);
    long start = venue.steadyMillis();
    chatter.talk(3_000, PER_SECOND);

    line.isolate(gateways.get(line.carrier() == gateways.get(2) ? 1 : 2));
    chatter.talk(10_000, PER_SECOND);

    assertDeliveredWithin(6_000, start);
  }

  @Test
  void soDoesOneThatHearsTheCarriersBeatsAndNoneOfItsEvents() {
    open(2, 256_000);
    chatter.talk(3_000, 10);
    long start = venue.steadyMillis();

    line.dropsLocalEvents = true;
    chatter.talk(40_000, 10);

    assertDeliveredWithin(20_000, start);
    assertThat(chatter.p99Since(start + 25_000, everyone())).isLessThan(3_000);
  }

  /** The backlog has the talkers' own earlier talk at both its ends. */
  @Test
  void afterAnOutageNewTalkIsShownLongBeforeTheBacklogHasCome() {
    open(3, 400_000);
    line.cut();
    chatter.talk(10_000, 10);
    Chatter absent = new Chatter(venue);
    absent.seat(100, List.of(home));
    absent.talk(100_000, PER_SECOND);
    chatter.talk(10_000, 10);

    line.mend();
    venue.within(10_000, () -> gateways.get(0).replica().status().online());
    long start = venue.steadyMillis();
    chatter.talk(8_000, 10);

    assertThat(gateways).allMatch(each -> each.replica().status().eventsMissing() > 2_000);
    assertDeliveredWithin(4_000, start);
    long events = line.down.events;
    awaitAgreement();
    assertThat(line.down.events - events).isLessThan(100 * PER_SECOND);
    venue.within(
        30_000, () -> everyone().stream().noneMatch(each -> each.replica().status().catchingUp()));
  }

  private void assertDeliveredWithin(long millis, long since) {
    venue.pass(millis);
    assertThat(chatter.p99Since(since, gateways)).isLessThan(millis);
    assertThat(chatter.p99Since(since, List.of(home))).isLessThan(millis);
  }

  private void awaitAgreement() {
    venue.within(
        120_000,
        () ->
            everyone().stream().map(each -> each.replica().status().eventsHeld()).distinct().count()
                == 1);
    venue.awaitAgreement(everyone().toArray(Peer[]::new));
  }

  private List<Peer> everyone() {
    List<Peer> all = new ArrayList<>(gateways);
    all.add(home);
    return all;
  }
}
