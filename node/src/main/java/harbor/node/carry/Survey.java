package harbor.node.carry;

import static java.util.Objects.requireNonNull;

import harbor.node.store.OwnEvent;
import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.held.HeldRooms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a phone may evict, as a tracing collector does. It reads the store a page at a time,
 * in the order of arrival, and notes which events are held only for others and what needs them.
 *
 * <p>Whatever stays keeps all that it needs. So the store is then like that of a node which never
 * got the rest, and nothing else has to know of eviction.
 */
public final class Survey {
  private static final int PAGE_EVENTS = 512;

  private final Store store;
  private final UserId self;
  private final Set<EventId> ownRooms;
  private final FormerRooms formerRooms;
  private final Set<Integer> ownRoomHints = new HashSet<>();
  private final Function<Event, List<Long>> namedByOldReceipt;
  private final CarriedEvents carried = new CarriedEvents();
  private final Set<EventId> withLateNeeds = new HashSet<>();

  /** The carried events that may change how something reads that she can see. */
  private final Set<EventId> rereadings = new HashSet<>();

  private final Set<Long> atHome = new HashSet<>();

  /** The first event that was not inherited, until it has been read. */
  private final @Nullable EventId firstOfThisRelease;

  private final @Nullable EventId firstFresh;
  private boolean isInheriting;
  private boolean isStale = true;
  private long readUpTo = ArrivalOrder.START;

  /**
   * @param inheritedUpTo the events up to this arrival may have had receipts that no pledge records
   * @param staleUpTo the posts up to this arrival have been cached for long enough
   */
  public Survey(
      Store store,
      UserId self,
      Set<EventId> ownRooms,
      FormerRooms formerRooms,
      long inheritedUpTo,
      long staleUpTo,
      Function<Event, List<Long>> namedByOldReceipt) {
    this.store = store;
    this.self = self;
    this.ownRooms = ownRooms;
    this.formerRooms = formerRooms;
    this.namedByOldReceipt = namedByOldReceipt;
    for (EventId room : ownRooms) ownRoomHints.add(room.hint());
    isInheriting = inheritedUpTo != ArrivalOrder.START;
    firstOfThisRelease = firstAfter(inheritedUpTo);
    firstFresh = firstAfter(staleUpTo);
  }

  private @Nullable EventId firstAfter(long arrival) {
    List<Placed> next = store.events().placedAfter(arrival, 1);
    return next.isEmpty() ? null : next.get(0).id();
  }

  public boolean isFor(Set<EventId> rooms) {
    return ownRooms.containsAll(rooms);
  }

  /** These have become stubs, perhaps since they were read. */
  public void noteErased(List<EventId> ids) {
    withLateNeeds.addAll(ids);
  }

  /** Returns whether it has now read all that is placed. */
  public boolean readOn(History history, int extraEvents) {
    List<Placed> page = store.events().placedAfter(readUpTo, PAGE_EVENTS + extraEvents);
    for (Placed placed : page) {
      Event event = placed.event();
      isInheriting &= !placed.id().equals(firstOfThisRelease);
      isStale &= !placed.id().equals(firstFresh);
      if (isInheriting) atHome.addAll(namedByOldReceipt.apply(event));
      if (ownRooms.contains(placed.room())
          || self.equals(placed.subject())
          || formerRooms.cameWhileFetched(placed)
          || staysAnyway(event, history)) {
        carried.noteResident(event, Past.earlyOf(placed), placed.subject());
        continue;
      }
      if (mayChangeAReading(placed)) rereadings.add(placed.id());
      carried.add(event, Past.earlyOf(placed), isInheriting, isStale && event.kind().isPost());
      boolean lackedLink =
          event.isTalk() && placed.previous() == null && placed.roomEvent().link() != null;
      if (lackedLink || event.isStub()) withLateNeeds.add(placed.id());
    }
    if (!page.isEmpty()) readUpTo = store.events().arrivalOf(page.get(page.size() - 1).id());
    if (page.size() == PAGE_EVENTS + extraEvents) return false;
    isInheriting = false;
    isStale = false;
    return true;
  }

