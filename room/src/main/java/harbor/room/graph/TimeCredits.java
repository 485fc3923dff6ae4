package harbor.room.graph;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A short proof of a late time: section 4 of the protocol.
 *
 * <p>An author can also pass a late event by naming it, but then needs all that is behind it, which
 * may be a flood. A <em>time credit</em> is a small event that needs nothing, and states an amount.
 * Whoever names some may go beyond the free time by their sum, which counts one for each badge. So
 * whatever hostile badges add up, an honest one names the same and adds its own.
 */
final class TimeCredits {
  /** How many count for one event. The rest of its {@code after} is for levels. */
  static final int NAMED_MAX = 12;

  private static final int OPAQUE_CODE = 20;

  /** All have this time, so that they are found together, and come before any other event. */
  private static final long TIME = 1;

  private static final int PAGE_EVENTS = 256;

  private static final Comparator<Placed> LARGEST_FIRST =
      Comparator.comparingLong(TimeCredits::amountOf).reversed().thenComparing(Placed::id);

  private final EventStore store;
  private final Predicate<EventId> isOverdrawn;

  /** Each badge's largest. They are read when first needed, which in peace is never. */
  private @Nullable Map<UserId, Placed> largest;

  TimeCredits(EventStore store, Predicate<EventId> isOverdrawn) {
    this.store = store;
    this.isOverdrawn = isOverdrawn;
  }

  static Draft draft(long amount, long clock) {
    Body body =
        new Body.Opaque(
            OPAQUE_CODE, ByteBuffer.wrap(ByteBuffer.allocate(Long.BYTES).putLong(amount).array()));
    return new Draft(
        EventId.VENUE, 0, null, clock, TIME - clock, null, Citations.INHERITED, List.of(), body);
  }

  /** 0 for an event that is no credit. */
  static long amountOf(Placed placed) {
    if (placed.kind() != Kind.OPAQUE || placed.time() != TIME) return 0;
    RoomEvent event = placed.roomEvent();
    Body.Opaque body = (Body.Opaque) event.body();
    if (body.code() != OPAQUE_CODE
        || body.content().remaining() != Long.BYTES
        || !event.needs().isEmpty()) return 0;
    long amount = body.content().getLong();
    return 0 < amount && amount <= OrderKey.CREDIT_MAX ? amount : 0;
  }

  /** What the credits among an event's needs add up to. */
  long sumOf(List<Placed> needs) {
    Map<UserId, Placed> byBadge = new HashMap<>();
    for (Placed need : needs) keepIfLargest(need, byBadge);
    long sum = 0;
    for (Placed credit : thatCount(byBadge.values(), Graph.Reader.INFORMED))
      sum += amountOf(credit);
    return sum;
  }

  /** The placed ones that have the greatest sum for a reader, the largest first. */
  List<Placed> best(Graph.Reader reader) {
    if (largest == null) largest = read();
    return thatCount(largest.values(), reader);
  }

  void placed(Placed placed) {
    if (largest != null) keepIfLargest(placed, largest);
  }

  /** An overdraft makes as much time free as the badge's credit can have given. */
  private List<Placed> thatCount(Collection<Placed> oneForEachBadge, Graph.Reader reader) {
    List<Placed> credits = new ArrayList<>(oneForEachBadge);
    if (reader == Graph.Reader.INFORMED) credits.removeIf(credit -> isOverdrawn.test(credit.id()));
    credits.sort(LARGEST_FIRST);
    return credits.subList(0, Math.min(credits.size(), NAMED_MAX));
  }

  private Map<UserId, Placed> read() {
    Map<UserId, Placed> byBadge = new HashMap<>();
    for (OrderKey at = new OrderKey(TIME, EventId.VENUE); at.time() == TIME; ) {
      List<Placed> page = store.pageAfter(EventId.VENUE, at, PAGE_EVENTS);
      for (Placed each : page) keepIfLargest(each, byBadge);
      if (page.size() < PAGE_EVENTS) break;
      at = page.get(PAGE_EVENTS - 1).key();
    }
    return byBadge;
  }

  private static void keepIfLargest(Placed event, Map<UserId, Placed> byBadge) {
    if (amountOf(event) == 0) return;
    byBadge.merge(
        event.id().author(),
        event,
        (one, other) -> LARGEST_FIRST.compare(one, other) <= 0 ? one : other);
  }
}
