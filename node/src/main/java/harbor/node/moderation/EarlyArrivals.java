package harbor.node.moderation;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

  /** The author's talk that waited here, and the later-coming talk that its links prove older. */
  Map<EventId, ArrivalLog.Entry> signsOf(UserId author) {
    Map<EventId, ArrivalLog.Entry> signs = new HashMap<>();
    for (Early each : marksOf(author)) {
      ArrivalLog.Entry sign = log.at(each.mark);
      // The marks are in the order in which they were made, so the first to reach an event stays.
      for (EventId id = each.talk; sign != null && id != null && !signs.containsKey(id); ) {
        Placed placed = storage.history().placed(id);
        ArrivalLog.Entry placedAt = placed == null ? null : log.of(id);
        if (placedAt != null && placedAt.upTo() <= sign.upTo()) break;
        signs.put(id, sign);
        id = placed == null ? null : placed.previous();
      }
    }
    return signs;
  }

  /** When this server first held the talk, or later talk whose links prove that it was said. */
  ArrivalLog.@Nullable Entry firstSignOf(Placed talk, Map<EventId, ArrivalLog.Entry> signs) {
    ArrivalLog.Entry sign = signs.get(talk.id());
    return sign != null ? sign : log.of(talk.id());
  }

  private List<Early> marksOf(UserId author) {
    return NOTE.of(author).readOr(storage.store, new ArrayList<>());
  }
}
