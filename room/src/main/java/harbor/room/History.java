package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Cuts;
import harbor.room.graph.EventStore;
import harbor.room.graph.Graph;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.limit.Allowance;
import harbor.room.limit.Limiter;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that one node knows of a venue. Everything it answers is a function of the set of events in
 * its store, whatever order they came in. Single-threaded.
 *
 * <p>If the store throws or rolls back, this object is stale: make a new one.
 */
public final class History {
  /** Told of what {@link #add} brought about, needs always before what needs them. */
  public interface Observer {
    /** In any room. */
    default void placed(Placed placed) {}

    /** In the rooms that were opened with {@link #room}, and of profiles and revocations. */
    default void changed(Change change) {}

    /** A badge has gone over its allowance. Any event may have ceased to {@link #counts count}. */
    default void overdrawn() {}

    /** A held event of an overdrawn badge has come to count. */
    default void needed(Event event) {}
  }

  private final EventStore store;
  private final Observer observer;
  private final Keyring keyring;
  private final Graph graph;
  private final Limiter limiter;
  private final Cuts cuts;
  private final Rooms rooms;
  private final People people;
  private final Branches branches;
  private final Composer composer;
  private final Set<EventId> opened = new HashSet<>();

  /** Whether verdicts lag behind what the limiter knows. Only ever within {@link #add}. */
  private boolean overdraftsChanged;

  public History(Venue venue, EventStore store, Notary notary, Observer observer) {
    this(venue, store, notary, observer, Allowance.USUAL);
  }

  public History(
      Venue venue, EventStore store, Notary notary, Observer observer, Allowance allowance) {
    this.store = store;
    this.observer = observer;
    keyring = new Keyring(venue, store, notary);
    graph = new Graph(store);
    limiter =
        new Limiter(
            allowance,
            store,
            graph,
            (event, by) -> notary.isSignedBy(event, venue, by.deviceKey()));
    cuts = new Cuts(store, limiter::counts);
    rooms = new Rooms(store, cuts, limiter);
    people = new People(store, keyring, rooms);
    branches = new Branches(store);
    composer = new Composer(store, graph, rooms, cuts, branches);
  }

  /** Stores an event if it may be, and places it and whatever waited for it. */
  public Admission add(Event event) {
    if (store.holds(event.id())) return Admission.ALREADY_HELD;
    if (!limiter.admits(event)) return Admission.OVERDRAWN;
    Admission admission = keyring.check(event);
    if (admission == Admission.STORED) {
      store(event);
    } else if (limiter.isOverdrawn(event) && event instanceof RoomEvent signed) {
      // Even if a key with its tag is known: no listing will ever bring the right one.
      limiter.failedCheck(signed);
      return Admission.UNKNOWN_DEVICE;
    }
    return admission;
  }

  private void store(Event event) {
    boolean wasOverdrawn = limiter.isOverdrawn(event);
    List<Event> waiters = limiter.waitersFor(event);
    graph.add(event, this::announce);
    for (Event needed : limiter.stored(event, waiters)) {
      overdraftsChanged |= needed.kind().isState() && store.placed(needed.id()) != null;
      observer.needed(needed);
    }
    if (!wasOverdrawn && limiter.isOverdrawn(event)) {
      overdraftsChanged = true;
      observer.overdrawn();
    }
    if (overdraftsChanged) report(rooms.reviewOverdrafts());
    overdraftsChanged = false;
  }

  private void announce(Placed placed) {
    List<Change> changes = rooms.add(placed);
    people.reconsider(placed);
    branches.placed(placed);
    Event event = placed.event();
    overdraftsChanged |= event.kind().isState() && limiter.isOverdrawn(event) && counts(event);
    observer.placed(placed);
    report(changes);
  }

  private void report(List<Change> changes) {
    for (Change change : changes) people.reconsider(change.placed());
    changes.removeIf(change -> !isWatched(change.placed()));
    changes.forEach(observer::changed);
  }

  private boolean isWatched(Placed placed) {
    return placed.room().equals(EventId.VENUE)
        ? placed.kind() == Kind.PROFILE || placed.kind() == Kind.REVOCATION
        : opened.contains(placed.room());
  }

  /** Signs the event for an action, if it would be accepted. It is not added. */
  public RoomEvent compose(Device author, EventId room, Action action, long nowMillis)
      throws Refused {
    return compose(author, room, action, nowMillis, 0, null);
  }

  /**
   * @param nowMillis the wall clock, which is the time shown
   * @param timeMin the earliest place in the order that the event should take
   * @param lastSigned what the author last signed in the room, as far as this node remembers: of a
   *     forked chain, the branch with that event is the one continued
   */
  public RoomEvent compose(
      Device author,
      EventId room,
      Action action,
      long nowMillis,
      long timeMin,
      @Nullable EventId lastSigned)
      throws Refused {
    if (limiter.overdrawn().contains(author.user())) throw allowanceSpent();
    RoomEvent event = composer.compose(author, room, action, nowMillis, timeMin, lastSigned);
    requireAllowanceFor(event);
    return event;
  }

