package harbor.sync.mesh;

import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import harbor.sync.frame.SplitMix;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.NameTopics;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which rooms are this node's own, and how much is said in those and in others. Only new events
 * with good signatures count, so a stranger can fake none of it.
 */
final class Topics {
  private static final long SPAN_MILLIS = 8_000;

  /** Six connections a phone carry this much for everyone in a hall, and not much more. */
  static final double HEAVY_PER_SECOND = 1.5;

  /** After the heavy talk, or after the backlog that it has left. */
  private static final long HEAVY_MILLIS = 60_000;

  /** A peer can feign a backlog, so none counts for longer. */
  private static final long BACKLOG_MAX_MILLIS = 900_000;

  private static final double RUSH_PER_SECOND = 4;

  private static final long RUSH_SPAN_MILLIS = 3_000;
  private static final long RUSH_WAKE_MILLIS = 150_000;
  private static final long CATCH_UP_MILLIS = 30_000;
  private static final int ROOMS_MAX = 256;

  private static final int PASSED_MAX = 512;

  private record Passed(int hint, int room, long atMillis) {}

  private final SyncContext context;
  private final DecayingCounter foreignTalk;

  private final Map<Integer, DecayingCounter> talk = new BoundedMap<>(ROOMS_MAX);
  private final Map<Integer, Long> caughtUpAt = new BoundedMap<>(ROOMS_MAX);
  private final ArrayDeque<Passed> passed = new ArrayDeque<>();
  private final Set<Integer> own = new LinkedHashSet<>();
  private List<EventId> usersRooms = List.of();
  private int ownEdition = -1;

  private long rushAt = Timers.LONG_AGO;
  private long lightAt = Timers.LONG_AGO;
  private long heavyAt = Timers.LONG_AGO;
  private long backlogAt = Timers.LONG_AGO;

  Topics(SyncContext context) {
    this.context = context;
    this.foreignTalk = new DecayingCounter(context.timers, SPAN_MILLIS);
  }

  /** What a peer must subscribe to, to be sent the event. Nobody subscribes to all people. */
  static int roomOf(Event event) {
    if (event.kind() == Kind.CREATE) return event.id().hint();
    return NameTopics.isPersonal(event) ? HeldRooms.PEOPLE : HeldRooms.roomOf(event);
  }

  /** A user's inbox is subscribed to as a room is, and has others' acts upon that user. */
  static int inboxOf(UserId user) {
    return (int) SplitMix.of(user.number() + 1L);
  }

  /** Whom the event invites, removes or lets back in. */
  static @Nullable UserId addresseeOf(Event event) {
    return event instanceof RoomEvent act && act.body() instanceof Body.SetMembership change
        ? change.subject()
        : null;
  }

  /** Returns whether the node's wishes have changed. */
  boolean note(Arrival arrival) {
    Event event = arrival.event();
    int room = roomOf(event);
    if (HeldRooms.isOfTheVenue(room)) return false;
    // A guest's rooms are learnt from what the guest says here.
    boolean mine = arrival.from() == null || context.self().user().equals(event.author());
    boolean joined = mine && own().add(room);
    if (arrival.bulk()) {
      caughtUpAt.put(room, context.timers.now());
      return joined;
    }
    passed.add(new Passed(event.id().hint(), room, context.timers.now()));
    if (passed.size() > PASSED_MAX) passed.remove();
    DecayingCounter inRoom =
        talk.computeIfAbsent(room, each -> new DecayingCounter(context.timers, RUSH_SPAN_MILLIS));
    inRoom.add(1);
    if (!isCalm(room)) rushAt = context.timers.now();
    if (!own().contains(room)) foreignTalk.add(1);
    boolean wasHeavy = isHeavy();
    if (foreignTalk.perSecond() > HEAVY_PER_SECOND) heavyAt = context.timers.now();
    if (!wasHeavy) lightAt = context.timers.now();
    return joined || wasHeavy != isHeavy();
  }

  /** The talk that has lately come in some rooms, the oldest first. */
  List<Integer> lately(long millis, IntPredicate isWanted) {
    List<Integer> hints = new ArrayList<>();
    for (Passed each : passed)
      if (context.timers.since(each.atMillis()) < millis && isWanted.test(each.room()))
        hints.add(each.hint());
    return hints;
  }

  /** Since the last talk, or else since the start. */
  long silentMillis() {
    return context.timers.since(passed.isEmpty() ? context.startedAt : passed.getLast().atMillis());
  }

  boolean isTalking() {
    return !passed.isEmpty() && silentMillis() < CATCH_UP_MILLIS;
  }

  Set<Integer> own() {
    if (ownEdition != context.ownRoomsEdition()) {
      ownEdition = context.ownRoomsEdition();
      List<EventId> before = usersRooms;
      usersRooms = context.holdings.roomsOf(context.self().user());
      for (EventId room : before) if (!usersRooms.contains(room)) own.remove(room.hint());
      for (EventId room : usersRooms) own.add(room.hint());
      if (context.hasInbox()) own.add(inboxOf(context.self().user()));
    }
    return own;
  }

  /** Whether much has lately been said that this node only carries, or is still being sent. */
  boolean isHeavy() {
    return mayHaveLeftBacklog()
        && context.timers.since(Math.max(heavyAt, backlogAt)) < HEAVY_MILLIS;
  }

  /** Whether talk that was light so lately is so heavy that all who got it will have noticed. */
  boolean hasSurgedWithin(long millis) {
    return foreignTalk.perSecond() > 1.5 * HEAVY_PER_SECOND
        && context.timers.since(lightAt) < millis;
  }

  boolean mayHaveLeftBacklog() {
    return wasHeavyWithin(BACKLOG_MAX_MILLIS);
  }

  boolean wasHeavyWithin(long millis) {
    return context.timers.since(heavyAt) < millis;
  }

  /** The node is still taking in a backlog, or passing one on. */
  void noteBacklog() {
    if (isHeavy()) backlogAt = context.timers.now();
  }

  /** Whether heavy talk goes on, or the backlog of a rush may still be on its way. */
  boolean leavesNoAir() {
    return context.timers.since(heavyAt) < RUSH_SPAN_MILLIS
        || (isHeavy() && context.timers.since(rushAt) < RUSH_WAKE_MILLIS);
  }

  /** Whether its talk comes as it is said, so that a gap is a loss and not a queue. */
  boolean isCurrent(int room) {
    return isCalm(room)
        && context.timers.since(caughtUpAt.getOrDefault(room, Timers.LONG_AGO)) > CATCH_UP_MILLIS;
  }

  boolean isCalm(int room) {
    DecayingCounter lately = talk.get(room);
    return lately == null || lately.perSecond() < RUSH_PER_SECOND;
  }
}
