package harbor.matrix.feed.stock;

import harbor.matrix.feed.ReloadSchedule;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the readings that may have overtaken a page of history, so that they can be repeated.
 *
 * <p>matrix-js-sdk adds such a page to the timeline that the reading has just emptied, and scrolls
 * on from there, so it never fetches the newest messages. A client that has come to no harm scrolls
 * from the reading's own token. So a reading is suspect if the client scrolled from elsewhere at
 * about that time, until it asks for that token.
 *
 * <p>This is only in memory: a restart is followed by a reading anyway. Any thread may call it.
 */
final class ScrollRaces {
  /** How long a page may take to reach its reader. */
  static final long PAGE_MILLIS_MAX = 60_000;

  /** A reader who has asked for no page for so long has probably stopped scrolling. */
  static final long QUIET_MILLIS = 10_000;

  /** A bot may read pages all day, and never heed a reading. */
  static final int REPEATS_MAX = 3;

  private static final int CLIENTS_MAX = 4_096;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Scrolling {
    long pageMillis = NEVER;
    long readingMillis = NEVER;
    @Nullable String awaitedToken;
    int repeats;

    long dueMillis() {
      boolean suspect =
          awaitedToken != null
              && pageMillis > readingMillis - PAGE_MILLIS_MAX
              && repeats < REPEATS_MAX;
      long spaced = readingMillis + ReloadSchedule.PERIOD_MILLIS - ReloadSchedule.QUIET_MILLIS;
      return suspect ? Math.max(spaced, pageMillis + QUIET_MILLIS) : Long.MAX_VALUE;
    }
  }

  /** The stock clients, in the order of their last use. */
  private final Map<String, Map<EventId, Scrolling>> clients = new LinkedHashMap<>(16, 0.75f, true);

  /** Once a client's token holds the repeat, that takes care of it. */
  synchronized void noteSync(String client, ReloadSchedule reloads, long nowMillis) {
    clients
        .computeIfAbsent(client, key -> new HashMap<>())
        .forEach(
            (room, scrolling) -> {
              if (scrolling.dueMillis() > nowMillis || !reloads.covers(room)) return;
              scrolling.awaitedToken = null;
              scrolling.repeats++;
              scrolling.pageMillis = NEVER;
            });
    if (clients.size() > CLIENTS_MAX) clients.remove(clients.keySet().iterator().next());
  }

  synchronized void noteReading(String client, EventId room, String token, long nowMillis) {
    Scrolling scrolling = find(client, room);
    if (scrolling == null) return;
    scrolling.awaitedToken = token;
    scrolling.readingMillis = nowMillis;
  }

  synchronized void notePage(String client, EventId room, String from, long nowMillis) {
    Scrolling scrolling = find(client, room);
    if (scrolling == null) return;
    scrolling.pageMillis = nowMillis;
    if (!from.equals(scrolling.awaitedToken)) return;
    scrolling.awaitedToken = null;
    scrolling.repeats = 0;
  }

  /** The rooms whose reading is to be repeated now. */
  synchronized List<EventId> due(String client, long nowMillis) {
    List<EventId> rooms = new ArrayList<>();
    clients
        .getOrDefault(client, Map.of())
        .forEach(
            (room, scrolling) -> {
              if (scrolling.dueMillis() <= nowMillis) rooms.add(room);
            });
    return rooms;
  }

  /** Until a room is due. */
  synchronized long waitMillis(String client, long nowMillis) {
    long due = Long.MAX_VALUE;
    for (Scrolling scrolling : clients.getOrDefault(client, Map.of()).values())
      due = Math.min(due, scrolling.dueMillis());
    return Math.max(0, due - nowMillis);
  }

  /** Null for a client that has never synced as a stock client. */
  private @Nullable Scrolling find(String client, EventId room) {
    Map<EventId, Scrolling> rooms = clients.get(client);
    return rooms == null ? null : rooms.computeIfAbsent(room, key -> new Scrolling());
  }
}
