package harbor.matrix.account;

import static java.util.Objects.requireNonNull;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The messages of one unsealed room that may mention someone, in the stretches that have been read.
 * It only grows, so it may name a message that no longer does. On the node's thread.
 */
final class MentionIndex {
  private static final int STEP = 250;

  /** So many are caught up with in one step of the node's thread. */
  private static final int UNSURE_MAX = 2_000;

  /** Of the users who are listed or answered, the part of the number that an event's id has. */
  private final Map<Integer, NavigableSet<OrderKey>> byNumber = new HashMap<>();

  /** Each reader must judge these by their text. */
  private final NavigableSet<OrderKey> forAnyone = new TreeSet<>();

  /** From each key up to its value, all has been read. No two touch. */
  private final NavigableMap<OrderKey, OrderKey> stretches = new TreeMap<>();

  /** Events that are new or changed, or that change another. They wait until someone asks. */
  private final Set<EventId> unsure = new HashSet<>();

  private int keys;

  /** How many keys and ids it holds. */
  int size() {
    return keys + stretches.size() + unsure.size();
  }

  /** For each event of the room that is new, or whose verdict or text has changed. */
  void note(Placed placed) {
    if (placed.kind() == Kind.MESSAGE || amends(placed)) unsure.add(placed.id());
    if (unsure.size() <= UNSURE_MAX) return;
    // Nobody has asked for long, so the next who does reads anew, a page at a time.
    unsure.clear();
    stretches.clear();
  }

  private static boolean amends(Placed placed) {
    return placed.kind() == Kind.EDIT || placed.kind() == Kind.REDACTION;
  }

  void catchUp(History history, Room room) {
    for (EventId id : unsure) {
      Placed at = history.placed(id);
      // A deletion may be of an edit.
      for (int steps = 0; steps < 2 && at != null && amends(at); steps++)
        at = history.placed(requireNonNull(at.target()));
      if (at != null && at.room().equals(room.id())) take(room.entry(at));
    }
    unsure.clear();
  }

  private void take(Entry entry) {
    Placed placed = entry.placed();
    if (placed.kind() != Kind.MESSAGE) return;
    if (Mentions.mayBeInText(entry) && forAnyone.add(placed.key())) keys++;
    for (UserId user : Mentions.listedOrAnswered(placed))
      if (byNumber.computeIfAbsent(numberOf(user), first -> new TreeSet<>()).add(placed.key()))
        keys++;
  }

  private static int numberOf(UserId user) {
    return user.number() & 0xffff;
  }

  /**
   * Reads backwards, and passes over what it has read before.
   *
   * @return {@code to} or less if it is done, or else the key of the last event that it has read
   */
  OrderKey cover(Room room, OrderKey from, OrderKey to, int readsMax) {
    OrderKey at = from;
    int reads = 0;
    while (at.compareTo(to) > 0 && reads < readsMax) {
      Map.Entry<OrderKey, OrderKey> known = stretches.lowerEntry(at);
      if (known != null && known.getValue().compareTo(at) >= 0) {
        at = known.getKey();
        continue;
      }
      int limit = Math.min(STEP, readsMax - reads);
      List<Entry> page = room.acceptedPage(true, at, limit);
      page.forEach(this::take);
      reads += limit;
      Entry last = page.isEmpty() ? null : page.get(page.size() - 1);
      boolean isAtStart = last == null || (page.size() < limit && last.isShown());
      at = last == null || isAtStart ? to : last.placed().key();
      // A flood of rejected events takes as long as a page may.
      if (last != null && !last.isShown()) reads = readsMax;
    }
    if (at.compareTo(from) < 0) noteStretch(at, from);
    return at;
  }

  private void noteStretch(OrderKey low, OrderKey high) {
    Map.Entry<OrderKey, OrderKey> before = stretches.floorEntry(low);
    OrderKey start =
        before != null && before.getValue().compareTo(low) >= 0 ? before.getKey() : low;
    Map<OrderKey, OrderKey> touched = stretches.subMap(start, true, high, true);
    OrderKey end = high;
    for (OrderKey each : touched.values()) if (each.compareTo(end) > 0) end = each;
    touched.clear();
    stretches.put(start, end);
  }

  /** The last so many from {@code low} and before {@code high}, the latest first. */
  List<OrderKey> candidates(UserId user, OrderKey low, OrderKey high, int limit) {
    NavigableSet<OrderKey> own =
        byNumber.getOrDefault(numberOf(user), Collections.emptyNavigableSet());
    NavigableSet<OrderKey> found = new TreeSet<>();
    for (NavigableSet<OrderKey> each : List.of(own, forAnyone))
      each.subSet(low, true, high, false).descendingSet().stream().limit(limit).forEach(found::add);
    return found.descendingSet().stream().limit(limit).collect(Collectors.toList());
  }
}
