package harbor.node.carry;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.custody.ReceiptRouter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The events of other people's rooms for which this phone has given receipts. Each stays, with all
 * that is held of its past, until a server has signed for it.
 *
 * <p>Pledges are free while the last {@link Survey} found room. After that, what each adds is
 * charged to its author's quota. Changes are part of the store's transaction, once they are {@link
 * #flush flushed}: after a rollback, make a new one.
 */
public final class Pledges {
  /** One note for each first byte of an id, with each pledge's charge. */
  private static final Note<Map<EventId, Integer>> PAGE_NOTE =
      new Note<>("pledges.", Codec.INT.byId());

  private static final int PAGES = 256;
  private static final Note<Long> SIZE_NOTE = new Note<>("pledges.size", Codec.LONG);

  private final Store store;
  private final Past past;
  private final CarryingSpace space;
  private final NavigableMap<EventId, Integer> charges = new TreeMap<>();
  private final Map<UserId, Integer> chargesByBadge = new HashMap<>();
  private final Set<Integer> changedPages = new TreeSet<>();
  private long charged;
  private long surveyedSize;

  /** What costs a new pledge nothing, since it stays anyway. Empty while pledges are free. */
  private Set<EventId> pinned = new HashSet<>();

  public Pledges(Store store, Past past, CarryingSpace space) {
    this.past = past;
    this.store = store;
    this.space = space;
    surveyedSize = SIZE_NOTE.readOr(store, 0L);
    for (int page = 0; page < PAGES; page++)
      PAGE_NOTE.of(page).readOr(store, Map.of()).forEach(this::put);
    changedPages.clear();
  }

  public Set<EventId> ids() {
    return charges.keySet();
  }

  public boolean areFree() {
    return surveyedSize <= space.pledgedFreely();
  }

  /**
   * Returns whether there was room.
   *
   * @param ownRooms those whose events stay anyway
   */
  public boolean add(EventId id, Set<EventId> ownRooms) {
    if (charges.containsKey(id)) return true;
    int charge = areFree() ? 0 : pin(id, ownRooms);
    if (charge < 0) return false;
    put(id, charge + removeCoveredBy(id));
    return true;
  }

  /** It needs those, so they stay for as long as it does. Returns what they had been charged. */
  private int removeCoveredBy(EventId id) {
    Placed placed = store.events().placed(id);
    if (placed == null) return 0;
    int charge = 0;
    for (EventId covered : ReceiptRouter.coveredBy(placed))
      if (covered.author().equals(placed.id().author())) charge += remove(covered);
    return charge;
  }

  /** For an event that may have had a receipt of which there is no record. It is never refused. */
  public void inherit(EventId id) {
    if (!charges.containsKey(id)) put(id, removeCoveredBy(id));
  }

  /** Returns what it had been charged. */
  int remove(EventId id) {
    Integer charge = charges.remove(id);
    if (charge == null) return 0;
    count(id, -charge);
    return charge;
  }

  void surveyed(long size, List<EventId> ids) {
    if (size != surveyedSize) SIZE_NOTE.write(store, size);
    surveyedSize = size;
    pinned = areFree() ? new HashSet<>() : new HashSet<>(ids);
  }

  public void flush() {
    for (int page : changedPages) {
      EventId first = new EventId((long) page << 56, 0, 0);
      EventId last = new EventId(first.high() | -1L >>> 8, -1, -1);
      Map<EventId, Integer> ofPage = charges.subMap(first, true, last, true);
      PAGE_NOTE.of(page).write(store, ofPage.isEmpty() ? null : ofPage);
    }
    changedPages.clear();
  }

  /** Returns the size that the event's past adds to what is pinned, or -1 if that is too much. */
  private int pin(EventId tip, Set<EventId> ownRooms) {
    if (surveyedSize > space.pledgedMax()) return -1;
    long room =
        Math.min(
            space.quota() - chargesByBadge.getOrDefault(tip.author(), 0),
            space.reserve() - charged);
    Set<EventId> added = new HashSet<>();
    Set<UserId> authors = new HashSet<>();
    int size = 0;
    for (Deque<EventId> open = new ArrayDeque<>(List.of(tip)); !open.isEmpty(); ) {
      EventId id = open.remove();
      if (pinned.contains(id) || !added.add(id)) continue;
      Placed placed = store.events().placed(id);
      Event event = placed != null ? placed.event() : store.events().held(id);
      if (event == null || (placed != null && ownRooms.contains(placed.room()))) continue;
      size += CarryingSpace.sizeOf(event);
      if (size > room) return -1;
      open.addAll(past.of(id));
      if (authors.add(id.author()))
        store.events().enrolmentsOf(id.author()).forEach(each -> open.add(each.id()));
    }
    pinned.addAll(added);
    return size;
  }

  private void put(EventId id, int charge) {
    charges.put(id, charge);
    count(id, charge);
  }

  private void count(EventId id, int charge) {
    changedPages.add(id.hint() >>> 24);
    if (charge == 0) return;
    charged += charge;
    if (chargesByBadge.merge(id.author(), charge, Integer::sum) == 0)
      chargesByBadge.remove(id.author());
  }
}
