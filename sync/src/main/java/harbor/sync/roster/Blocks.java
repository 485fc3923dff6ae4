package harbor.sync.roster;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.held.SyncContext;
import harbor.sync.time.BoundedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks of the roster that this node holds, oldest first. */
final class Blocks {
  /** Their labels fit one frame. */
  static final int COUNT_MAX = 48;

  private static final int ENTRIES_MAX = 2_048;
  private static final long KEEP_MILLIS = 1_800_000;

  private final SyncContext context;
  private final Map<Integer, RosterBlock> held = new BoundedMap<>(COUNT_MAX);
  private final Map<Integer, Boolean> known = new BoundedMap<>(16 * COUNT_MAX);

  /**
   * When each was first listed. They outlast a block that is pushed out, or it would be cut again.
   */
  private final Map<EventId, Long> entries = new BoundedMap<>(ENTRIES_MAX);

  Blocks(SyncContext context) {
    this.context = context;
  }

  /** Returns how many of its events were on no block before. With none, it is not kept. */
  int add(RosterBlock block) {
    noteKnown(block.label());
    int news = 0;
    for (EventId id : block.ids()) if (entries.putIfAbsent(id, block.atMillis()) == null) news++;
    if (news > 0) held.put(block.label(), block);
    return news;
  }

  /** It is not to be asked for again, whether or not it is kept. */
  void noteKnown(int label) {
    known.put(label, true);
  }

  boolean knows(int label) {
    return known.containsKey(label);
  }

  boolean lists(Event event) {
    return entries.containsKey(event.id());
  }

  @Nullable RosterBlock withLabel(int label) {
    return held.get(label);
  }

  void remove(RosterBlock block) {
    held.remove(block.label());
    block.ids().forEach(entries::remove);
  }

  /** Whoever was on an old block and is still there can then be listed again. */
  void dropOld() {
    held.values().removeIf(block -> context.timers.since(block.atMillis()) >= KEEP_MILLIS);
    entries.values().removeIf(atMillis -> context.timers.since(atMillis) >= KEEP_MILLIS);
  }

  List<Integer> labels() {
    return List.copyOf(held.keySet());
  }

  int count() {
    return held.size();
  }

  int shareCount() {
    return held.keySet().stream().mapToInt(RosterBlock::sizeOf).sum();
  }
}
