package harbor.sync.held;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hints of all held events, room by room. A room is read from the store when it is first asked
 * for, a page at a time, so that a long history holds up neither the start nor the talk.
 *
 * <p>Only rooms whose creation is held are indexed, so a stranger cannot make the index grow.
 */
public final class HeldRooms {
  /** Stands for what everyone wants: revocations, new rooms, the markers of proofs and so on. */
  public static final int VENUE = EventId.VENUE.hint();

  /** Stands for the home server's receipts, which weigh as much as a busy room's talk. */
  public static final int RECEIPTS = VENUE + 1;

  private static final int PAGE = 256;
  private static final long PAGE_GAP_MILLIS = 20;

  /** A room that is being read. */
  private static final class Reading {
    final RoomHints hints = new RoomHints();
    final ArrayDeque<EventId> sources = new ArrayDeque<>();

    /**
     * Events that the pages may or may not include: waiting ones, and those that come meanwhile.
     */
    final Set<EventId> unpaged = new LinkedHashSet<>();

    boolean begun;
    @Nullable OrderKey after;
  }

  private final Holdings holdings;
  private final Proofs proofs;
  private final Timers.Alarm read;
  private final Map<Integer, RoomHints> ready = new HashMap<>();
  private final Map<Integer, Reading> readings = new LinkedHashMap<>();
  private @Nullable Map<Integer, List<EventId>> idsByRoom;

  HeldRooms(Holdings holdings, Proofs proofs, Timers timers) {
    this.holdings = holdings;
    this.proofs = proofs;
    this.read = timers.alarm(this::readPage);
  }

  /** The event alone decides this, so all nodes agree on it even while the event waits. */
  public static int roomOf(Event event) {
    if (event.kind() == Kind.HOME_RECEIPT) return RECEIPTS;
    return event instanceof RoomEvent signed ? signed.roomHint() : VENUE;
  }

  /** All the rooms that are known. */
  public List<Integer> rooms() {
    return new ArrayList<>(idsByRoom().keySet());
  }

  /** Null if the room is unknown, or has yet to be read. */
  public @Nullable RoomHints of(int room) {
    RoomHints hints = ready.get(room);
    if (hints == null && !readings.containsKey(room) && idsByRoom().containsKey(room)) {
      readings.put(room, new Reading());
      read.within(0);
    }
    return hints;
  }

  /** For an event that has just been stored, or has stopped being void. */
  public void add(Event event) {
    if (event.kind() == Kind.CREATE) idsByRoom = null;
    RoomHints hints = ready.get(roomOf(event));
    Reading reading = readings.get(roomOf(event));
    if ((hints == null && reading == null) || holdings.isVoid(event.id())) return;
    if (hints != null) hints.add(event.id().hint());
    else if (reading != null) reading.unpaged.add(event.id());
  }

  /** Starts afresh, after events have ceased to count. */
  public void clear() {
    ready.clear();
    readings.clear();
  }

  private Map<Integer, List<EventId>> idsByRoom() {
    if (idsByRoom != null) return idsByRoom;
    Map<Integer, List<EventId>> ids = new LinkedHashMap<>();
    ids.put(VENUE, new ArrayList<>(List.of(EventId.VENUE)));
    ids.put(RECEIPTS, new ArrayList<>(List.of(EventId.VENUE)));
    for (EventId room : holdings.rooms())
      ids.computeIfAbsent(room.hint(), each -> new ArrayList<>()).add(room);
    idsByRoom = ids;
    return ids;
  }

  private void readPage() {
    if (readings.isEmpty()) return;
    Map.Entry<Integer, Reading> first = readings.entrySet().iterator().next();
    int room = first.getKey();
    Reading reading = first.getValue();
    if (!reading.begun) begin(room, reading);
    List<Placed> page = holdings.pageAfter(reading.sources.element(), reading.after, PAGE);
    for (Placed placed : page) {
      if (!counts(placed.event(), room)) continue;
      reading.unpaged.remove(placed.id());
      reading.hints.add(placed.id().hint());
    }
    reading.after = page.size() < PAGE ? null : page.get(PAGE - 1).key();
    if (reading.after == null) reading.sources.remove();
    if (reading.sources.isEmpty()) {
      for (EventId id : reading.unpaged) reading.hints.add(id.hint());
      if (room == VENUE) proofs.markers().forEach(reading.hints::add);
      readings.remove(room);
      ready.put(room, reading.hints);
    }
    read.after(PAGE_GAP_MILLIS);
  }

  private void begin(int room, Reading reading) {
    reading.begun = true;
    reading.sources.addAll(idsByRoom().getOrDefault(room, List.of(EventId.VENUE)));
    holdings.forEachWaiting(
        event -> {
          if (counts(event, room)) reading.unpaged.add(event.id());
        });
    if (room != VENUE) return;
    // A creation is said to the whole venue, but the store keeps it in the room that it makes.
    for (EventId id : holdings.rooms()) {
      Placed creation = holdings.placed(id);
      if (creation != null && counts(creation.event(), room)) reading.unpaged.add(id);
    }
  }

  private boolean counts(Event event, int room) {
    return roomOf(event) == room && !holdings.isVoid(event.id());
  }
}
