package harbor.matrix.feed;

import harbor.matrix.account.PushEvaluator;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads one sync from {@link PlainTalk}, on any thread. It gives what the node would. */
final class PlainSync {
  private final PlainTalk talk;
  private final SyncQuery query;
  final PlainTalk.Present present;
  final SyncCursor syncCursor;
  private final Map<EventId, List<TalkTail.Part>> news = new LinkedHashMap<>();

  private PlainSync(
      PlainTalk talk, SyncQuery query, PlainTalk.Present present, SyncCursor syncCursor) {
    this.talk = talk;
    this.query = query;
    this.present = present;
    this.syncCursor = syncCursor;
  }

  /** Whether a client that asks in this way can be answered so. */
  static boolean suits(SyncQuery query) {
    SyncFilter filter = query.filter();
    return query.isStock()
        && !query.fullState()
        && filter.lazyMembers()
        && filter.state().limit() == Integer.MAX_VALUE
        && filter.rooms().passesAll()
        && filter.timeline().passesAll()
        && filter.state().passesAll();
  }

  /** Null if the node must answer. */
  static @Nullable PlainSync of(PlainTalk talk, SyncQuery query) {
    PlainTalk.Present present = talk.present();
    SyncCursor syncCursor = talk.bookmarkOf(query.user());
    if (syncCursor == null
        || !syncCursor.since().equals(query.since())
        || syncCursor.position() > present.position()) return null;

    PlainSync sync = new PlainSync(talk, query, present, syncCursor);
    return query.token().owesNothingNow() && sync.gather() ? sync : null;
  }

  private boolean gather() {
    int bytesMax = 0;
    for (EventId room : syncCursor.rooms()) {
      TalkTail tail = talk.tailOf(room);
      if (tail == null || tail.wholeFrom() > syncCursor.position()) return false;
      List<TalkTail.Part> parts = tail.between(syncCursor.position(), present.position());
      if (parts.isEmpty()) continue;
      if (!syncCursor.unread().byRoom().containsKey(room)) return false;

      news.put(room, parts);
      bytesMax = Math.max(bytesMax, parts.stream().mapToInt(TalkTail.Part::weightBytes).sum());
    }
    return bytesMax <= new TimelineBudget(news.size()).shareBytes();
  }

  boolean isEmpty() {
    return news.isEmpty() && !hasStatusChanged();
  }

  private boolean hasStatusChanged() {
    return present.statusPosition() >= syncCursor.position();
  }

  /** Moves the bookmark past it. */
  Batch answer() {
    int limit = query.filter().timeline().limit();
    List<RoomBatch> rooms = new ArrayList<>();
    Map<EventId, Map<String, UnreadCounter.Counts>> counts = new HashMap<>();
    UnreadCounter.Snapshot unread = syncCursor.unread();
    for (List<TalkTail.Part> parts : news.values()) {
      RoomBatch room = TalkTail.join(parts);
      int members = parts.get(0).facts().get(0).joinedCount();
      room = room.asJoined(syncCursor.followed().contains(room.id()) ? members + 1 : members);
      boolean mayCut =
          room.timeline().size() > limit && !SyncToken.names(query.token().marked(), room.id());
      rooms.add(mayCut ? room.limitedTo(limit) : room);

      List<PushEvaluator.Facts> facts = new ArrayList<>();
      for (TalkTail.Part each : parts) facts.addAll(each.facts());
      unread = unread.with(room.id(), facts);
      counts.put(room.id(), unread.of(room.id(), query.filter().countsByThread()));
    }

    String next = query.token().at(present.token(), present.arrival()).text();
    talk.move(query.user(), syncCursor, syncCursor.movedTo(next, present.position(), unread));
    return new Batch(
        next,
        false,
        rooms,
        Map.of(),
        present.status(),
        hasStatusChanged(),
        List.of(),
        List.of(),
        counts);
  }
}
