package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What neighbours have said they hold, and this node still does not. It outlasts every attempt to
 * get it: a full disk, or a neighbour who walks away, must not make a partial history look whole.
 * Anyone may have lied, though, so what nobody repeats is forgotten.
 */
final class KnownGaps {
  private static final long FRESH_MILLIS = 30_000;
  private static final long MEMORY_MILLIS = 120_000;

  /**
   * @param upheldAt when it was said, or when its speaker last made some of it good
   */
  private record Count(List<Item.Digest> digests, long atMillis, long upheldAt) {}

  /**
   * @param onlyBy null if several have named it
   */
  private record Naming(@Nullable DeviceId onlyBy, long atMillis) {}

  private final SyncContext context;
  private final Map<Integer, Naming> namings = new BoundedMap<>(256);
  private final Map<Neighbour, Count> counts = new BoundedMap<>(16);

  /** Counts that their speakers have replaced. A wider one can be met while these are not. */
  private final Map<Count, Neighbour> replaced = new BoundedMap<>(16);

  // Every turn asks whether gaps exist, and few change the answer for any naming.
  private long addCountAtReview;
  private long earliestNamedAt = Timers.LONG_AGO;

  KnownGaps(SyncContext context) {
    this.context = context;
  }

  void named(int hint, Neighbour speaker) {
    Naming last = namings.get(hint);
    boolean alone = last == null || speaker.device.equals(last.onlyBy);
    namings.put(hint, new Naming(alone ? speaker.device : null, context.timers.now()));
    if (context.held.hasHint(hint)) earliestNamedAt = Timers.LONG_AGO;
  }

  /** A speaker's word on a part must not make the node forget how much it lacks of the whole. */
  void counted(List<Item.Digest> digests, Neighbour speaker) {
    Count last = counts.get(speaker);
    if (last != null
        && !isOld(last.upheldAt)
        && lacking(digests) <= lacking(last.digests)
        && total(digests) < total(last.digests)) return;
    if (last != null && lacking(last.digests) > 0 && !hasSameRanges(last.digests, digests))
      replaced.put(last, speaker);
    counts.remove(speaker);
    if (lacking(digests) > 0)
      counts.put(speaker, new Count(digests, context.timers.now(), context.timers.now()));
  }

  /** One who is busy serving gives no new count of the whole, perhaps for an hour. */
  void supplied(Neighbour speaker) {
    Count last = counts.get(speaker);
    if (last != null && !isOld(last.upheldAt))
      counts.put(speaker, new Count(last.digests, last.atMillis, context.timers.now()));
  }

  /** Whatever the speaker had named or counted by then was damaged on the way, or is not owed. */
  void forget(Neighbour speaker, long untilMillis) {
    forget(speaker.device::equals, each -> each == speaker, untilMillis);
  }

  /** The same for all that these devices have said, on any lane. */
  void forget(Predicate<DeviceId> speakers, long untilMillis) {
    forget(speakers, each -> speakers.test(each.device), untilMillis);
  }

  private void forget(Predicate<DeviceId> namers, Predicate<Neighbour> counters, long until) {
    namings
        .values()
        .removeIf(it -> it.onlyBy != null && namers.test(it.onlyBy) && it.atMillis <= until);
    replaced
        .entrySet()
        .removeIf(it -> counters.test(it.getValue()) && it.getKey().atMillis <= until);
    counts.entrySet().removeIf(it -> counters.test(it.getKey()) && it.getValue().atMillis <= until);
  }

  /** Whether a neighbour has just counted more events in some range than this node now holds. */
  boolean isFresh() {
    return !counts.isEmpty()
        && exists()
        && counts.values().stream()
            .anyMatch(count -> context.timers.since(count.atMillis) <= FRESH_MILLIS);
  }

  boolean exists() {
    if (isEmpty()) return false;
    counts.values().removeIf(this::isSpent);
    replaced.keySet().removeIf(this::isSpent);
    if (isOld(earliestNamedAt) || addCountAtReview != context.held.addCount()) reviewNamings();
    return !isEmpty();
  }

  private void reviewNamings() {
    addCountAtReview = context.held.addCount();
    earliestNamedAt = context.timers.now();
    for (var each = namings.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Integer, Naming> naming = each.next();
      long atMillis = naming.getValue().atMillis;
      if (isOld(atMillis) || context.held.hasHint(naming.getKey())) each.remove();
      else earliestNamedAt = Math.min(earliestNamedAt, atMillis);
    }
  }

  private boolean isEmpty() {
    return namings.isEmpty() && counts.isEmpty() && replaced.isEmpty();
  }

  private boolean isSpent(Count count) {
    return isOld(count.upheldAt) || lacking(count.digests) == 0;
  }

  /** The most by which a neighbour's count exceeds what is held. */
  int size() {
    long most = 0;
    for (Count count : counts.values())
      if (!isOld(count.upheldAt)) most = Math.max(most, lacking(count.digests));
    return (int) Math.min(most, Integer.MAX_VALUE);
  }

  /** When a neighbour last spoke of something that is still lacking, if any is. */
  OptionalLong spokenOfAt() {
    if (!exists()) return OptionalLong.empty();
    return LongStream.concat(
            namings.values().stream().mapToLong(Naming::atMillis),
            Stream.concat(counts.values().stream(), replaced.keySet().stream())
                .mapToLong(Count::atMillis))
        .max();
  }

  private long lacking(List<Item.Digest> digests) {
    long lacking = 0;
    for (Item.Digest digest : digests)
      lacking += Math.max(0, digest.count() - context.held.count(digest.range()));
    return lacking;
  }

  private static boolean hasSameRanges(List<Item.Digest> some, List<Item.Digest> others) {
    return some.stream()
        .map(Item.Digest::range)
        .collect(Collectors.toList())
        .equals(others.stream().map(Item.Digest::range).collect(Collectors.toList()));
  }

  private static long total(List<Item.Digest> digests) {
    return digests.stream().mapToLong(Item.Digest::count).sum();
  }

  private boolean isOld(long saidAt) {
    return context.timers.since(saidAt) > MEMORY_MILLIS;
  }
}
