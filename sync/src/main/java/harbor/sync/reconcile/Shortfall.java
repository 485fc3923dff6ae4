package harbor.sync.reconcile;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What neighbours have said they hold, and this node still does not. It outlasts every attempt to
 * get it: a full disk, or a neighbour who walks away, must not make a partial history look whole.
 * Anyone may have lied, though, so what nobody repeats is forgotten.
 */
final class Shortfall {
  private static final long FRESH_MILLIS = 30_000;
  private static final long MEMORY_MILLIS = 120_000;

  private static final class Count {
    final Item.Summary summary;
    final long atMillis;

    /** When it was said, or when its speaker last made some of it good. */
    long upheldAt;

    Count(Item.Summary summary, long atMillis) {
      this.summary = summary;
      this.atMillis = atMillis;
      this.upheldAt = atMillis;
    }
  }

  /**
   * @param onlyBy null if several have named it
   */
  private record Naming(@Nullable DeviceId onlyBy, long atMillis) {}

  /** Of each speaker the last count is kept, and the last on as much as any. */
  private record Word(Neighbour speaker, boolean widest) {}

  private final Local local;
  private final Map<Integer, Naming> namings = new Latest<>(256);
  private final Map<Word, Count> counts = new Latest<>(32);
  private final HomeLag homeLag;

  Shortfall(Local local, HomeLag homeLag) {
    this.homeLag = homeLag;
    this.local = local;
  }

  void named(int hint, Neighbour speaker) {
    homeLag.named(hint, speaker);
    Naming last = namings.get(hint);
    boolean alone = last == null || speaker.device.equals(last.onlyBy);
    namings.put(hint, new Naming(alone ? speaker.device : null, local.timers.now()));
  }

  /**
   * Of what this node lacks, the speaker has shown that it holds these and no more. What else it
   * named or counted was damaged on the way, or made up, unless it has only just overtaken that
   * word.
   */
  void holdsOnly(Neighbour speaker, Set<Integer> hints) {
    long overtakingMillis = 2L * speaker.lane.bulkRoundTripMillis();
    namings
        .entrySet()
        .removeIf(
            each ->
                speaker.device.equals(each.getValue().onlyBy)
                    && local.timers.since(each.getValue().atMillis) > overtakingMillis
                    && !hints.contains(each.getKey()));
    Count widest = counts.get(new Word(speaker, true));
    if (widest != null) widest.upheldAt = widest.atMillis;
    if (hints.isEmpty()) forgetCountsOf(speaker);
  }

  /** A damaged count is asked about at once, and the answer takes a round trip. */
  private void forgetCountsOf(Neighbour speaker) {
    long overtakingMillis = speaker.lane.roundTripMillis() / 2;
    counts
        .entrySet()
        .removeIf(
            each ->
                each.getKey().speaker == speaker
                    && local.timers.since(each.getValue().atMillis) > overtakingMillis);
  }

  /** One who is busy serving gives no new count of the whole, perhaps for an hour. */
  void supplied(Neighbour speaker) {
    Count widest = counts.get(new Word(speaker, true));
    if (widest != null && !isOld(widest.upheldAt)) widest.upheldAt = local.timers.now();
  }

  void counted(Item.Summary summary, Neighbour speaker) {
    if (speaker.lane.isStream()) {
      for (Item.Digest digest : summary.digests())
        if (digest.count() > local.held.count(digest.range()))
          homeLag.lacksSomeIn(digest.range(), speaker);
      homeLag.counted(Tally.of(summary), speaker);
    }
    Count count = new Count(summary, local.timers.now());
    note(new Word(speaker, false), count);
    // A speaker's word on a part must not make the node forget how much it lacks of the whole.
    Count widest = counts.get(new Word(speaker, true));
    if (widest == null
        || lacking(summary) > lacking(widest)
        || total(summary) >= total(widest.summary)) note(new Word(speaker, true), count);
  }

  private void note(Word word, Count count) {
    counts.remove(word);
    if (!isMet(count.summary)) counts.put(word, count);
  }

  /** Whether a neighbour has just counted more events in some range than this node now holds. */
  boolean isFresh() {
    if (counts.isEmpty()) return false;
    counts.values().removeIf(count -> isOld(count.upheldAt) || isMet(count.summary));
    return counts.values().stream()
        .anyMatch(count -> local.timers.since(count.atMillis) <= FRESH_MILLIS);
  }

  boolean exists() {
    if (counts.isEmpty() && namings.isEmpty()) return false;
    counts.values().removeIf(count -> isOld(count.upheldAt) || isMet(count.summary));
    namings
        .entrySet()
        .removeIf(each -> isOld(each.getValue().atMillis) || local.held.hasHint(each.getKey()));
    return !namings.isEmpty() || !counts.isEmpty();
  }

  /** The most by which a neighbour's count exceeds what is held. */
  int size() {
    long most = 0;
    for (Count count : counts.values()) most = Math.max(most, lacking(count));
    return (int) Math.min(most, Integer.MAX_VALUE);
  }

  private long lacking(Count count) {
    return isOld(count.upheldAt) ? 0 : lacking(count.summary);
  }

  private long lacking(Item.Summary summary) {
    long lacking = 0;
    for (Item.Digest digest : summary.digests())
      lacking += Math.max(0, digest.count() - local.held.count(digest.range()));
    return lacking;
  }

  /** When a neighbour last spoke of something that is still lacking, if any is. */
  OptionalLong spokenOfAt() {
    if (!exists()) return OptionalLong.empty();
    long latest = Timers.LONG_AGO;
    for (Naming naming : namings.values()) latest = Math.max(latest, naming.atMillis);
    for (Count count : counts.values()) latest = Math.max(latest, count.atMillis);
    return OptionalLong.of(latest);
  }

  private static long total(Item.Summary summary) {
    return summary.digests().stream().mapToLong(Item.Digest::count).sum();
  }

  private boolean isMet(Item.Summary summary) {
    return summary.digests().stream()
        .allMatch(digest -> digest.count() <= local.held.count(digest.range()));
  }

  private boolean isOld(long saidAt) {
    return local.timers.since(saidAt) > MEMORY_MILLIS;
  }
}
