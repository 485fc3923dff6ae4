package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A room's threads, edits and reactions, as one user may read them. For one question only. */
public final class Relations {
  public static final String THREAD = "m.thread";
  public static final String EDIT = "m.replace";
  public static final String REACTION = "m.annotation";

  /** How a ballot or a closing relates to its poll, for a client that draws polls. */
  public static final String REFERENCE = "m.reference";

  private final RoomView view;
  private final History history;
  private final Map<EventId, NavigableMap<OrderKey, UserId>> threads;

  Relations(RoomView view, History history, Map<EventId, NavigableMap<OrderKey, UserId>> threads) {
    this.view = view;
    this.history = history;
    this.threads = threads;
  }

  /**
   * Matrix's name for the way in which an event relates to another. A plain reply is no relation.
   */
  public static @Nullable String typeOf(Placed placed) {
    if (placed.threadRoot() != null) return THREAD;
    return placed.kind() == Kind.EDIT ? EDIT : placed.kind() == Kind.REACTION ? REACTION : null;
  }

  public Set<EventId> roots() {
    return threads.keySet();
  }

  /** The keys of the replies in a thread that the reader is shown, in order. */
  public List<OrderKey> replies(EventId root) {
    List<OrderKey> keys = new ArrayList<>();
    OrderKey horizon = view.horizon();
    NavigableMap<OrderKey, UserId> replies = threads.get(root);
    if (replies == null || !view.mayRead()) return keys;
    (horizon == null ? replies : replies.headMap(horizon, true))
        .forEach(
            (key, sender) -> {
              if (!view.ignores(sender)) keys.add(key);
            });
    return keys;
  }

  /** Null unless the event is the root of a thread. */
  ClientEvent.@Nullable ThreadSummary summaryOf(Placed root) {
    if (!threads.containsKey(root.id()) || typeOf(root) != null) return null;
    List<OrderKey> replies = replies(root.id());
    if (replies.isEmpty()) return null;
    ClientEvent latest = view.line(view.entry(replies.get(replies.size() - 1).id()));
    return new ClientEvent.ThreadSummary(latest, replies.size(), hasParticipated(root));
  }

  private boolean hasParticipated(Placed root) {
    return root.roomEvent().sender().equals(view.reader())
        || requireNonNull(threads.get(root.id())).containsValue(view.reader());
  }

  /**
   * The events that relate to one directly.
   *
   * @param relation empty for any, as is {@code type}
   */
  public Page children(EventId parent, String relation, String type, Page.Query query) {
    if (relation.equals(REFERENCE)) return answersTo(parent, query);
    return page(childrenOf(parent, relation, type), query, entry -> entry.redaction() == null);
  }

  private Page answersTo(EventId poll, Page.Query query) {
    return page(
        childrenOf(poll, REACTION, ""),
        query,
        entry -> entry.redaction() == null && view.line(entry).poll() != null);
  }

  private NavigableMap<OrderKey, EventId> childrenOf(EventId parent, String relation, String type) {
    NavigableMap<OrderKey, EventId> children = new TreeMap<>();
    if (matches(relation, THREAD) && matches(type, "m.room.message")) {
      for (OrderKey key : replies(parent)) children.put(key, key.id());
    }
    for (Relation sort : List.of(Relation.AMENDMENT, Relation.REACTION)) {
      if (!matches(relation, sort == Relation.REACTION ? REACTION : EDIT)) continue;
      for (Placed child : history.related(sort, parent)) {
        if (typeOf(child) != null
            && matches(type, ClientEvent.typeOf(child, null))
            && child.room().equals(view.room().id())
            && history.verdict(child).isAccepted()) children.put(child.key(), child.id());
      }
    }
    return children;
  }

  /** The roots of threads, by the key of their latest reply. */
  public Page threads(boolean onlyParticipated, Page.Query query) {
    NavigableMap<OrderKey, EventId> roots = new TreeMap<>();
    for (EventId root : roots()) {
      List<OrderKey> replies = replies(root);
      if (!replies.isEmpty()) roots.put(replies.get(replies.size() - 1), root);
    }
    return page(
        roots,
        query,
        entry ->
            typeOf(entry.placed()) == null
                && (!onlyParticipated || hasParticipated(entry.placed())));
  }

  private static boolean matches(String asked, String value) {
    return asked.isEmpty() || asked.equals(value);
  }

  private Page page(
      NavigableMap<OrderKey, EventId> events, Page.Query query, Predicate<Entry> wanted) {
    NavigableMap<OrderKey, EventId> ordered = query.backwards() ? events.descendingMap() : events;
    if (query.from() != null) ordered = ordered.tailMap(query.from(), false);
    List<ClientEvent> lines = new ArrayList<>();
    int bytes = 0;
    int scanned = 0;
    OrderKey at = null;
    for (Map.Entry<OrderKey, EventId> each : ordered.entrySet()) {
      if (query.isPast(each.getKey())) break;
      boolean full =
          lines.size() >= query.limit() || bytes >= query.bytesMax() || scanned++ >= Page.LINES_MAX;
      if (full && at != null) return new Page(lines, query.tokenPast(at));
      at = each.getKey();
      // A thread's root may be void, and then it may be anywhere or nowhere.
      Placed placed = history.placed(each.getValue());
      if (placed == null || !placed.room().equals(view.room().id()) || !view.shows(placed))
        continue;
      Entry entry = view.entry(placed.id());
      if (!entry.isShown() || !wanted.test(entry)) continue;
      ClientEvent line = view.line(entry);
      lines.add(line);
      bytes += line.weightBytes();
    }
    return new Page(lines, null);
  }
}
