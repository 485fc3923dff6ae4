package harbor.node.store;

import harbor.node.store.EventRows.Arrived;
import harbor.node.store.PlacedIndex.Span;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The placed events of an {@link SqlStore}: a log, in the order of their arrival. */
final class PlacedEvents implements StorePart {
  private static final Comparator<Placed> IN_ORDER = Comparator.comparing(Placed::key);

  /** A cached event takes about a kilobyte. A phone keeps 1,024, and a server 16,384. */
  private static final int CACHED_MAX =
      Runtime.getRuntime().maxMemory() > 512 << 20 ? 16_384 : 1_024;

  final PlacedIndex index = new PlacedIndex();
  private final IndexedTable<Arrived> table;

  PlacedEvents(CommitGroup group) {
    table = new IndexedTable<>(group, new EventRows(), index, CACHED_MAX);
  }

  @Override
  public IndexedTable<Arrived> table() {
    return table;
  }

  @Override
  public void scrub(int block) {
    table.verifyUnless(block, EventRows::isAsWritten);
  }

  /** An event that was placed before arrives anew. */
  void put(Placed placed) {
    remove(placed.id());
    long arrival = index.arrivals.latest() + ArrivalOrder.step(placed.id());
    table.set(table.end(), new Arrived(placed, arrival, talkFollowedBy(placed)));
  }

  private List<Integer> talkFollowedBy(Placed talk) {
    if (!talk.event().isTalk()) return List.of();
    List<EventId> named = new ArrayList<>(talk.roomEvent().citations().after());
    if (talk.previous() != null) named.add(talk.previous());
    List<Integer> positions = new ArrayList<>(1);
    for (EventId id : named) {
      if (!id.author().equals(talk.id().author())) continue;
      int position =
          table.find(
              withHint(id.hint()),
              each -> each.placed().id().equals(id) && mayBeLeftOutFor(each.placed(), talk));
      if (position != 0) positions.add(position);
    }
    return positions;
  }

  /** See {@link harbor.room.graph.EventStore#forEachUnfollowed}. */
  private static boolean mayBeLeftOutFor(Placed earlier, Placed talk) {
    return earlier.event().isTalk()
        && (earlier.previous() != null || earlier.roomEvent().link() == null)
        && earlier.roomEvent().device().equals(talk.roomEvent().device())
        && earlier.room().equals(talk.room())
        && IN_ORDER.compare(earlier, talk) < 0;
  }

  void remove(EventId id) {
    int position = table.find(withHint(id.hint()), each -> each.placed().id().equals(id));
    if (position != 0) table.set(position, null);
  }

  void replace(Event event) {
    int position =
        table.find(withHint(event.id().hint()), each -> each.placed().event().equals(event));
    if (position == 0) return;
    Arrived former = table.get(position).get(0);
    table.revise(
        position, new Arrived(former.placed().with(event), former.arrival(), former.follows()));
  }

  @Nullable Arrived find(EventId id) {
    return table.first(withHint(id.hint()), each -> each.placed().id().equals(id));
  }

  int[] withHint(int hint) {
    return index.held.byHint.find(hint);
  }

  List<Placed> at(int... positions) {
    List<Placed> found = new ArrayList<>(positions.length);
    for (Arrived each : table.get(positions)) found.add(each.placed());
    return found;
  }

  List<Placed> inOrder(int[] positions) {
    List<Placed> found = at(positions);
    found.sort(IN_ORDER);
    return found;
  }

  /** The first events of a span after a key. It reads all that the index cannot tell from them. */
  List<Placed> after(Span span, @Nullable OrderKey key, int limit) {
    int from = key == null ? span.from() : endOfThose(span, each -> index.compare(each, key) < 0);
    int sure = key == null ? from : endOfThose(span, each -> index.compare(each, key) <= 0);
    int to = sure + Math.min(limit, span.to() - sure);
    while (from < to && to < span.to() && areTied(span, to)) to++;
    List<Placed> page = inOrder(span.list().slice(from, to));
    page.removeIf(each -> key != null && each.key().compareTo(key) <= 0);
    return trimmed(page, limit);
  }

  /** The last events of a span before a key, the latest first. */
  List<Placed> before(Span span, @Nullable OrderKey key, int limit) {
    int to = key == null ? span.to() : endOfThose(span, each -> index.compare(each, key) <= 0);
    int sure = key == null ? to : endOfThose(span, each -> index.compare(each, key) < 0);
    int from = sure - Math.min(limit, sure - span.from());
    while (span.from() < from && from < to && areTied(span, from)) from--;
    List<Placed> page = inOrder(span.list().slice(from, to));
    page.removeIf(each -> key != null && each.key().compareTo(key) >= 0);
    Collections.reverse(page);
    return trimmed(page, limit);
  }

  private static int endOfThose(Span span, IntPredicate test) {
    return span.list().endOfThose(test, span.from(), span.to());
  }

  /** Whether only their rows can tell the order of the event at an index and the one before it. */
  private boolean areTied(Span span, int at) {
    return index.compare(span.list().get(at - 1), span.list().get(at)) == 0;
  }

  private static List<Placed> trimmed(List<Placed> page, int limit) {
    if (page.size() > limit) page.subList(limit, page.size()).clear();
    return page;
  }

  void forEachUnfollowed(EventId room, DeviceId device, Consumer<Placed> action) {
    Span span = index.ofSender(room, device.user());
    int[] positions =
        Arrays.stream(span.list().slice(span.from(), span.to()))
            .filter(each -> !index.isFollowed(each) && index.mayBeBy(each, device))
            .toArray();
    forEachAt(
        positions,
        each -> {
          if (each.roomEvent().device().equals(device)) action.accept(each);
        });
  }

  /** Reads a few at a time, since there may be more than fit in memory. */
  void forEachAt(int[] positions, Consumer<Placed> action) {
    for (int done = 0; done < positions.length; done += Summaries.BLOCK_ROWS) {
      int end = Math.min(positions.length, done + Summaries.BLOCK_ROWS);
      at(Arrays.copyOfRange(positions, done, end)).forEach(action);
    }
  }

  @Nullable Placed latestOf(EventId room, DeviceId device) {
    Span span = index.ofSender(room, device.user());
    Placed latest = null;
    for (int at = span.to() - 1; at >= span.from(); at--) {
      int position = span.list().get(at);
      if (latest != null && index.compare(position, latest.key()) < 0) break;
      if (!index.mayBeBy(position, device)) continue;
      Placed each = at(position).get(0);
      boolean isLater = latest == null || IN_ORDER.compare(each, latest) > 0;
      if (isLater && each.roomEvent().device().equals(device)) latest = each;
    }
    return latest;
  }
}
