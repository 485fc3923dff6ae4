package harbor.node.delivery;

import static java.util.stream.Collectors.toList;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.time.OrderMarks;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.sync.custody.Receipted;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Moves this node's own events forward, as receipts come. */
public final class Deliveries {
  private final StoredHistory storage;
  private final boolean atHome;

  /** By the prefix that {@link ReceiptEvents} use. */
  private final Map<Long, EventId> underway = new HashMap<>();

  private final Set<EventId> onlyHere = new HashSet<>();

  /** At the home server: own events that another node holds, and that still wait here. */
  private final Set<EventId> receiptedEarly = new HashSet<>();

  /** Own events that a home server holds, until the store says so. It may be full meanwhile. */
  private final Set<EventId> reachedHome = new LinkedHashSet<>();

  private final LeftMarks leftMarks;
  private Supplier<List<Placed>> withFileOnlyHere = List::of;

  /**
   * @param atHome this is the home server, whose own events lack only a second holder
   */
  public Deliveries(StoredHistory storage, boolean atHome, OrderMarks marks) {
    this.storage = storage;
    this.atHome = atHome;
    leftMarks = new LeftMarks(marks);
  }

  /** The own events that had not reached the home server when the last run ended. */
  public List<OwnEvent> load() {
    List<OwnEvent> stored = storage.store.ownUnderway();
    storage.leftWhileFull.addAll(leftMarks.read(unsentAmong(stored)));
    return stored.stream().map(storage::withLatestDelivery).collect(toList());
  }

  private static List<EventId> unsentAmong(List<OwnEvent> events) {
    return events.stream()
        .filter(own -> own.delivery() == Delivery.ONLY_ON_THIS_DEVICE)
        .map(OwnEvent::id)
        .collect(toList());
  }

  /** Once it is durable. */
  public void note(OwnEvent own) {
    if (own.delivery() == Delivery.REACHED_HOME) underway.remove(own.id().high());
    else underway.put(own.id().high(), own.id());
    if (own.delivery() == Delivery.ONLY_ON_THIS_DEVICE) onlyHere.add(own.id());
    else onlyHere.remove(own.id());
    leftMarks.reserve(onlyHere.size());
    if (own.delivery() != Delivery.REACHED_HOME) return;
    receiptedEarly.remove(own.id());
    reachedHome.remove(own.id());
  }

  /** The home server's own events are at home, though they may lack a second holder. */
  public UndeliveredCounts underway() {
    Set<EventId> withFiles = new HashSet<>();
    for (Placed message : withFileOnlyHere.get())
      if (!onlyHere.contains(message.id())) withFiles.add(message.id());
    int filesOnly = (int) withFiles.stream().filter(id -> !isUnderway(id)).count();
    return new UndeliveredCounts(
        onlyHere.size() + withFiles.size(), atHome ? 0 : underway.size() + filesOnly);
  }

  /** Such messages count as unsent, however far they have come themselves. */
  public void countFilesBy(Supplier<List<Placed>> withFileOnlyHere) {
    this.withFileOnlyHere = withFileOnlyHere;
  }

  private Set<EventId> onlyHereWithFiles() {
    Set<EventId> all = new HashSet<>(onlyHere);
    for (Placed message : withFileOnlyHere.get()) all.add(message.id());
    return all;
  }

  public boolean isUnderway(EventId id) {
    return id.equals(underway.get(id.high()));
  }

  public List<Placed> messagesOnlyHere() {
    List<Placed> messages = new ArrayList<>();
    for (EventId id : onlyHereWithFiles()) {
      Placed placed = storage.history().placed(id);
      if (placed != null && placed.kind() == Kind.MESSAGE) messages.add(placed);
    }
    return messages;
  }

  /** Call it before any write can fail, since a home server's receipt is given only once. */
  public void remember(List<Receipted> receipts) {
    for (Receipted receipt : receipts)
      if (receipt.byHome() && !atHome && isUnderway(receipt.id())) reachedHome.add(receipt.id());
  }

