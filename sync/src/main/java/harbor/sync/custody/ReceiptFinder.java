package harbor.sync.custody;

import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds the home server's receipts that an author has missed. They spread as talk does, and a phone
 * does not fetch the old ones. So it asks upwards which receipt names its event. Whoever cannot say
 * asks in turn, and so can when the question comes again.
 */
public final class ReceiptFinder {
  private static final long ROUND_MILLIS = 15_000;

  /** A receipt is due within 45 s, and then has its way to go. */
  private static final long PATIENCE_MILLIS = 60_000;

  private static final long GAP_MAX_MILLIS = 120_000;
  private static final int SERVER_INDEX_MAX = 200_000;
  private static final int PHONE_INDEX_MAX = 512;

  private final Local local;
  private final BooleanSupplier isPartial;
  private final Supplier<List<Porter.Way>> ways;
  private final Timers.Alarm round;

  /** From the hint of an event to that of its receipt. */
  private final Map<Integer, Integer> index;

  private final Map<Integer, Long> awaitedSince = new LinkedHashMap<>();
  private final Set<Integer> forOthers = new LinkedHashSet<>();

  /** Hubs ask each other, and a question must not go round for ever. */
  private final Map<Integer, Long> passedOnAt = new Latest<>(PHONE_INDEX_MAX);

  private long changedAt;
  private long askedAt = Timers.LONG_AGO;

  public ReceiptFinder(Local local, BooleanSupplier isPartial, Supplier<List<Porter.Way>> ways) {
    this.local = local;
    this.isPartial = isPartial;
    this.ways = ways;
    this.round = local.timers.alarm(this::ask);
    this.index = new Latest<>(local.isServer ? SERVER_INDEX_MAX : PHONE_INDEX_MAX);
  }

  /** For every own event, whenever its delivery changes. */
  public void setAwaited(int hint, boolean isAwaited) {
    if (!isAwaited) awaitedSince.remove(hint);
    else if (!local.isServer) awaitedSince.putIfAbsent(hint, local.timers.now());
    changedAt = local.timers.now();
    if (!awaitedSince.isEmpty()) round.within(ROUND_MILLIS);
  }

  /** A receipt also relieves whoever carries its events. */
  public void stored(Event event) {
    if (!(event instanceof RoomEvent signed)
        || !(signed.body() instanceof Body.HomeReceipt receipt)
        || !isHome(signed)) return;
    List<Integer> named = new ArrayList<>();
    for (long prefix : receipt.prefixes()) named.add((int) (prefix >>> 32));
    for (int hint : named) index.put(hint, event.id().hint());
    if (!local.isServer) local.held.deliver(named);
  }

  public void heard(Item.Awaited question, Neighbour from) {
    Set<Integer> receipts = new LinkedHashSet<>();
    for (int hint : question.hints()) {
      Integer receipt = index.get(hint);
      if (receipt != null) receipts.add(receipt);
      else passOn(hint);
    }
    if (!receipts.isEmpty())
      from.lane.send(Priority.RECONCILIATION, new Item.Have(Item.Tone.LIVE, List.copyOf(receipts)));
  }

  private boolean isHome(RoomEvent event) {
    return local.holdings.trustedEnrolments(event.device()).stream()
        .anyMatch(each -> each.badge().role() == Role.HOME);
  }

  private void passOn(int hint) {
    long lastAt = passedOnAt.getOrDefault(hint, Timers.LONG_AGO);
    if (local.isServer
        || forOthers.size() == Item.Offer.HINTS_MAX / 2
        || local.timers.since(lastAt) < GAP_MAX_MILLIS) return;
    passedOnAt.put(hint, local.timers.now());
    forOthers.add(hint);
    round.within(ROUND_MILLIS);
  }

  private void ask() {
    if (!awaitedSince.isEmpty()) round.after(ROUND_MILLIS);
    List<Integer> hints = new ArrayList<>(forOthers);
    forOthers.clear();
    List<Integer> own = overdue();
    // The latest, since a receipt names only the last event of a chain.
    int count = Math.min(own.size(), Item.Offer.HINTS_MAX - hints.size());
    hints.addAll(own.subList(own.size() - count, own.size()));
    if (count > 0) askedAt = local.timers.now();
    if (hints.isEmpty()) return;
    for (Porter.Way way : ways.get())
      if (way.leadsUp())
        way.lane().send(Priority.RECONCILIATION, new Item.Awaited(way.address(), hints));
  }

  private List<Integer> overdue() {
    List<Integer> hints = new ArrayList<>();
    long gap = Math.min(GAP_MAX_MILLIS, Math.max(PATIENCE_MILLIS, askedAt - changedAt) / 2);
    if (!isPartial.getAsBoolean() || local.timers.since(askedAt) < gap) return hints;
    awaitedSince.forEach(
        (hint, since) -> {
          if (local.timers.since(since) > PATIENCE_MILLIS) hints.add(hint);
        });
    return hints;
  }
}
