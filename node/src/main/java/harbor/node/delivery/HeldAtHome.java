package harbor.node.delivery;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.replication.GatewayLogs;
import harbor.node.store.Codec;
import harbor.node.store.Delivery;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.Sync;
import harbor.sync.custody.Receipted;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Which of a store's events a home server holds with all their needs, whoever wrote them. A gateway
 * tells its browsers that, and an organiser's desk leaves such events out of a revocation's file.
 * Attendees' phones do not keep track.
 *
 * <p>It goes through the events in the order of their arrival. Each came from a home server, gets
 * its receipt, or is covered by its mark in a gateway's log, so one arrival number is all that has
 * to be stored.
 */
public final class HeldAtHome implements BackgroundWriter {
  private static final Note<Long> NOTE = new Note<>("home.holds", Codec.LONG);
  private static final int PAGE_EVENTS = 1_024;
  private static final int PENDING_MAX = 32_768;
  private static final long PAGE_GAP_MILLIS = 100;
  private static final long NOTE_GAP_MILLIS = 10_000;

  private final StoredHistory storage;
  private final Sync sync;
  private final GatewayLogs logs;
  private final Clock clock;
  private final boolean keepsTrack;
  private final ReceiptEvents oldReceipts;
  private final Map<EventId, Boolean> cameFromHome = new BoundedMap<>(PENDING_MAX);

  /** The events that await a receipt, each with an arrival number before its own. */
  private final Map<EventId, Long> pending = new LinkedHashMap<>();

  private long readUpTo;
  private long acknowledged = ArrivalOrder.START;
  private long noted;
  private long notedAt = Timers.LONG_AGO;

  public HeldAtHome(StoredHistory storage, Role role, Sync sync, GatewayLogs logs, Clock clock) {
    this.logs = logs;
    this.storage = storage;
    this.sync = sync;
    this.clock = clock;
    keepsTrack = role != Role.ATTENDEE;
    oldReceipts = new ReceiptEvents(storage.store.events(), storage::history);
    noted = notedIn(storage.store);
    readUpTo = noted;
  }

  /** For a store whose node need not be running. */
  public static Predicate<Event> in(Store store, History history) {
    long upTo = notedIn(store);
    ReceiptEvents old = new ReceiptEvents(store.events(), () -> history);
    return event -> hasArrivedBy(upTo, event, store) || old.names(event.id());
  }

  /** Whether the store says that a home server holds the event, be it an own one or another's. */
  public static boolean isRecorded(Event event, StoredHistory storage) {
    OwnEvent own = storage.own(event.id());
    return (own != null && own.delivery() == Delivery.REACHED_HOME)
        || hasArrivedBy(notedIn(storage.store), event, storage.store);
  }

  /** For a store that was prepared together with the home server's. */
  public static void noteAllOf(Store store) {
    NOTE.write(store, store.events().latestArrival());
  }

  /** The arrival number up to which a home server is noted to hold everything. */
  public long noted() {
    return notedIn(storage.store);
  }

  private static long notedIn(Store store) {
    long number = NOTE.readOr(store, ArrivalOrder.START);
    return store.events().hasArrival(number) ? number : ArrivalOrder.START;
  }

  private static boolean hasArrivedBy(long number, Event event, Store store) {
    long arrival = store.events().arrivalOf(event.id());
    return event instanceof RoomEvent && arrival != ArrivalOrder.START && arrival <= number;
  }

  /**
   * @param looksAhead see {@link ReceiptEvents#covers}
   */
  public boolean includes(Placed placed, boolean looksAhead) {
    if (!pending.containsKey(placed.id()) && hasArrivedBy(readUpTo, placed.event(), storage.store))
      return true;
    return looksAhead ? oldReceipts.covers(placed) : oldReceipts.names(placed.id());
  }

  /** As {@link #includes}, by what a restart would not take back. */
  public boolean includesForGood(Placed placed) {
    return hasArrivedBy(noted, placed.event(), storage.store) || oldReceipts.covers(placed);
  }

  public void take(Receipted receipt) {
    if (receipt.byHome()) pending.remove(receipt.id());
  }

  /** Once the group is durable. */
  public void note(Group group) {
    for (Event each : group.evicted) pending.remove(each.id());
    for (Arrival each : group.stored) oldReceipts.note(each.event());
    if (storage.isHome) readUpTo = storage.store.events().latestArrival();
    if (storage.isHome || !keepsTrack) return;
    for (Arrival each : group.stored)
      if (each.cameBy(Link.Medium.INTERNET)) cameFromHome.put(each.event().id(), true);
    takeMark();
    if (mayRead()) read(PAGE_EVENTS + group.placed.size());
  }

  /** Receipts would cost the line some bytes for each event and each gateway. */
  private void takeMark() {
    if (acknowledged == logs.acknowledgedByHome()) return;
    acknowledged = logs.acknowledgedByHome();
    for (Iterator<Map.Entry<EventId, Long>> all = pending.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<EventId, Long> each = all.next();
      if (each.getValue() >= acknowledged) return;
      Placed placed = storage.store.events().placed(each.getKey());
      if (placed == null || !isUnderTheMark(placed)) continue;
      all.remove();
      sync.noteHeldAtHome(placed.id());
    }
  }

  private boolean isUnderTheMark(Placed placed) {
    return hasArrivedBy(acknowledged, placed.event(), storage.store);
  }

  private boolean mayRead() {
    return keepsTrack
        && readUpTo != storage.store.events().latestArrival()
        && pending.size() < PENDING_MAX
        && sync.hasStream();
  }

  private void read(int limit) {
    List<Placed> page = storage.store.events().placedAfter(readUpTo, limit);
    for (Placed placed : page) {
      // The home server may have passed it on while it still lacked a need.
      boolean isThere =
          cameFromHome.remove(placed.id()) != null
              && !pending.containsKey(placed.previous())
              && placed.event().needs().stream().noneMatch(pending::containsKey)
              && !LinkGaps.cameWithoutLink(placed);
      if (isThere || !(placed.event() instanceof RoomEvent)) continue;
      if (isUnderTheMark(placed)) continue;
      pending.put(placed.id(), readUpTo);
      if (storage.isHost) sync.awaitHomeLog(placed.id());
      else sync.awaitHomeReceipt(placed.id(), page.size() == limit);
    }
    readUpTo =
        page.size() < limit
            ? storage.store.events().latestArrival()
            : storage.store.events().arrivalOf(page.get(limit - 1).id());
  }

  private long confirmedUpTo() {
    for (Iterator<Map.Entry<EventId, Long>> all = pending.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<EventId, Long> first = all.next();
      if (!storage.history().isVoid(first.getKey())) return first.getValue();
      all.remove();
    }
    return readUpTo;
  }

  @Override
  public void write(boolean maySign) {
    if (noteDueAt() > clock.steadyMillis()) return;
    long upTo = confirmedUpTo();
    notedAt = clock.steadyMillis();
    NOTE.write(storage.store, upTo);
    storage.group().answers.add(() -> noted = upTo);
  }

  private long noteDueAt() {
    return confirmedUpTo() == noted ? Timers.NEVER : notedAt + NOTE_GAP_MILLIS;
  }

  @Override
  public long dueAt() {
    long now = clock.steadyMillis();
    return Math.max(now, Math.min(noteDueAt(), mayRead() ? now + PAGE_GAP_MILLIS : Timers.NEVER));
  }

  @Override
  public void reload() {}
}
