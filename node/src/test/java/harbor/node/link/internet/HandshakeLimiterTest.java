package harbor.node.link.internet;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Organiser;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
  private static final Origin VENUE = new Origin(false, -1);
  private static final Origin ELSEWHERE = new Origin(false, -2);
  private static final UserId GATEWAY = new Organiser(1).device(Role.GATEWAY).id().user();
  private static final long REDIAL_MILLIS = 500;
  private static final int STRANGERS_A_MILLI = 5;

  private final Random random = new Random(1);
  private final HandshakeLimiter<Caller> handshakeLimiter =
      new HandshakeLimiter<>(new Random(2), this::turnedAway);
  private final Map<Long, List<Caller>> dialsAt = new HashMap<>();
  private long nowMillis;
  private int admitted;
  private int waiting;
  private int honestOutside;

  /** An honest one dials again when it is turned away. */
  private record Caller(Origin origin, boolean honest) {}

  @Test
  void threeThousandPhonesBehindOneAddressAreAllInAfterHalfAMinute() {
    assertThat(millisToConnect(3_000, VENUE, 0, () -> ELSEWHERE)).isBetween(29_000L, 32_000L);
  }

  @Test
  void aFloodFromOneOtherAddressOnlyDoublesThat() {
    assertThat(millisToConnect(3_000, VENUE, STRANGERS_A_MILLI, () -> ELSEWHERE))
        .isLessThan(65_000);
  }

  @Test
  void aFloodFromEverywhereGetsAHundredHandshakesASecondAndHoldsFewSockets() {
    while (nowMillis < 10_000) {
      tick(STRANGERS_A_MILLI, this::anywhere);
      assertThat(waiting).isLessThanOrEqualTo(HandshakeQueue.CALLERS_MAX);
    }
    assertThat(admitted).isEqualTo(1_000);
  }

  @Test
  void aFloodFromEverywhereDoesNotDelayAKnownGateway() {
    handshakeLimiter.sawGateway(GATEWAY, VENUE);
    for (int i = 0; i < 20; i++) {
      assertThat(millisToConnect(1, VENUE, STRANGERS_A_MILLI, this::anywhere))
          .isLessThanOrEqualTo(2 * HandshakeLimiter.TURN_MILLIS + 1);
    }
  }

  @Test
  void aFloodFromAGatewaysAddressDoesNotShutOutOthers() {
    handshakeLimiter.sawGateway(GATEWAY, VENUE);
    assertThat(millisToConnect(100, ELSEWHERE, STRANGERS_A_MILLI, () -> VENUE)).isLessThan(3_000);
  }

  /** The limit: until its handshake, nothing tells a gateway from a stranger at its own address. */
  @Test
  void aFloodFromItsOwnAddressMakesAGatewayDrawLots() {
    handshakeLimiter.sawGateway(GATEWAY, VENUE);
    long sumMillis = 0;
    for (int i = 0; i < 50; i++) sumMillis += millisToConnect(1, VENUE, 1, () -> VENUE);
    assertThat(sumMillis / 50).isLessThan(10_000);
  }

  @Test
  void nobodyWaitsLongerThanItsDiallerWould() {
    handshakeLimiter.arrive(VENUE, new Caller(VENUE, false), 0);

    assertThat(handshakeLimiter.next(HandshakeQueue.WAIT_MILLIS_MAX + 1)).isNull();
    assertThat(waiting).as("one was turned away").isEqualTo(-1);
  }

  @Test
  void anIpv6NetworkIsOneOrigin() throws UnknownHostException {
    assertThat(originOf("2001:db8:0:1::1"))
        .isEqualTo(originOf("2001:db8:0:1:ffff::2"))
        .isNotEqualTo(originOf("2001:db8:0:2::1"));
    assertThat(originOf("192.0.2.1")).isNotEqualTo(originOf("192.0.2.2"));
  }

  /** The flood has a head start of a second. */
  private long millisToConnect(
      int callers, Origin from, int strangersAMilli, Supplier<Origin> flood) {
    for (int i = 0; i < 1_000; i++) tick(strangersAMilli, flood);
    long startMillis = nowMillis;
    honestOutside = callers;
    for (int i = 0; i < callers; i++) dialAt(nowMillis + i % REDIAL_MILLIS, new Caller(from, true));
    while (honestOutside > 0 && nowMillis - startMillis < 600_000) tick(strangersAMilli, flood);
    return nowMillis - startMillis;
  }

  private void tick(int strangers, Supplier<Origin> flood) {
    for (int i = 0; i < strangers; i++) dialAt(nowMillis, new Caller(flood.get(), false));
    for (Caller caller : dialsAt.getOrDefault(nowMillis, List.of())) {
      waiting++;
      handshakeLimiter.arrive(caller.origin(), caller, nowMillis);
    }
    dialsAt.remove(nowMillis);
    for (Caller in = handshakeLimiter.next(nowMillis);
        in != null;
        in = handshakeLimiter.next(nowMillis)) {
      waiting--;
      admitted++;
      if (in.honest()) honestOutside--;
    }
    nowMillis++;
  }

  private void turnedAway(Caller caller) {
    waiting--;
    if (caller.honest()) dialAt(nowMillis + REDIAL_MILLIS, caller);
  }

  private void dialAt(long millis, Caller caller) {
    dialsAt.computeIfAbsent(millis, none -> new ArrayList<>()).add(caller);
  }

  private Origin anywhere() {
    return new Origin(true, random.nextLong());
  }

  private static Origin originOf(String address) throws UnknownHostException {
    return Origin.of(InetAddress.getByName(address));
  }
}
