package harbor.node.delivery;

import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads the {@code HOME_RECEIPT} events that earlier releases wrote. The home server holds each
 * event that they name, with all its needs. They are read at the first question.
 */
public final class ReceiptEvents {
  private static final int PAGE_EVENTS = 256;

  /** Of the venue's room, at the first question. What older receipts name counts as not at home. */
  private static final int PAGES_MAX = 64;

  /** A receipt names only the last of a chain's new events. It is looked for among so many. */
  private static final int SUCCESSORS_MAX = 32;

  private final EventStore store;
  private final Supplier<History> history;
  private final Set<Long> prefixes = new HashSet<>();
  private boolean isLoaded;

  ReceiptEvents(EventStore store, Supplier<History> history) {
    this.store = store;
    this.history = history;
  }

  /** The first eight bytes of each id that the event names, if it is a home server's receipt. */
  public static List<Long> namedBy(Event event, History history) {
    return event instanceof RoomEvent signed
            && signed.body() instanceof Body.HomeReceipt receipt
            && !history.isRevoked(signed.device())
            && history.enrolments(signed.device()).stream()
                .anyMatch(each -> each.badge().role() == Role.HOME)
        ? receipt.prefixes()
        : List.of();
  }

  void note(Event event) {
    if (isLoaded) prefixes.addAll(namedBy(event, history.get()));
  }

  boolean names(EventId id) {
    if (!isLoaded) load();
    return prefixes.contains(id.high());
  }

  /** Whether a receipt names the event, or one that soon follows it in its chain. */
  boolean covers(Placed placed) {
    EventId last = placed.id();
    if (names(last)) return true;
    if (prefixes.isEmpty()) return false;
    for (Placed later :
        store.pageOfSender(placed.room(), last.author(), placed.key(), SUCCESSORS_MAX)) {
      if (!last.equals(later.previous())) continue;
      last = later.id();
      if (names(last)) return true;
    }
    return false;
  }

  private void load() {
    isLoaded = true;
    OrderKey before = null;
    for (int pages = 0; pages < PAGES_MAX; pages++) {
      List<Placed> page = store.pageBefore(EventId.VENUE, before, PAGE_EVENTS);
      for (Placed each : page) note(each.event());
      if (page.size() < PAGE_EVENTS) return;
      before = page.get(PAGE_EVENTS - 1).key();
    }
  }
}
