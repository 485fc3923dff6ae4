package harbor.node.carry;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.delivery.ReceiptEvents;
import harbor.node.partial.Backfill;
import harbor.node.partial.Followers;
import harbor.node.time.Clock;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.custody.Receipted;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a phone holds for other people. What it has {@link Pledges pledged} stays until a
 * server has signed for it, and the rest is a cache. Servers keep everything, and have no such
 * duty.
 */
public final class Carrying implements BackgroundWriter {
  private static final long PAGE_GAP_MILLIS = 20;

  /** While pledges are rationed, it looks so often whether receipts have made room. */
  private static final long RECOUNT_MILLIS = 60_000;

  private final StoredHistory storage;
  private final Followers followers;
  private final Backfill backfill;
  private final UserId self;
  private final Sync sync;
  private final Clock clock;
  private final Set<UserId> active = new HashSet<>();
  private CarryingSpace space = CarryingSpace.USUAL;
  private Pledges pledges;
  private LogTail tail;
  private FormerRooms formerRooms;
  private EvictionNote note;
  private @Nullable Survey survey;

  /** Whether the present group has a choice of the survey's. */
  private boolean hasChosen;

  private int placedSincePage;
  private long pageDueAt = Timers.LONG_AGO;
  private long recountAt = Timers.NEVER;

  public Carrying(
      StoredHistory storage,
      Followers followers,
      Backfill backfill,
      UserId self,
      Sync sync,
      Clock clock) {
    this.storage = storage;
    this.followers = followers;
    this.backfill = backfill;
    this.self = self;
    this.sync = sync;
    this.clock = clock;
    load();
    sync.custodian().giveReceiptsOnlyFor(this::pledgeAtOnce);
  }

  /** Returns false if the pledge needs a commit first. */
  private boolean pledgeAtOnce(EventId id) {
    if (pledges.ids().contains(id)) return true;
    Placed placed = storage.history().placed(id);
    if (placed == null) return false;
    // Its device's talk keeps an enrolment, so this pledge is not worth waiting for a commit.
    if (placed.kind() == Kind.ENROLMENT) return pledges.add(id, Set.of());
    if (!needsPledge(placed, ownRooms())) return true;
    return pledges.areFree()
        && (tail.includes(id) || note.isInherited(id))
        && pledges.add(id, Set.of());
  }

  private static boolean needsPledge(Placed placed, Set<EventId> ownRooms) {
    return placed.event() instanceof RoomEvent && !ownRooms.contains(placed.room());
  }

  private void load() {
    survey = null;
    pledges = new Pledges(storage.store, new Past(storage.store.events(), storage::history), space);
    formerRooms = new FormerRooms(storage.store);
    tail = new LogTail(storage.store, clock);
    note = new EvictionNote(storage.store, clock.wallMillis());
    Set<EventId> recorded = new HashSet<>(pledges.ids());
    List<Placed> newest = tail.read();
    if (pledges.areFree() && !newest.isEmpty()) {
      Set<EventId> rooms = ownRooms();
      for (Placed each : newest) if (needsPledge(each, rooms)) pledges.inherit(each.id());
    }
    for (EventId id : pledges.ids()) sync.custodian().resumeCarrying(id, recorded.contains(id));
    if (!pledges.areFree()) recountAt = clock.steadyMillis();
    if (note.evictedCount() == 0) return;
    sync.noteEviction(note.evictedCount(), space.isHalfFilledBy(sync.cargo().size()));
  }

  @Override
  public void reload() {
    // An eviction is a large write, and may be what failed.
    if (survey != null || hasChosen) pageDueAt = clock.steadyMillis() + RECOUNT_MILLIS;
    load();
  }

  public void limitTo(CarryingSpace other) {
    space = other;
    load();
  }

  public void take(Receipted serversReceipt) {
    if (!pledges.ids().contains(serversReceipt.id())) return;
    pledges.remove(serversReceipt.id());
    if (!pledges.areFree()) recountAt = Math.min(recountAt, clock.steadyMillis() + RECOUNT_MILLIS);
  }