  /** Where an event that was just composed will be placed. */
  public Placed placeOf(RoomEvent composed) {
    return requireNonNull(graph.place(composed));
  }

  /** An honest device signs or enrols nothing that takes its badge beyond the honest share. */
  public void requireAllowanceFor(Event event) throws Refused {
    if (!store.holds(event.id()) && !limiter.affords(event)) throw allowanceSpent();
  }

  private static Refused allowanceSpent() {
    return new Refused(Refused.Reason.ALLOWANCE_SPENT, "this badge has signed all that it may");
  }

  public boolean hasOverdrafts() {
    return !limiter.overdrawn().isEmpty();
  }

  /** Whether the event's badge has signed more than it may. */
  public boolean isOverdrawn(Event event) {
    return limiter.isOverdrawn(event);
  }

  /** Whether every node must hold it: its badge is not overdrawn, or it is needed. */
  public boolean counts(Event event) {
    return limiter.counts(event);
  }

  /** Whether an overdrawn badge's event with this hint would be stored, since it may be needed. */
  public boolean awaits(int hint) {
    return limiter.awaits(hint);
  }

  /** The cut that keeps all that is placed of a user, in every room: for a revocation. */
  public Cut cutOf(UserId user) {
    List<EventId> everywhere = new ArrayList<>(List.of(EventId.VENUE));
    for (Placed creation : store.creations()) everywhere.add(creation.id());
    return cuts.keepingAll(List.of(user), everywhere);
  }

  /** Opens a room, if its creation is held. Rooms that nobody opens are only stored and placed. */
  public @Nullable Room room(EventId id) {
    Room room = rooms.get(id);
    if (room != null) opened.add(id);
    return room;
  }

  /** The rooms in which some event concerns this user's membership. Opens none. */
  public List<EventId> roomsConcerning(UserId user) {
    return people.roomsOf(user);
  }

  /** The public rooms, organisers' first. Opens every room, since any may have become public. */
  public List<Room> directory() {
    List<Placed> creations = new ArrayList<>(store.creations());
    creations.removeIf(rooms.revocations()::revokes);
    creations.sort(Comparator.comparing(this::isByAttendee).thenComparing(Placed::key));
    List<Room> directory = new ArrayList<>();
    for (Placed creation : creations) {
      Room room = requireNonNull(room(creation.id()));
      if (room.joinRule() == JoinRule.PUBLIC) directory.add(room);
    }
    return directory;
  }

  private boolean isByAttendee(Placed creation) {
    return requireNonNull(people.badgeOf(creation.roomEvent().sender())).role() == Role.ATTENDEE;
  }

  public @Nullable Placed placed(EventId id) {
    return store.placed(id);
  }

  /** A room's messages that are in threads, whatever their verdict. */
  public List<Placed> threadReplies(EventId room) {
    return store.threadReplies(room);
  }

  /** The edits, reactions and redactions of an event, whatever their room or verdict. */
  public List<Placed> annotationsOf(EventId target) {
    return store.annotationsOf(target);
  }

  /** All of a room's state events, whatever their verdict, in order. */
  public List<Placed> stateEvents(EventId room) {
    return store.stateEvents(room);
  }

  public Verdict verdict(Placed placed) {
    return rooms.verdict(placed);
  }

  /**
   * What to ask for: the hints of a waiting event's needs that are not held at all. Hints can
   * collide, so another event with such a hint may be held.
   */
  public Set<Integer> missingNeeds(Event event) {
    return graph.missingNeeds(event);
  }

  /** Almost always one at most. */
  public List<Enrolment> enrolments(DeviceId device) {
    return keyring.enrolments(device);
  }

  public boolean isRevoked(DeviceId device) {
    return rooms.revocations().cover(device);
  }

  /** A placed revocation of the device or of its badge, if there is one. */
  public @Nullable Revocation revocationOf(DeviceId device) {
    return rooms.revocations().covering(device);
  }

  /** The latest accepted profile, or else the name on the badge, if either is held. */
  public @Nullable String displayName(UserId user) {
    return people.nameOf(user);
  }

  /** Whether the user holds an organiser's badge that has not been revoked. */
  public boolean isStaff(UserId user) {
    Badge badge = people.badgeOf(user);
    return badge != null
        && badge.role() == Role.ORGANISER
        && !rooms.revocations().coverWholeBadge(user);
  }

  /** Everyone of whom any event is held. */
  public Set<UserId> users() {
    Set<UserId> users = new HashSet<>();
    store.weigh((author, weight) -> users.add(author));
    return users;
  }
}
