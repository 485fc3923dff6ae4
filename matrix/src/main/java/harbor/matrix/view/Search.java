package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.matrix.session.Reader;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One page of a search through several rooms, the latest first. There is no index: it reads the
 * history in short steps, so that the node does its other work between them. For the node's thread.
 */
public final class Search {
  public static final int STEP_EVENTS = 256;

  /** Long messages end a step sooner. */
  private static final int STEP_BYTES = 512 << 10;

  /** Besides one for each room. After these the page ends, however short. */
  public static final int STEPS_MAX = 32;

  /** All of the room from this key on has been read. */
  private record Cursor(EventId room, OrderKey at) {}

  private final Reader reader;
  private final Predicate<Entry> matches;
  private final int limit;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Cursor::at).reversed());
  private final TreeMap<OrderKey, ClientEvent> found = new TreeMap<>(Comparator.reverseOrder());
  private int stepsLeft;

  public Search(
      Reader reader, List<EventId> rooms, OrderKey before, Predicate<Entry> matches, int limit) {
    this.reader = reader;
    this.matches = matches;
    this.limit = limit;
    this.stepsLeft = STEPS_MAX + rooms.size();
    for (EventId room : rooms) cursors.add(new Cursor(room, before));
  }

  /** Reads on in the room that is least far back. Returns the page, once it is complete. */
  public @Nullable Page step(Replica replica, ReadCache cache) {
    if (!cursors.isEmpty()) read(replica, cache, cursors.remove());
    Cursor front = cursors.peek();
    // What lies behind the front must wait: another room may yet have something later.
    List<ClientEvent> sure =
        new ArrayList<>((front == null ? found : found.headMap(front.at(), true)).values());
    if (sure.size() >= limit) {
      return new Page(sure, PageTokens.tokenBefore(sure.get(limit - 1).placed().key()));
    }
    if (front == null) return new Page(sure, null);
    return --stepsLeft > 0 ? null : new Page(sure, PageTokens.tokenBefore(front.at()));
  }

  private void read(Replica replica, ReadCache cache, Cursor cursor) {
    RoomView view = cache.view(replica, requireNonNull(replica.room(cursor.room())), reader);
    if (!view.mayReadAll()) return;
    List<Entry> entries = view.room().acceptedPage(true, cursor.at(), STEP_EVENTS);
    OrderKey at = cursor.at();
    int bytes = 0;
    for (Entry entry : entries) {
      if (bytes > STEP_BYTES) {
        cursors.add(new Cursor(cursor.room(), at));
        return;
      }
      at = entry.placed().key();
      bytes += ClientEvent.weightBytes(entry);
      if (!view.shows(entry.placed()) || !matches.test(view.opened(entry))) continue;
      found.put(entry.placed().key(), view.line(entry));
      if (found.size() > limit) found.pollLastEntry();
    }
    if (entries.isEmpty()) return;
    Entry last = entries.get(entries.size() - 1);
    if (entries.size() == STEP_EVENTS || !last.verdict().isAccepted()) {
      cursors.add(new Cursor(cursor.room(), last.placed().key()));
    }
  }
}
