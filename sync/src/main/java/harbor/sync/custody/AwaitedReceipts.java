package harbor.sync.custody;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.frame.Item;
import harbor.sync.frame.SignedIds;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The events for which this node wants a server's receipt. Most receipts come unasked. It asks for
 * the others ever more rarely, and never where there has been no sign of a server.
 */
public final class AwaitedReceipts {
  private static final long ROUND_MILLIS = 15_000;
  private static final long PASS_ON_MILLIS = 1_000;

  /** A receipt is signed within 32 s, and then has its way to go. */
  private static final long PATIENCE_MILLIS = 45_000;

  /** Nobody is watching for a carrier's receipts, so it asks for many at once. */
  private static final long CARRIERS_PATIENCE_MILLIS = 300_000;

  /** A meeting of a few may be short, and its broadcasts are lost like any others. */
  private static final int MEETING_MAX = 3;

  private static final int QUICK_TRIES = 4;
  private static final long QUICK_GAP_MILLIS = 5_000;
  private static final long GAP_MAX_MILLIS = 300_000;
  private static final int QUESTIONS_ON_AIR_MAX = 2;
  private static final int QUESTIONS_ON_STREAMS_MAX = 100;

  private static final class Wait {
    final int hint;
    final long since;
    boolean needsHome;
    long dueAt;
    int quickTries = QUICK_TRIES;
    long gapMillis = PATIENCE_MILLIS / 2;

    Wait(int hint, long since, long dueAt) {
      this.hint = hint;
      this.since = since;
      this.dueAt = dueAt;
    }
  }

  private final SyncContext context;
  private final Supplier<List<CargoForwarder.Way>> ways;
  private final BooleanSupplier mayReachServer;
  private final Timers.Alarm round;
  private final Timers.Alarm passOn;
  private final NavigableMap<EventId, Wait> waits = new TreeMap<>();

  /** The next question's hints, and for each whether only a home server's receipt will do. */
  private final Map<Integer, Boolean> unasked = new LinkedHashMap<>();

  private final List<Receipted> receipted = new ArrayList<>();
  private boolean hasHeardReceipt;
  private long freeAt;
  private int asked;

  public AwaitedReceipts(
      SyncContext context,
      Supplier<List<CargoForwarder.Way>> ways,
      BooleanSupplier mayReachServer) {
    this.context = context;
    this.freeAt = context.timers.now();
    this.ways = ways;
    this.mayReachServer = mayReachServer;
    this.round = context.timers.alarm(this::runRound);
    this.passOn = context.timers.alarm(() -> ask(waysUp()));
  }

  /**
   * @param needsHome a gateway's receipt will not do
   * @param isOverdue none is on its way
   */
  public void add(EventId id, boolean needsHome, boolean isOverdue) {
    long now = context.timers.now();
    Wait wait = new Wait(id.hint(), now, isOverdue ? now : now + PATIENCE_MILLIS);
    waits.computeIfAbsent(id, same -> wait).needsHome |= needsHome;
    round.within(ROUND_MILLIS);
  }

  /** For a home server's, which is needed only if another way to know has long failed. */
  public void addAsLastResort(EventId id) {
    long now = context.timers.now();
    Wait wait = new Wait(id.hint(), now, now + CARRIERS_PATIENCE_MILLIS);
    waits.computeIfAbsent(id, same -> wait).needsHome = true;
    round.within(ROUND_MILLIS);
  }

  public void remove(EventId id) {
    waits.remove(id);
  }

  public int size() {
    return waits.size();
  }

  /** There is someone new to ask. */
  public void restart() {
    for (Wait wait : waits.values()) {
      wait.dueAt = Math.min(wait.dueAt, wait.since + PATIENCE_MILLIS);
      wait.quickTries = QUICK_TRIES;
    }
  }

  /** The events that have got their receipts since the last call. */
  public List<Receipted> takeReceipts() {
    List<Receipted> taken = List.copyOf(receipted);
    receipted.clear();
    return taken;
  }

  /** A server is proved to hold the event with its past. */
  public void confirm(EventId tip, boolean byHome) {
    for (Deque<EventId> open = new ArrayDeque<>(List.of(tip)); !open.isEmpty(); ) {
      EventId id = open.remove();
      Wait wait = waits.get(id);
      if (wait == null) continue;
      receipted.add(new Receipted(id, byHome));
      if (wait.needsHome && !byHome) continue;
      waits.remove(id);
      Placed placed = context.holdings.placed(id);
      if (placed != null) open.addAll(ReceiptRouter.coveredBy(placed));
    }
  }

  boolean has(int hint) {
    return !withHint(hint).isEmpty();
  }

  /** Its signature has been checked. */
  void take(SignedIds receipt, boolean byHome) {
    hasHeardReceipt = true;
    for (int hint : receipt.hints())
      for (EventId id : withHint(hint)) if (receipt.names(id)) confirm(id, byHome);
  }

  void askForAnother(int hint, boolean needsHome) {
    if (unasked.size() < QUESTIONS_ON_STREAMS_MAX * Item.Offer.HINTS_MAX)
      unasked.merge(hint, needsHome, Boolean::logicalOr);
    passOn.within(PASS_ON_MILLIS);
  }

  private List<EventId> withHint(int hint) {
    EventId first = new EventId((long) hint << 32, 0, 0);
    EventId last = new EventId(first.high() | 0xffff_ffffL, -1, -1);
    return new ArrayList<>(waits.subMap(first, true, last, true).keySet());
  }

