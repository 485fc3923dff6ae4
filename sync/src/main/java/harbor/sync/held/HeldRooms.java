package harbor.sync.held;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hints of the held events, by <em>topic</em>: a room, or one sort of the venue's own events. A
 * room is read from the store when it is first asked for, a page at a time, so that a long history
 * holds up neither the start nor the talk.
 *
 * <p>Only rooms whose creation is held are indexed, so a stranger cannot make the index grow.
 */
public final class HeldRooms {
  /**
   * Stands for the venue's own events. As a topic, only its sanctions, its organisers' enrolments
   * and the markers of proofs.
   */
  public static final int VENUE = EventId.VENUE.hint();

  /** Stands for the home server's receipts, which weigh as much as a busy room's talk. */
  public static final int RECEIPTS = VENUE + 1;

  /**
   * Stands for what grows with the venue, and so is compared only room by room: creations,
   * enrolments and names.
   */
  public static final int PEOPLE = Question.PEOPLE;

  private static final int PAGE = 256;

  /** A very long room goes faster, or whoever has asked for it would give up. */
  private static final int LONG_PAGE = 1_024;

  private static final int LONG_FROM_EVENTS = 32_768;

  private static final long PAGE_GAP_MILLIS = 20;

  /** A room that is being read. */
  private static final class Reading {
    final RoomHints hints = new RoomHints();
    final ArrayDeque<EventId> sources = new ArrayDeque<>();

    /**
     * Events that the pages may or may not include: waiting ones, and those that come meanwhile.
     */
    final Map<EventId, Long> unpaged = new LinkedHashMap<>();

    boolean begun;
    @Nullable OrderKey after;
  }

  public final NameTopics names;

  private final Holdings holdings;
  private final HeldSet held;
  private final OverdraftProofs overdraftProofs;
  private final Timers.Alarm read;
  private final Map<Integer, RoomHints> ready = new HashMap<>();
  private final Map<Integer, Reading> readings = new LinkedHashMap<>();
  private int hurried = Question.STORE;
  private @Nullable Map<Integer, List<EventId>> idsByRoom;

  HeldRooms(Holdings holdings, HeldSet held, OverdraftProofs overdraftProofs, Timers timers) {
    this.held = held;
    this.holdings = holdings;
    this.names = new NameTopics(holdings);
    this.overdraftProofs = overdraftProofs;
    this.read = timers.alarm(this::readPage);
  }

  /** The event alone decides this, so all nodes agree on it even while the event waits. */
  public static int roomOf(Event event) {
    if (event.kind() == Kind.HOME_RECEIPT) return RECEIPTS;
    return event instanceof RoomEvent signed ? signed.roomHint() : VENUE;
  }

  /** The topic in which the event is compared. It alone decides this too. */
  public static int topicOf(Event event) {
    return switch (event.kind()) {
      case CREATE, PROFILE -> PEOPLE;
      case ENROLMENT -> ((Enrolment) event).badge().role() == Role.ORGANISER ? VENUE : PEOPLE;
      default -> roomOf(event);
    };
  }

  /** Whether it changes how an invitation shows its room. */
  public static boolean isSetting(Event event) {
    return event.kind() == Kind.SETTING || event.kind() == Kind.SET_JOIN_RULE;
  }

  public static boolean isOfTheVenue(int topic) {
    return VENUE <= topic && topic <= PEOPLE;
  }

  /** How many events of the topic have been read from the store yet. */
  public int countSoFar(int topic) {
    Reading reading = readings.get(topic);
    RoomHints hints = reading == null ? ready.get(topic) : reading.hints;
    return hints == null ? 0 : hints.size();
  }

  public boolean knows(int topic) {
    return topic == Question.STORE
        || idsByRoom().containsKey(topic)
        || !roomsNamedBy(topic).isEmpty();
  }

  /** None unless it is one of the {@link NameTopics}. */
  private List<EventId> roomsNamedBy(int topic) {
    int room = NameTopics.twinOf(topic);
    if (idsByRoom().containsKey(topic) || isOfTheVenue(room)) return List.of();
    return idsByRoom().getOrDefault(room, List.of());
  }