  /** Passes over the receipts for other people's events. */
  public void take(List<Receipted> receipts, boolean canStore) {
    List<Receipted> own = new ArrayList<>(receipts);
    own.removeIf(receipt -> !isUnderway(receipt.id()));
    if (!canStore) {
      takeWhileFull(own);
      return;
    }
    for (EventId id : reachedHome) raise(id, Delivery.REACHED_HOME);
    own.forEach(this::take);
  }

  private void take(Receipted receipt) {
    EventId id = receipt.id();
    if (atHome && storage.history().placed(id) == null) {
      // A browser brought it without its needs. It is not at home until those are.
      if (onlyHere.contains(id)) receiptedEarly.add(id);
      return;
    }
    raise(id, storage.deliveryOnceLeft);
  }

  /** It shows only that events have left. */
  private void takeWhileFull(List<Receipted> receipts) {
    if (receipts.isEmpty()) return;
    Set<EventId> left = new LinkedHashSet<>(storage.leftWhileFull);
    List<OwnEvent> raised = new ArrayList<>();
    for (Receipted receipt : receipts) {
      if (atHome && storage.history().placed(receipt.id()) == null) continue;
      for (OwnEvent own : raisedBy(receipt.id(), storage.deliveryOnceLeft))
        if (left.add(own.id())) raised.add(own);
    }
    if (raised.isEmpty() || !leftMarks.write(unsentAmong(storage.store.ownUnderway()), left))
      return;
    storage.group().deliveries.addAll(raised);
    storage.group().answers.add(() -> storage.leftWhileFull.addAll(left));
  }

  /** Call it first in a group, once there is room. */
  public void storeWhatLeftWhileFull() {
    if (storage.leftWhileFull.isEmpty()) return;
    for (EventId id : storage.leftWhileFull) {
      OwnEvent own = storage.own(id);
      if (own != null) storage.store.putOwn(own);
    }
    storage.group().answers.add(storage.leftWhileFull::clear);
  }

  /** Call it once all of a group's events have been added. */
  public void takeEarlyReceipts() {
    if (receiptedEarly.isEmpty()) return;
    for (Placed placed : storage.group().placed)
      if (receiptedEarly.contains(placed.id())) raise(placed.id(), Delivery.REACHED_HOME);
  }

  public void takeIfHomeReceipt(Event event) {
    // The home server's own events lack a second holder, which its own receipt does not prove.
    if (atHome || underway.isEmpty()) return;
    for (long prefix : ReceiptEvents.namedBy(event, storage.history())) {
      EventId id = underway.get(prefix);
      if (id != null) raise(id, Delivery.REACHED_HOME);
    }
  }

  private void raise(EventId latest, Delivery delivery) {
    Collection<OwnEvent> raised = raisedBy(latest, delivery);
    for (OwnEvent own : raised) storage.store.putOwn(own);
    storage.group().deliveries.addAll(raised);
  }

  /**
   * A receipt covers all that the event needs: the earlier events of its chain, and for talk the
   * join that it rests on.
   */
  private Collection<OwnEvent> raisedBy(EventId latest, Delivery delivery) {
    ArrayDeque<OwnEvent> raised = new ArrayDeque<>();
    Set<EventId> seen = new HashSet<>();
    for (Deque<EventId> open = new ArrayDeque<>(List.of(latest)); !open.isEmpty(); ) {
      EventId id = open.remove();
      OwnEvent own = storage.own(id);
      if (own != null && own.delivery().compareTo(delivery) >= 0) continue;
      // After a restore, some of the chain has come back from others, and has no record here.
      if (own != null) raised.addFirst(new OwnEvent(id, own.transaction(), delivery));
      Placed placed = storage.history().placed(id);
      if (placed == null) continue;
      EventId previous = placed.previous();
      EventId basis = placed.event().isTalk() ? placed.membership() : null;
      if (previous != null && seen.add(previous)) open.addFirst(previous);
      if (basis != null && seen.add(basis)) open.addLast(basis);
    }
    return raised;
  }
}
