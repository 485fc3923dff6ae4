package harbor.node.erasure;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.partial.Followers;
import harbor.node.time.Clock;
import harbor.room.Erasures;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.Sync;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Asks the neighbours for the texts of stubs that nothing accepted has deleted. So a relay gains
 * nothing by a stub whose order is rejected, such as a revoked organiser's.
 */
public final class MissingTexts implements BackgroundWriter {
  /** Most stubs are only a moment ahead of their redactions' places. */
  private static final long GAP_MIN_MILLIS = 3_000;

  /** A text that every node has erased never comes. */
  private static final long GAP_MAX_MILLIS = 600_000;

  /** A new neighbour may have it. In a crowd they come all the time. */
  private static final long GAP_FOR_NEWCOMERS_MILLIS = 30_000;

  private static final int READ_AT_ONCE = 512;
  private static final int ASKED_AT_ONCE = 24;

  private final StoredHistory storage;
  private final Followers followers;
  private final Clock clock;
  private final Supplier<Sync> sync;
  private final Set<EventId> suspects = new LinkedHashSet<>();

  /** Those that were asked for in this round. */
  private final Set<EventId> asked = new LinkedHashSet<>();

  private long gapMillis = GAP_MIN_MILLIS;
  private long dueAt = Timers.NEVER;
  private long askedAt = Timers.LONG_AGO;
  private int neighbourCount;

  public MissingTexts(
      StoredHistory storage, Followers followers, Clock clock, Supplier<Sync> sync) {
    this.storage = storage;
    this.followers = followers;
    this.clock = clock;
    this.sync = sync;
  }

  void suspect(EventId stub) {
    suspects.add(stub);
    gapMillis = GAP_MIN_MILLIS;
    dueAt = Math.min(dueAt, clock.steadyMillis() + GAP_MIN_MILLIS);
  }

  /** Whether only a stub is held where a text should be. */
  public boolean includes(EventId id) {
    return dueAt != Timers.NEVER && (suspects.contains(id) || asked.contains(id)) && isMissing(id);
  }

  private boolean isMissing(EventId id) {
    Placed placed = storage.history().placed(id);
    if (placed == null || !placed.event().isStub()) return false;
    Erasures erasures = storage.history().erasures();
    return !erasures.isDeleted(id)
        && (!erasures.hasOnlyAWaitingOrder(id) || followers.isKeptHere(placed.room()));
  }

  @Override
  public void write(boolean maySign) {
    if (dueAt != Timers.NEVER) noteNewcomers();
    if (dueAt > clock.steadyMillis()) return;
    askedAt = clock.steadyMillis();
    List<Integer> hints = new ArrayList<>();
    Iterator<EventId> each = suspects.iterator();
    for (int read = 0;
        each.hasNext() && read < READ_AT_ONCE && hints.size() < ASKED_AT_ONCE;
        read++) {
      EventId id = each.next();
      if (isMissing(id) && asked.add(id)) hints.add(id.hint());
      each.remove();
    }
    if (!hints.isEmpty()) storage.group().answers.add(() -> sync.get().askFor(hints));
    dueAt = clock.steadyMillis() + GAP_MIN_MILLIS;
    if (suspects.isEmpty()) endRound();
  }

  private void noteNewcomers() {
    int before = neighbourCount;
    neighbourCount = sync.get().neighbourCount();
    if (neighbourCount <= before) return;
    gapMillis = Math.min(gapMillis, GAP_FOR_NEWCOMERS_MILLIS);
    long soon = clock.steadyMillis() + GAP_MIN_MILLIS;
    dueAt = Math.min(dueAt, Math.max(soon, askedAt + GAP_FOR_NEWCOMERS_MILLIS));
  }

  private void endRound() {
    suspects.addAll(asked);
    asked.clear();
    dueAt = suspects.isEmpty() ? Timers.NEVER : clock.steadyMillis() + gapMillis;
    gapMillis = Math.min(2 * gapMillis, GAP_MAX_MILLIS);
  }

  @Override
  public long dueAt() {
    return dueAt;
  }

  @Override
  public void reload() {}
}
