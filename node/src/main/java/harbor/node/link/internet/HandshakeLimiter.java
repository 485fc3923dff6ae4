package harbor.node.link.internet;

import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Says who may begin a TLS handshake, which costs the server milliseconds and a stranger next to
 * nothing. There is one rate for all, and none for an address: a whole venue may be behind one.
 * Callers from where a gateway last was get every second turn, so that no number of other addresses
 * can keep a hall offline.
 */
final class HandshakeLimiter<T> {
  static final long TURN_MILLIS = 10;

  /** One origin for each badge, so that strangers cannot grow it. */
  private final Map<UserId, Origin> gateways = new HashMap<>();

  private final HandshakeQueue<T> nearGateways;
  private final HandshakeQueue<T> others;
  private boolean othersAreNext;
  private long nextTurnMillis = Long.MIN_VALUE;

  HandshakeLimiter(Random random, Consumer<T> turnAway) {
    nearGateways = new HandshakeQueue<>(random, turnAway);
    others = new HandshakeQueue<>(random, turnAway);
  }

  void sawGateway(UserId gateway, Origin origin) {
    gateways.put(gateway, origin);
  }

  void arrive(Origin origin, T caller, long nowMillis) {
    (gateways.containsValue(origin) ? nearGateways : others).add(origin, caller, nowMillis);
  }

  /** Null if it is too soon, or nobody waits. */
  @Nullable T next(long nowMillis) {
    if (nowMillis < nextTurnMillis) return null;
    nearGateways.expire(nowMillis);
    others.expire(nowMillis);
    if (isEmpty()) return null;
    nextTurnMillis = nowMillis + TURN_MILLIS;
    boolean fromOthers = nearGateways.isEmpty() || othersAreNext && !others.isEmpty();
    othersAreNext = !fromOthers;
    return (fromOthers ? others : nearGateways).draw();
  }

  boolean isEmpty() {
    return nearGateways.isEmpty() && others.isEmpty();
  }
}