  /** Call it first in a group, since an eviction replaces the history. */
  public void evictIfDue() {
    long now = clock.steadyMillis();
    hasChosen = false;
    if (now < pageDueAt || (survey == null && now < surveyDueAt())) return;
    Set<EventId> rooms = roomsInUse();
    if (survey == null || !survey.isFor(rooms))
      survey =
          new Survey(
              storage.store,
              self,
              rooms,
              formerRooms,
              note.inheritedUpTo(),
              note.beginSurvey(clock.wallMillis(), sync.hasMissedOtherRooms()),
              event -> ReceiptEvents.namedBy(event, storage.history()));
    pageDueAt = now + PAGE_GAP_MILLIS;
    boolean isRead = survey.readOn(storage.history(), placedSincePage);
    placedSincePage = 0;
    if (!isRead) return;
    CarriedEvents.Choice choice =
        survey.choose(storage.history(), space, pledges, sync.cargo(), active);
    hasChosen = true;
    evict(choice.evicted());
    tail.empty();
    if (!choice.isLast()) return;
    pledges.ids().forEach(sync::awaitServersReceipt);
    note.endSurvey(Math.min(space.bytes(), choice.pledgedSize() + choice.cachedSize()));
    survey = null;
    recountAt = Timers.NEVER;
    active.clear();
  }

  private void evict(List<EventId> ids) {
    if (ids.isEmpty()) return;
    storage.evict(ids);
    note.noteEviction(ids.size());
  }

  /** Only a membership is for good, so a receipt in any of the others takes a pledge. */
  private Set<EventId> roomsInUse() {
    Set<EventId> rooms = ownRooms();
    for (Placed placed : storage.store.events().about(self)) rooms.add(placed.room());
    rooms.removeIf(this::isFormer);
    rooms.addAll(storage.history().windows().keySet());
    rooms.addAll(storage.history().doubtsOfLinks().keySet());
    rooms.addAll(backfill.roomsShown());
    rooms.addAll(followers.followedBy(self));
    rooms.remove(EventId.VENUE);
    return rooms;
  }

  private Set<EventId> ownRooms() {
    Set<EventId> rooms = new HashSet<>(storage.history().roomsConcerning(self));
    rooms.remove(EventId.VENUE);
    rooms.removeAll(formerRooms.ids());
    return rooms;
  }

  /** The note may not have caught up with a return. */
  private boolean isFormer(EventId room) {
    return formerRooms.ids().contains(room) && followers.departed.get().contains(room);
  }

  @Override
  public void write(boolean maySign) {
    Group group = storage.group();
    List<EventId> claimed = sync.custodian().takeUnpledged();
    if (group.changesWhatIsVoid()) survey = null;
    if (survey != null) placedSincePage += group.placed.size();
    // Nothing else is worth a commit of its own.
    if (claimed.isEmpty() && group.stored.isEmpty() && group.placed.isEmpty() && !hasChosen) return;
    if (formerRooms.setTo(followers.departed.get())) survey = null;
    Set<EventId> rooms = ownRooms();
    for (EventId id : claimed) pledge(id, rooms);
    count(group.stored, rooms);
    tail.add(group.placed, space);
    pledges.flush();
    note.flush(space);
  }

  /** Once the group is durable. */
  public void note(Group group) {
    if (survey != null) survey.noteErased(group.erased);
  }

  private void pledge(EventId id, Set<EventId> ownRooms) {
    if (storage.store.events().holds(id) && pledges.add(id, ownRooms))
      storage.group().answers.add(() -> sync.custodian().placed(id));
  }

  private void count(List<Arrival> stored, Set<EventId> ownRooms) {
    Set<Integer> hints = new HashSet<>();
    for (EventId room : ownRooms) hints.add(room.hint());
    for (Arrival arrival : stored) {
      Event event = arrival.event();
      boolean isOwn = event instanceof RoomEvent signed && hints.contains(signed.roomHint());
      note.add(isOwn ? 0 : CarryingSpace.sizeOf(event));
      if (isOwn) continue;
      active.add(event.id().author());
      // A backup or a damaged store has brought it, without its pledge.
      if (arrival.from() == null && event.kind().isTalk()) pledges.inherit(event.id());
    }
  }

  private long surveyDueAt() {
    if (note.isOver(space)) return clock.steadyMillis();
    if (!sync.hasMissedOtherRooms()) return recountAt;
    return Math.min(recountAt, clock.steadyMillis() + note.millisUntilTurn(clock.wallMillis()));
  }

  @Override
  public long dueAt() {
    return sync.custodian().hasUnpledged()
        ? clock.steadyMillis()
        : Math.max(pageDueAt, survey != null ? pageDueAt : surveyDueAt());
  }
}