  /** Null if the room is unknown, or has yet to be read. */
  public @Nullable RoomHints of(int room) {
    if (room == Question.STORE) return held;
    RoomHints hints = ready.get(room);
    if (hints == null && !roomsNamedBy(room).isEmpty())
      return names.of(NameTopics.twinOf(room), roomsNamedBy(room));
    if (hints == null && !readings.containsKey(room) && idsByRoom().containsKey(room)) {
      readings.put(room, new Reading());
      read.within(0);
    }
    return hints;
  }

  /** Someone is waiting for this room, so it is read before the others. */
  public void hurry(int room) {
    hurried = room;
  }

  /** For an event that has just been stored, or has stopped being void. */
  public void add(Event event) {
    if (event.kind() == Kind.CREATE && idsByRoom != null) note(event.id(), idsByRoom);
    RoomHints hints = ready.get(topicOf(event));
    Reading reading = readings.get(topicOf(event));
    if ((hints == null && reading == null) || holdings.isVoid(event.id())) return;
    if (hints != null) hints.add(positionOf(event), event.id().hint());
    else if (reading != null) reading.unpaged.put(event.id(), positionOf(event));
  }

  /** For an event that has been evicted. Its room is read again when it is next asked for. */
  public void remove(Event event) {
    ready.remove(topicOf(event));
    readings.remove(topicOf(event));
    if (event.kind() == Kind.CREATE) idsByRoom = null;
    if (!event.isTalk()) names.clear();
  }

  /** Starts afresh, after events have ceased to count. */
  public void clear() {
    names.clear();
    ready.clear();
    readings.clear();
  }

  private Map<Integer, List<EventId>> idsByRoom() {
    if (idsByRoom != null) return idsByRoom;
    Map<Integer, List<EventId>> ids = new LinkedHashMap<>();
    ids.put(VENUE, new ArrayList<>(List.of(EventId.VENUE)));

    for (EventId room : holdings.rooms()) note(room, ids);
    holdings.forEachWaiting(
        event -> {
          if (event.kind() == Kind.CREATE) note(event.id(), ids);
        });
    idsByRoom = ids;
    return ids;
  }

  private void readPage() {
    if (readings.isEmpty()) return;
    int room = readings.containsKey(hurried) ? hurried : readings.keySet().iterator().next();
    Reading reading = Objects.requireNonNull(readings.get(room));
    if (!reading.begun) begin(room, reading);
    EventId source = reading.sources.peek();
    int size = reading.hints.size() < LONG_FROM_EVENTS ? PAGE : LONG_PAGE;
    List<Placed> page =
        source == null ? List.of() : holdings.pageAfter(source, reading.after, size);
    for (Placed placed : page) {
      if (!counts(placed.event(), room)) continue;
      reading.unpaged.remove(placed.id());
      reading.hints.add(positionOf(placed.event()), placed.id().hint());
    }
    reading.after = page.size() < size ? null : page.get(size - 1).key();
    if (reading.after == null) reading.sources.poll();
    if (reading.sources.isEmpty()) {
      reading.unpaged.forEach((id, position) -> reading.hints.add(position, id.hint()));
      if (room == VENUE)
        for (int marker : overdraftProofs.markers())
          reading.hints.add(Range.positionOf(0, marker), marker);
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
          if (counts(event, room)) reading.unpaged.put(event.id(), positionOf(event));
        });
  }

  private boolean counts(Event event, int topic) {
    return topicOf(event) == topic && !holdings.isVoid(event.id());
  }

  private static void note(EventId room, Map<Integer, List<EventId>> ids) {
    List<EventId> alike = ids.computeIfAbsent(room.hint(), each -> new ArrayList<>());
    if (!alike.contains(room)) alike.add(room);
  }

  private static long positionOf(Event event) {
    return Range.positionOf(event.clock(), event.id().hint());
  }
}
