package harbor.node.moderation;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When a server first had talk that it could not place yet. The {@link ArrivalLog} finds an event
 * by when it was placed, which is too late if the talk had to wait for its link or its target.
 */
final class EarlyArrivals {
  /** The mark is the log's, and may have commas of its own. */
  private record Early(EventId talk, String mark) {
    static final Codec<Early> CODEC =
        new Codec<>(
            text -> {
              String[] idAndMark = text.split(",", 2);
              return new Early(EventId.parse(idAndMark[0]), idAndMark[1]);
            },
            early -> early.talk + "," + early.mark);
  }

  private static final Note<List<Early>> NOTE =
      new Note<>("arrivals.early.", Early.CODEC.list(" "));

  /** A few are enough, since talk proves that all which its links reach is older. */
  private static final int PER_AUTHOR = 8;

  /** A new server gets each room's whole history newest first, and all of that waits. */
  private static final long AGE_MAX_MILLIS = 3_600_000;

  private final StoredHistory storage;
  private final ArrivalLog log;

  EarlyArrivals(StoredHistory storage, ArrivalLog log) {
    this.storage = storage;
    this.log = log;
  }

  /** The recent talk of this commit that waits. */
  List<EventId> ofGroup() {
    List<EventId> waiting = new ArrayList<>();
    for (Arrival each : storage.group().stored) {
      Event event = each.event();
      if (event.isTalk()
          && storage.time.venueMillis() - event.clock() < AGE_MAX_MILLIS
          && storage.history().placed(event.id()) == null) waiting.add(event.id());
    }
    return waiting;
  }

  /** Notes that the talk came with the log's last entry. */
  void write(EventId talk) {
    List<Early> marks = marksOf(talk.author());
    marks.add(new Early(talk, log.markOfLast()));
    if (marks.size() > PER_AUTHOR) marks.remove(0);
    NOTE.of(talk.author()).write(storage.store, marks);
  }

  Map<EventId, ArrivalLog.Entry> of(UserId author) {
    Map<EventId, ArrivalLog.Entry> entries = new HashMap<>();
    for (Early each : marksOf(author)) {
      ArrivalLog.Entry entry = log.at(each.mark);
      if (entry != null) entries.put(each.talk, entry);
    }
    return entries;
  }

  private List<Early> marksOf(UserId author) {
    return NOTE.of(author).readOr(storage.store, new ArrayList<>());
  }
}
