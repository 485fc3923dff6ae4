package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.frame.SignedIds;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The events for which this node wants a server's receipt. Most receipts come unasked. It asks for
 * the others ever more rarely, and never where there has been no sign of a server.
 *
 * <p>An event that this node has given a receipt for is its {@link Duty}, which only a server's
 * signature ends. If a server is near and does not sign, it lacks the event or some of its past. So
 * the node first pleads for the event by a name that no other shares, and then for ever more of
 * that past: see {@link Pleas}.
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

  /** In a dense crowd an answer is more likely late than refused, and a plea may cost copies. */
  private static final int TRIES_BEFORE_PLEA_IN_A_CROWD = 5;

  private static final int PAST_AT_FIRST = Item.Deposit.EVENTS_MAX;
  private static final int PAST_AT_ONCE_MAX = 1_024;
  private static final int PAST_GROWTH = 4;

  /** So long a receipt, or word of a duty's delivery, shows that a server may be near. */
  private static final long SIGN_MILLIS = 120_000;

  /** So long unsigned word of delivery can keep a duty from being offered. */
  private static final long TRUST_MILLIS = 2 * CARRIERS_PATIENCE_MILLIS;

  /** Beyond so many waits, a duty takes the place of those that its receipt would cover. */
  private static final int MERGED_FROM = 1_024;

  private static final int SIGNED_MAX = 256;

  /** How this node has come to carry an event. */
  enum Duty {
    /** Its receipt will most likely pass by unasked. */
    USUAL,
    /** The claimant was a server, or no server was near. */
    AT_RISK,
    /** It may not be a duty at all, and is most likely at a server. */
    ASSUMED
  }

  private static final class Wait {
    final EventId id;
    final long since;
    boolean needsHome;
    long dueAt;
    int quickTries = QUICK_TRIES;
    long gapMillis = PATIENCE_MILLIS / 2;
    @Nullable Duty duty;
    int tries;
    boolean hasPleaded;

    /** How many events of its past are added to the duties, if a plea for it is in vain. */
    int pastToAdd = PAST_AT_FIRST;

    Wait(EventId id, long since, long dueAt) {
      this.id = id;
      this.since = since;
      this.dueAt = dueAt;
    }

    void restart() {
      dueAt = Math.min(dueAt, since + PATIENCE_MILLIS);
      quickTries = QUICK_TRIES;
    }

    boolean isPressing() {
      return duty != null && duty != Duty.USUAL;
    }
  }

  private final SyncContext context;
  private final Supplier<List<CargoForwarder.Way>> ways;
  private final BooleanSupplier mayReachServer;
  private final BooleanSupplier knowsOfServer;
  private final Timers.Alarm round;
  private final Timers.Alarm passOn;
  private final NavigableMap<EventId, Wait> waits = new TreeMap<>();

  /** The next question's hints, and for each whether only a home server's receipt will do. */
  private final Map<Integer, Boolean> unasked = new LinkedHashMap<>();

  private final List<Receipted> receipted = new ArrayList<>();
  private final Set<Long> unpleaded = new LinkedHashSet<>();
  private final Map<EventId, Boolean> signed = new BoundedMap<>(SIGNED_MAX);

  /** See {@link ReceiptSigner#withoutItsChain}. For each, whether a home server has signed. */
  private final Map<EventId, Boolean> signedWithoutChain = new BoundedMap<>(SIGNED_MAX);

  private long signOfServerAt = Timers.LONG_AGO;
  private boolean knewOfServer;
  private long freeAt;
  private int asked;

  public AwaitedReceipts(
      SyncContext context,
      Supplier<List<CargoForwarder.Way>> ways,
      BooleanSupplier mayReachServer,
      BooleanSupplier knowsOfServer) {
    this.knowsOfServer = knowsOfServer;
    this.context = context;
    this.freeAt = context.timers.now();
    this.ways = ways;
    this.mayReachServer = mayReachServer;
    this.round = context.timers.alarm(this::runRound);
    this.passOn = context.timers.alarm(() -> ask(waysUp()));
  }

  /**
   * For a home server's.
   *
   * @param isOverdue none is on its way
   */
  public void add(EventId id, boolean isOverdue) {
    waitFor(id, isOverdue ? 0 : PATIENCE_MILLIS).needsHome = true;
  }

  /** For a home server's, which is needed only if another way to know has long failed. */
  public void addAsLastResort(EventId id) {
    waitFor(id, CARRIERS_PATIENCE_MILLIS).needsHome = true;
  }

  /** For a pledge that has had no claim in this run. A gateway's receipt will do. */
  public void carry(EventId id) {
    carry(id, Duty.ASSUMED);
  }

  void carry(EventId id, Duty duty) {
    Wait wait = waitFor(id, PATIENCE_MILLIS);
    if (wait.duty == null || duty == Duty.AT_RISK) wait.duty = duty;
    Placed placed = waits.size() > MERGED_FROM ? context.holdings.placed(id) : null;
    if (placed == null) return;
    for (EventId covered : ReceiptRouter.coveredBy(placed))
      waits.computeIfPresent(covered, (same, earlier) -> earlier.needsHome ? earlier : null);
  }

  private Wait waitFor(EventId id, long patienceMillis) {
    long now = context.timers.now();
    round.within(ROUND_MILLIS);
    return waits.computeIfAbsent(id, same -> new Wait(id, now, now + patienceMillis));
  }

  /** As far as it remembers. */
  boolean wasSignedFor(EventId id) {
    return signed.containsKey(id);
  }

  public void remove(EventId id) {
    waits.remove(id);
  }

  /** There is someone new to ask. */
  public void restart() {
    waits.values().forEach(Wait::restart);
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
      if (!end(new Receipted(id, byHome))) continue;
      Placed placed = context.holdings.placed(id);
      if (placed != null) open.addAll(ReceiptRouter.coveredBy(placed));
    }
  }

  /** Returns whether that has ended anything. */
  private boolean end(Receipted receipt) {
    EventId id = receipt.id();
    Wait wait = waits.get(id);
    boolean isDuty = (wait != null && wait.duty != null) || context.held.insistsOn(id);
    Event carried = isDuty ? held(id) : null;
    if (carried != null) {
      context.held.signedFor(carried);
      signed.put(id, true);
    }
    if (wait == null) return carried != null;
    receipted.add(receipt);
    wait.duty = null;
    if (wait.needsHome && !receipt.byHome()) return isDuty;
    waits.remove(id);
    return true;
  }

  private @Nullable Event held(EventId id) {
    for (Event event : context.withHint(id.hint())) if (event.id().equals(id)) return event;
    return null;
  }

  boolean has(int hint) {
    return !withHint(hint).isEmpty();
  }

  /** Its signature has been checked. */
  void take(SignedIds receipt, boolean byHome) {
    signOfServerAt = context.timers.now();
    for (int hint : receipt.hints())
      for (EventId id : withHint(hint)) {
        Wait wait = waits.get(id);
        if (receipt.names(id)) {
          confirm(id, byHome);
        } else if (wait != null && receipt.names(ReceiptSigner.withoutItsChain(id))) {
          if (wait.duty != null) addPastOf(wait);
          signedWithoutChain.merge(id, byHome, Boolean::logicalOr);
        }
      }
    confirmWhatFollowsGaps();
  }

  /** Such a receipt counts only once all of the event's past that is awaited here has one too. */
  private void confirmWhatFollowsGaps() {
    List<Placed> oldestFirst = new ArrayList<>();
    signedWithoutChain.keySet().retainAll(waits.keySet());
    for (EventId id : signedWithoutChain.keySet()) {
      Placed placed = context.holdings.placed(id);
      if (placed != null) oldestFirst.add(placed);
      else confirm(id, signedWithoutChain.getOrDefault(id, false));
    }
    oldestFirst.sort(Comparator.comparing(Placed::key));
    for (Placed each : oldestFirst)
      if (context.holdings.pastOf(each.id()).stream().noneMatch(waits::containsKey))
        confirm(each.id(), Boolean.TRUE.equals(signedWithoutChain.remove(each.id())));
  }

  /** A neighbour calls these delivered. That proves nothing, but it may have a way to a server. */
  void heardWordOf(List<Integer> hints) {
    if (hints.stream().anyMatch(this::has)) signOfServerAt = context.timers.now();
  }

  void pleadForAnother(long prefix) {
    if (unpleaded.size() < QUESTIONS_ON_STREAMS_MAX * Item.Deposit.EVENTS_MAX)
      unpleaded.add(prefix);
    passOn.within(PASS_ON_MILLIS);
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
    long now = context.timers.now();
    for (Wait wait : waits.values()) if (now - wait.since > TRUST_MILLIS) offerAgain(wait);
    List<CargoForwarder.Way> up = waysUp();
    boolean isBesideServer = up.stream().anyMatch(AwaitedReceipts::endsAtServer);
    boolean isKnown = knowsOfServer.getAsBoolean();
    boolean isNear =
        isBesideServer
            || isKnown
            || up.stream().anyMatch(AwaitedReceipts::endsOnline)
            || context.timers.since(signOfServerAt) < SIGN_MILLIS;
    if (up.isEmpty()
        || !(isNear || signOfServerAt != Timers.LONG_AGO || mayReachServer.getAsBoolean())) return;
    boolean presses = isNear && up.stream().noneMatch(way -> way.lane().link.isInDenseCrowd());
    if (presses && isKnown && !knewOfServer)
      waits.values().stream().filter(Wait::isPressing).forEach(Wait::restart);
    knewOfServer = isKnown;
    waits.entrySet().removeIf(each -> each.getValue().dueAt <= now && isMoot(each.getKey()));
    List<Wait> due = new ArrayList<>(waits.values());
    due.removeIf(wait -> wait.dueAt > now);
    if (!isBesideServer
        && !(presses && due.stream().anyMatch(Wait::isPressing))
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
      int pleas = wait.tries++ - (presses ? 1 : TRIES_BEFORE_PLEA_IN_A_CROWD);
      boolean pleads = isNear && wait.duty != null && pleas >= 0;
      if (pleads) unpleaded.add(wait.id.high());
      if (!pleads || wait.needsHome)
        unasked.merge(wait.id.hint(), wait.needsHome, Boolean::logicalOr);
      if (pleads && wait.hasPleaded) addPastOf(wait);
      wait.hasPleaded |= pleads;
      boolean soon = (isMeeting || (presses && wait.duty != null)) && wait.quickTries-- > 0;
      wait.dueAt = now + (!soon ? wait.gapMillis : isMeeting ? QUICK_GAP_MILLIS : ROUND_MILLIS);
      if (soon) round.within(wait.dueAt - now);
      else wait.gapMillis = Math.min(GAP_MAX_MILLIS, 2 * wait.gapMillis);
    }
    ask(up);
  }

  private void offerAgain(Wait wait) {
    if (wait.duty == null || wait.duty == Duty.ASSUMED || context.held.insistsOn(wait.id)) return;
    Event event = held(wait.id);
    if (event != null) context.held.insistOn(event);
  }

  /** The nearest of it. Those that a server signs for end there, and the others go on in turn. */
  private void addPastOf(Wait tip) {
    int left = tip.pastToAdd;
    int next = Math.min(PAST_AT_ONCE_MAX, PAST_GROWTH * left);
    tip.pastToAdd = 0;
    for (Deque<EventId> open = new ArrayDeque<>(List.of(tip.id)); left > 0 && !open.isEmpty(); )
      for (EventId id : context.holdings.pastOf(open.remove())) {
        Wait known = waits.get(id);
        if ((known != null && known.duty != null) || wasSignedFor(id)) continue;
        Wait wait = waitFor(id, 0);
        wait.duty = Duty.ASSUMED;
        wait.pastToAdd = next;
        wait.tries = TRIES_BEFORE_PLEA_IN_A_CROWD;
        open.add(id);
        left--;
      }
  }

  private boolean isMoot(EventId id) {
    return !context.held.hasHint(id.hint()) || context.holdings.isVoid(id);
  }

  private void ask(List<CargoForwarder.Way> up) {
    for (long prefix : unpleaded) unasked.remove(Prefixes.hintOf(prefix), false);
    for (boolean needsHome : new boolean[] {true, false}) {
      List<Integer> hints = new ArrayList<>(unasked.keySet());
      hints.removeIf(hint -> unasked.getOrDefault(hint, false) != needsHome);
      send(hints, Item.Offer.HINTS_MAX, up, (to, some) -> new Item.Awaited(to, needsHome, some));
    }
    send(new ArrayList<>(unpleaded), Item.Deposit.EVENTS_MAX, up, Item.Overdue::new);
    unpleaded.clear();
    unasked.clear();
    asked++;
  }

  private static <T> void send(
      List<T> names,
      int perItem,
      List<CargoForwarder.Way> up,
      BiFunction<@Nullable DeviceId, List<T>, Item> itemOf) {
    int count = Math.min(names.size(), hintsMax(up));
    for (int at = 0; at < count; at += perItem) {
      List<T> some = names.subList(at, Math.min(count, at + perItem));
      for (CargoForwarder.Way way : up)
        if (ReceiptRouter.hasRoom(way.lane()))
          way.lane().send(Priority.RECONCILIATION, itemOf.apply(way.address(), some));
    }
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
