package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which of many gateways to ask: the start of the list, as far as the second that serves. All
 * gateways have the same list, so the first two that are up become the hubs of a double star, in
 * each part of a split. Those before them are still asked, so the parts join again.
 *
 * <p>A node that finds itself in that start is a hub, and asks everyone. That costs no link where
 * all reach all, and elsewhere it finds a gateway that also reaches other hubs.
 */
final class GatewaySelector {
  /** So few are all asked. */
  static final int FEW = 4;

  private static final int SERVING_WANTED = 2;
  private static final long WIDEN_AFTER_MILLIS = 3_000;
  private static final int WIDENING = 4;

  private List<InetSocketAddress> all = List.of();
  private final Set<InetSocketAddress> own = new HashSet<>();
  private int length;
  private long settledMillis;

  void replace(Collection<InetSocketAddress> addresses, long nowMillis) {
    all = List.copyOf(addresses);
    length = Math.min(Math.max(length, SERVING_WANTED), all.size());
    settledMillis = nowMillis;
  }

  /** An ask has come back to this node itself, from the address that passes the test. */
  void noteOwn(Predicate<InetSocketAddress> wasAsked) {
    all.stream().filter(wasAsked).forEach(own::add);
  }

  List<InetSocketAddress> addresses() {
    return all.size() <= FEW ? all : all.subList(0, length);
  }

  /** Those for which the next in the list stands in, so that their silence parts nobody. */
  List<InetSocketAddress> replaceable() {
    return all.size() <= FEW ? List.of() : all;
  }

  /** Returns whether the addresses have changed. */
  boolean review(Predicate<InetSocketAddress> serves, long nowMillis) {
    if (all.size() <= FEW) return false;

    int before = length;
    int needed = neededLength(serves);
    if (needed > 0 || nowMillis - settledMillis >= WIDEN_AFTER_MILLIS) {
      length = needed > 0 ? needed : Math.min(all.size(), WIDENING * length);
      settledMillis = nowMillis;
    }
    return length != before;
  }

  /** 0 if those that are asked do not suffice. */
  private int neededLength(Predicate<InetSocketAddress> serves) {
    int serving = 0;
    for (int i = 0; i < length; i++) {
      if (own.contains(all.get(i))) return all.size();
      if (serves.test(all.get(i)) && ++serving == SERVING_WANTED) return i + 1;
    }
    return 0;
  }
}
