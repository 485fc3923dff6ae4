package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whose multicast this node has heard lately, and whose it should have heard and did not. */
final class MulticastReachability {
  private static final int SENDERS_MAX = 1_024;

  /** However long ago they were heard: they are whom to ask if multicast stops. */
  private static final int SENDERS_KEPT = 8;

  private static final int SUSPECTS_MAX = 8;
  private static final long MEMORY_MILLIS = 10_000;

  /** Long enough for several of a crowd's beacons. */
  private static final long ANYONE_MEMORY_MILLIS = 40_000;

  /** The longest silent first. */
  private final Map<InetSocketAddress, Long> heardAtMillis = new LinkedHashMap<>();

  /** Those whose last announcement came without their beacon, the oldest first. */
  private final Set<InetSocketAddress> suspects = new LinkedHashSet<>();

  private long anyoneUntilMillis = Long.MIN_VALUE;
  private int beaconsMissed;
  private long nowMillis;

  void heard(InetSocketAddress sender, long nowMillis) {
    heardAtMillis.remove(sender);
    heardAtMillis.put(sender, nowMillis);
    if (heardAtMillis.size() > SENDERS_MAX) removeOldest(heardAtMillis.keySet());
    suspects.remove(sender);
    beaconsMissed = 0;
    anyoneUntilMillis = nowMillis + ANYONE_MEMORY_MILLIS;
  }

  /**
   * Notes an announcement, which a beacon should have come just before. Where multicast works, one
   * that is missing is only a lost packet. Three in a row, or two from one sender, are a reason to
   * try unicast.
   */
  boolean isReasonToAsk(InetSocketAddress announcer) {
    if (hears(announcer)) return false;
    if (++beaconsMissed >= 3) anyoneUntilMillis = Long.MIN_VALUE;
    boolean again = !suspects.add(announcer);
    if (suspects.size() > SUSPECTS_MAX) removeOldest(suspects);
    return again || !hearsAnyone();
  }

  void forgetOld(long nowMillis) {
    Iterator<Long> oldestFirst = heardAtMillis.values().iterator();
    while (heardAtMillis.size() > SENDERS_KEPT && nowMillis - oldestFirst.next() > MEMORY_MILLIS)
      oldestFirst.remove();
    this.nowMillis = nowMillis;
    if (nowMillis > anyoneUntilMillis) anyoneUntilMillis = Long.MIN_VALUE;
  }

  boolean hears(InetSocketAddress sender) {
    Long atMillis = heardAtMillis.get(sender);
    return atMillis != null && nowMillis - atMillis <= MEMORY_MILLIS;
  }

  /** Multicast has stopped. Returns those who were heard last, the latest last. */
  List<InetSocketAddress> forgetAll() {
    List<InetSocketAddress> senders = new ArrayList<>(heardAtMillis.keySet());
    heardAtMillis.clear();
    anyoneUntilMillis = Long.MIN_VALUE;
    return senders.subList(Math.max(0, senders.size() - SENDERS_KEPT), senders.size());
  }

  /** The one that was heard last, if that was lately. */
  @Nullable InetSocketAddress latestBut(Predicate<InetSocketAddress> excluded) {
    InetSocketAddress latest = null;
    for (InetSocketAddress each : heardAtMillis.keySet())
      if (hears(each) && !excluded.test(each)) latest = each;
    return latest;
  }

  /** How many have been heard lately. */
  int size() {
    return (int) heardAtMillis.keySet().stream().filter(this::hears).count();
  }

  boolean hearsAnyone() {
    return anyoneUntilMillis != Long.MIN_VALUE;
  }

  private static void removeOldest(Set<InetSocketAddress> senders) {
    senders.remove(senders.iterator().next());
  }
}