  private void runRound() {
    if (waits.isEmpty()) return;
    round.after(ROUND_MILLIS);
    List<CargoForwarder.Way> up = waysUp();
    boolean isBesideServer = up.stream().anyMatch(AwaitedReceipts::endsAtServer);
    if (up.isEmpty()
        || !(isBesideServer
            || up.stream().anyMatch(AwaitedReceipts::endsOnline)
            || hasHeardReceipt
            || mayReachServer.getAsBoolean())) return;
    long now = context.timers.now();
    waits.entrySet().removeIf(each -> each.getValue().dueAt <= now && isMoot(each.getKey()));
    List<Wait> due = new ArrayList<>(waits.values());
    due.removeIf(wait -> wait.dueAt > now);
    if (!isBesideServer
        && due.stream()
            .noneMatch(wait -> wait.needsHome || now - wait.dueAt > CARRIERS_PATIENCE_MILLIS))
      return;
    // The latest stand for the most, but those that no server will ever have must not starve
    // others.
    due.sort(
        Comparator.<Wait>comparingLong(wait -> wait.gapMillis)
            .thenComparingLong(wait -> wait.gapMillis < GAP_MAX_MILLIS ? -wait.since : wait.dueAt));
    boolean isMeeting = up.stream().allMatch(way -> isMeeting(way.lane()));
    for (Wait wait : due.subList(0, Math.min(due.size(), hintsMax(up)))) {
      unasked.merge(wait.hint, wait.needsHome, Boolean::logicalOr);
      boolean soon = isMeeting && wait.quickTries-- > 0;
      wait.dueAt = now + (soon ? QUICK_GAP_MILLIS : wait.gapMillis);
      if (soon) round.within(QUICK_GAP_MILLIS);
      else wait.gapMillis = Math.min(GAP_MAX_MILLIS, 2 * wait.gapMillis);
    }
    ask(up);
  }

  private boolean isMoot(EventId id) {
    return !context.held.hasHint(id.hint()) || context.holdings.isVoid(id);
  }

  private void ask(List<CargoForwarder.Way> up) {
    for (boolean needsHome : new boolean[] {true, false}) {
      List<Integer> hints = new ArrayList<>(unasked.keySet());
      hints.removeIf(hint -> unasked.getOrDefault(hint, false) != needsHome);
      int count = Math.min(hints.size(), hintsMax(up));
      for (int at = 0; at < count; at += Item.Offer.HINTS_MAX) {
        List<Integer> some = hints.subList(at, Math.min(count, at + Item.Offer.HINTS_MAX));
        for (CargoForwarder.Way way : up)
          if (ReceiptRouter.hasRoom(way.lane()))
            way.lane()
                .send(Priority.RECONCILIATION, new Item.Awaited(way.address(), needsHome, some));
      }
    }
    unasked.clear();
    asked++;
  }

  private List<CargoForwarder.Way> waysUp() {
    List<CargoForwarder.Way> up = ways.get();
    up.removeIf(way -> !way.lane().hasCompany());
    if (up.stream().anyMatch(way -> way.lane().isStream()))
      up.removeIf(way -> !way.lane().isStream());
    else if (context.isServer) return withOneMorePeer(up);
    else if (up.stream().anyMatch(CargoForwarder.Way::leadsUp)) up.removeIf(way -> !way.leadsUp());
    else if (up.stream().anyMatch(AwaitedReceipts::endsAtServer))
      up.removeIf(way -> !endsAtServer(way));
    else if (!up.isEmpty()) return List.of(up.get(context.random.nextInt(up.size())));
    // A backlog needs the line more, and the events may well be in it.
    if (up.stream().noneMatch(way -> way.lane().isBusy())) freeAt = context.timers.now();
    else if (context.timers.since(freeAt) < GAP_MAX_MILLIS) up.clear();
    return up;
  }

  /** Any peer of a gateway that is offline may be the one that is not, so each is asked in turn. */
  private List<CargoForwarder.Way> withOneMorePeer(List<CargoForwarder.Way> all) {
    List<CargoForwarder.Way> up = new ArrayList<>(all);
    up.removeIf(way -> !way.leadsUp() && !endsAtServer(way));
    all.removeAll(up);
    if (!all.isEmpty()) up.add(all.get(Math.floorMod(asked, all.size())));
    return up;
  }

  /** Among so few a hub has no others to ask, and a leaf may have brought word. */
  public static boolean isMeeting(Lane lane) {
    return lane.isBroadcast() && lane.neighbourTable.size() <= MEETING_MAX;
  }

  private static boolean endsAtServer(CargoForwarder.Way way) {
    Neighbour last = way.lane().neighbourTable.lastHeard();
    return way.lane().isStream() || (last != null && last.saysServer());
  }

  private static boolean endsOnline(CargoForwarder.Way way) {
    Neighbour last = way.lane().neighbourTable.lastHeard();
    return last != null && last.saysOnline();
  }

  private static int hintsMax(List<CargoForwarder.Way> up) {
    boolean onStreams = !up.isEmpty() && up.get(0).lane().isStream();
    return Item.Offer.HINTS_MAX * (onStreams ? QUESTIONS_ON_STREAMS_MAX : QUESTIONS_ON_AIR_MAX);
  }
}
