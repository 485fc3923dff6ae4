package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The replies in one room's threads that are accepted and not redacted. On the node's thread. */
final class ThreadIndex {
  /** By root: the sender of each reply, in order. */
  private final Map<EventId, NavigableMap<OrderKey, UserId>> threads = new HashMap<>();

  /**
   * Events that may have come into a thread or gone out of it. They are looked at when someone
   * asks.
   */
  private final Set<EventId> unsure = new HashSet<>();

  ThreadIndex(History history, EventId room) {
    for (Placed reply : history.related(Relation.THREAD_REPLY, room)) {
      if (history.verdict(reply).shows(reply.kind())) unsure.add(reply.id());
    }
  }

  /** For each event of the room that is new, or whose verdict has changed. */
  void note(Placed placed) {
    if (placed.threadRoot() != null) unsure.add(placed.id());
    if (placed.kind() == Kind.REDACTION) unsure.add(requireNonNull(placed.target()));
  }

  /** No thread in it is empty. */
  Map<EventId, NavigableMap<OrderKey, UserId>> byRoot(History history, Room room) {
    if (unsure.isEmpty()) return threads;
    for (EventId id : unsure) {
      Placed reply = history.placed(id);
      EventId root = reply == null ? null : reply.threadRoot();
      if (reply == null || root == null || !reply.room().equals(room.id())) continue;
      NavigableMap<OrderKey, UserId> replies =
          threads.computeIfAbsent(root, same -> new TreeMap<>());
      Entry entry = room.entry(reply);
      if (entry.isShown() && entry.redaction() == null)
        replies.put(reply.key(), reply.roomEvent().sender());
      else replies.remove(reply.key());
      if (replies.isEmpty()) threads.remove(root);
    }
    unsure.clear();
    return threads;
  }
}