  /** The user's own events, and those by which every room is judged or found. */
  private boolean staysAnyway(Event event, History history) {
    int topic = HeldRooms.topicOf(event);
    if (self.equals(event.author()) || topic == HeldRooms.VENUE) return true;
    boolean describesRoom =
        event.kind() == Kind.CREATE
            || event.kind() == Kind.SETTING
            || event.kind() == Kind.SET_JOIN_RULE;
    if (describesRoom && history.isStaff(event.id().author())) return true;
    if (event instanceof Enrolment enrolment && enrolment.badge().role() != Role.ATTENDEE)
      return true;
    return history.hasOverdrafts()
        && (history.isOverdrawn(event.id())
            || event.authEvents().stream().anyMatch(history::isOverdrawn));
  }

  private boolean mayChangeAReading(Placed placed) {
    Kind kind = placed.kind();
    if (kind.amends()) return isHers(placed.target());
    return (kind.governs() || kind == Kind.KEEP) && formerRooms.ids().contains(placed.room());
  }

  /** Whether it is placed, and more than a stranger's talk: it stays, or is of a former room. */
  private boolean isHers(@Nullable EventId id) {
    Placed placed = id == null ? null : store.events().placed(id);
    return placed != null
        && (!carried.contains(placed.id()) || formerRooms.ids().contains(placed.room()));
  }

  /** An event stays only with all that has changed its reading, or it would read as before. */
  private void keepReadings(History history) {
    for (EventId id : rereadings) {
      Placed placed = history.placed(id);
      if (placed == null) continue;
      if (!history.verdict(placed).amends() && !history.erasures().isOrder(placed.event()))
        continue;
      EventId target = placed.kind().amends() ? placed.target() : null;
      if (target != null && carried.contains(target)) carried.addNeeds(target, List.of(id));
      else carried.keep(id);
    }
  }

  /** Whether it warrants a stub, or is yet to erase a text that no eviction may take first. */
  private boolean staysWithItsTarget(Event waiting, History history) {
    if (waiting.kind() != Kind.REDACTION || !history.erasures().isOrder(waiting)) return false;
    Placed target = history.placed(requireNonNull(((RoomEvent) waiting).target()));
    return target != null && (target.event().isStub() || isHers(target.id()));
  }

  /**
   * Call it straight after {@link #readOn} has come to the end. It brings the pledges up to date.
   *
   * @param cargo the hints of the events that no server is known to have
   * @param active the badges of which events have come since the last eviction
   */
  public CarriedEvents.Choice choose(
      History history,
      CarryingSpace space,
      Pledges pledges,
      Collection<Integer> cargo,
      Set<UserId> active) {
    Past past = new Past(store.events(), () -> history);
    for (EventId id : withLateNeeds) {
      Placed placed = history.placed(id);
      if (placed != null) carried.addNeeds(id, past.lateOf(placed));
    }
    keepReadings(history);
    carried.takeInheritedTips(atHome).forEach(pledges::inherit);
    atHome.clear();
    for (EventId id : new ArrayList<>(pledges.ids()))
      if (history.isVoid(id) || !store.events().holds(id)) pledges.remove(id);
    for (OwnEvent own : store.ownUnderway()) carried.keep(own.id());
    store
        .events()
        .forEachWaiting(
            event -> {
              boolean isOwn =
                  event instanceof RoomEvent signed && ownRoomHints.contains(signed.roomHint());
              if (isOwn || staysAnyway(event, history) || store.own(event.id()) != null)
                carried.noteResident(event, event.needs(), null);
              else carried.addWaiting(event, staysWithItsTarget(event, history));
            });
    return carried.choose(space, pledges, new HashSet<>(cargo), active, history::isStaff);
  }
}
