package harbor.node.link.internet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Callers that wait for a turn. Each origin has the same chance of the next, however many callers
 * it sends. Within an origin it is a lottery, since whoever calls most would always head a queue.
 */
final class HandshakeQueue<T> {
  static final int CALLERS_MAX = 256;

  /** A dialler calls again after 5 s, so a long wait would only hold a socket. */
  static final long WAIT_MILLIS_MAX = 2_000;

  private record Waiting<T>(T caller, long sinceMillis) {}

  private final Map<Origin, List<Waiting<T>>> byOrigin = new LinkedHashMap<>();
  private final Random random;
  private final Consumer<T> turnAway;
  private int size;

  HandshakeQueue(Random random, Consumer<T> turnAway) {
    this.random = random;
    this.turnAway = turnAway;
  }

  /** When it is full, the origin that has most callers loses one. */
  void add(Origin origin, T caller, long nowMillis) {
    byOrigin
        .computeIfAbsent(origin, none -> new ArrayList<>())
        .add(new Waiting<>(caller, nowMillis));
    if (++size <= CALLERS_MAX) return;
    turnAway.accept(
        drawFrom(Collections.max(byOrigin.values(), Comparator.comparingInt(List::size))));
  }

  void expire(long nowMillis) {
    for (List<Waiting<T>> callers : byOrigin.values()) {
      while (!callers.isEmpty() && nowMillis - callers.get(0).sinceMillis() > WAIT_MILLIS_MAX) {
        size--;
        turnAway.accept(callers.remove(0).caller());
      }
    }
    byOrigin.values().removeIf(List::isEmpty);
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** The lobby must not be empty. */
  T draw() {
    return drawFrom(new ArrayList<>(byOrigin.values()).get(random.nextInt(byOrigin.size())));
  }

  private T drawFrom(List<Waiting<T>> callers) {
    T drawn = callers.remove(random.nextInt(callers.size())).caller();
    size--;
    if (callers.isEmpty()) byOrigin.values().removeIf(List::isEmpty);
    return drawn;
  }
}
