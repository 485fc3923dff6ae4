package harbor.matrix.account;

import static java.util.Objects.requireNonNullElse;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.node.Listener;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the messages that may mention a reader. In the morning thousands ask about the same night,
 * so each stretch is read once, into a {@link MentionIndex}. On the node's thread.
 */
public final class MentionSearch implements Listener {
  private static final int BYTES_PER_KEY = 160;
  private static final long KEYS_MAX = Runtime.getRuntime().maxMemory() / 32 / BYTES_PER_KEY;

  private final Map<EventId, MentionIndex> indexes = new HashMap<>();
  private long keys;

  @Override
  public void changed(Change change) {
    note(change.placed());
  }

  @Override
  public void filledIn(Placed whole) {
    note(whole);
  }

  private void note(Placed placed) {
    MentionIndex index = indexes.get(placed.room());
    if (index == null) return;
    int before = index.size();
    index.note(placed);
    grow(index.size() - before);
  }

  @Override
  public void reset(EventId room) {
    MentionIndex index = indexes.remove(room);
    if (index != null) keys -= index.size();
  }

  private void grow(int more) {
    keys += more;
    if (keys <= KEYS_MAX) return;
    indexes.clear();
    keys = 0;
  }

  /**
   * As {@link Page#read} does backwards, but it may leave out whatever mentions the user in no way.
   */
  public Page read(History history, RoomView view, UserId user, Page.Query query) {
    Room room = view.room();
    // What these read depends on their keys, or on when they left.
    if (room.isSealed() || !view.mayReadAll()) return Page.read(view, query);
    OrderKey from = requireNonNullElse(query.from(), PageTokens.END);
    OrderKey to = requireNonNullElse(query.to(), PageTokens.START);
    if (from.compareTo(to) <= 0) return new Page(List.of(), null);

    MentionIndex index = indexes.computeIfAbsent(room.id(), first -> new MentionIndex());
    int before = index.size();
    index.catchUp(history, room);
    OrderKey reached = index.cover(room, from, to, query.limit());
    boolean isDone = reached.compareTo(to) <= 0;
    List<OrderKey> candidates = index.candidates(user, isDone ? to : reached, from, query.limit());
    grow(index.size() - before);

    List<ClientEvent> lines = new ArrayList<>();
    int bytes = 0;
    int seen = 0;
    for (OrderKey key : candidates) {
      Entry entry = history.placed(key.id()) == null ? null : view.entry(key.id());
      if (entry != null && entry.isShown() && view.shows(entry.placed())) {
        lines.add(view.line(entry));
        bytes += lines.get(lines.size() - 1).weightBytes();
      }
      if (++seen == query.limit() || bytes >= query.bytesMax())
        return new Page(lines, PageTokens.tokenBefore(key));
    }
    return new Page(lines, isDone ? null : PageTokens.tokenBefore(reached));
  }
}
