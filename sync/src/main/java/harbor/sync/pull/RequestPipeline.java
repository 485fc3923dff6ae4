package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.lane.FalseIdBackoff;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The events of one urgency that are to come from one neighbour, and the asking for them. */
final class RequestPipeline {
  private static final int GET_OVERHEAD_BYTES = 16;
  private static final int HINTS_PER_GET_MAX = 300;
  private static final int TRIES_MAX = 6;
  private static final int SHORT_MAX = 12;
  private static final int FAINT_FROM_FAILURES = 2;
  private static final int FUTILE_PER_REQUEST_MAX = 4;

  /** A connection loses nothing, so silence means a jam further on, or a peer that lies. */
  private static final long URGENT_STALL_MILLIS = 10_000;

  private static final long BACKFILL_STALL_MILLIS = 25_000;

  private static final long DROPPED_MILLIS = 3_000;

  /** A source must not hold an event back for ever by bringing others. */
  private static final int STALLS_PER_EVENT = 4;

  /**
   * A source whose reserve is spent answers only what a request pays for: a message, for so many.
   */
  private static final int COPIES_THAT_PAY = 12;

  private static final int CREDIT_PER_GAIN = 3;
  private static final int CREDIT_MAX = 300;

  private static final class Request {
    long askedAt;
    int tries;

    /** The tries that have had their time. */
    int failures;
  }

  final Neighbour source;
  final boolean urgent;

  private final Timers timers;
  private final RequestWindow requestWindow;
  private final Set<Integer> queued = new LinkedHashSet<>();
  private final Map<Integer, Request> owed = new LinkedHashMap<>();
  private long progressAt;
  private boolean hasDelivered;

  /**
   * How many more requests may pay. Made-up names must not set that off, so only events earn it.
   */
  private int credit;

  /** When the latest request was made that has been answered at the first try. */
  private long answeredUpTo = Timers.LONG_AGO;

  RequestPipeline(Neighbour source, boolean urgent, Timers timers) {
    this.source = source;
    this.urgent = urgent;
    this.credit = source.lane.falseIdBackoff.isRaised() ? 0 : CREDIT_MAX / 6;
    this.timers = timers;
    this.requestWindow = new RequestWindow(source.lane, timers, urgent);
    this.progressAt = timers.now();
  }

  /** Cuts a list of hints into items that fit the lane's frames. */
  static void send(
      Lane lane, List<Integer> hints, boolean twice, Function<List<Integer>, Item> item) {
    int fits = Math.min(HINTS_PER_GET_MAX, (lane.room() - GET_OVERHEAD_BYTES) / Integer.BYTES);
    for (int at = 0; at < hints.size(); at += fits) {
      Item some = item.apply(List.copyOf(hints.subList(at, Math.min(hints.size(), at + fits))));
      lane.send(Priority.CONTROL, some);
      if (twice) lane.sendAgain(some);
    }
  }

  void add(int hint) {
    queued.add(hint);
  }

  boolean isAsked(int hint) {
    return owed.containsKey(hint);
  }

  /** On a connection a request is made only once, so there its age has to tell. */
  boolean wasAskedInVain(int hint) {
    Request request = owed.get(hint);
    return request != null
        && (request.tries > 2
            || timers.since(Math.max(request.askedAt, progressAt)) > stallMillis());
  }

  void remove(int hint) {
    queued.remove(hint);
    owed.remove(hint);
  }

  void delivered(int hint) {
    Request request = owed.get(hint);
    if (request == null) return;
    requestWindow.delivered();
    hasDelivered = true;
    credit = Math.min(CREDIT_MAX, credit + CREDIT_PER_GAIN);
    progressAt = timers.now();
    if (request.tries == 1) answeredUpTo = Math.max(answeredUpTo, request.askedAt);
  }

  List<Integer> all() {
    List<Integer> hints = new ArrayList<>(owed.keySet());
    hints.addAll(queued);
    return hints;
  }

  boolean isEmpty() {
    return queued.isEmpty() && owed.isEmpty();
  }

  /** Whether all of it takes a fraction of a second. */
  boolean isShort() {
    return queued.size() + owed.size() <= SHORT_MAX;
  }

  long idleMillis() {
    return isEmpty() ? timers.since(progressAt) : 0;
  }

  /** Whether enough of the window is free to be worth a frame. */
  boolean isReady() {
    int free = requestWindow.size() - owed.size();
    return !queued.isEmpty()
        && free >= Math.min(queued.size(), Math.max(1, requestWindow.size() / 3));
  }

  void ask() {
    if (!isReady()) return;
    if (owed.isEmpty()) progressAt = timers.now();
    List<Integer> hints = new ArrayList<>();
    for (Iterator<Integer> next = queued.iterator();
        next.hasNext() && owed.size() < requestWindow.size(); ) {
      int hint = next.next();
      next.remove();
      owed.put(hint, new Request());
      hints.add(hint);
    }
    request(hints);
  }

  /**
   * Asks again for what was lost, and returns what it has given up.
   *
   * @param isMending a parcel from the source is still being completed
   * @param isDiverted whether another has named the event, and can be asked instead
   * @param isBegun whether a part of it has come, and the rest is being asked for
   */
  List<Integer> review(boolean isMending, IntPredicate isDiverted, IntPredicate isBegun) {
    Lane lane = source.lane;
    long roundTrip = lane.bulkRoundTripMillis();
    long stall = stallMillis();
    // On a full channel the source may have to serve many, and talk first.
    boolean isBusy = !urgent && lane.channel.wasLatelyFull() && lane.silentMillis() < stall;
    List<Integer> hopeless = new ArrayList<>();
    if (!lane.isOpen() || (!owed.isEmpty() && !isBusy && timers.since(progressAt) > stall))
      return all();
    List<Integer> lost = new ArrayList<>();
    // What keeps the source busy may be another backlog, which no page should wait for.
    boolean mayBeComing =
        (isMending || source.isBacklogged()) && !(urgent && RequestWindow.isRoomy(lane));
    long comingMax = roundTrip * (isShort() && !source.isBacklogged() ? TRIES_MAX / 2 : TRIES_MAX);
    boolean isQuiet = timers.since(progressAt) > (mayBeComing ? comingMax : roundTrip / 4);
    int triesMax =
        lane.isBroadcast()
            ? lane.falseIdBackoff.tries(2 * TRIES_MAX) + (hasDelivered || isShort() ? 2 : 0)
            : 2 * TRIES_MAX;
    int backOffMax = hasDelivered ? 2 : triesMax;
    boolean hasEnded = !isMending && !source.gaveCatchUpWithin(roundTrip / 2);
    // A stream loses nothing, but a server that is short of memory drops what is on order.
    long droppedMillis = DROPPED_MILLIS + TRIES_MAX * roundTrip;
    boolean wereDropped =
        lane.isStream()
            && timers.since(progressAt) > droppedMillis
            && !source.gaveCatchUpWithin(droppedMillis)
            && lane.silentMillis() < DROPPED_MILLIS;
    owed.forEach(
        (hint, request) -> {
          long waited = timers.since(request.askedAt);
          long patience =
              roundTrip
                  * (urgent && RequestWindow.isRoomy(lane)
                      ? 5
                      : 4 + 4L * Math.min(request.tries, backOffMax))
                  / 4;
          boolean isLost =
              lane.isBroadcast()
                  && waited > patience
                  && (isQuiet || (!isMending && request.askedAt + roundTrip < answeredUpTo));
          if (wereDropped && waited > DROPPED_MILLIS * request.tries) lost.add(hint);
          else if (isLost && hasEnded && isDiverted.test(hint)) hopeless.add(hint);
          else if (waited > STALLS_PER_EVENT * stall || (isLost && request.tries >= triesMax))
            hopeless.add(hint);
          else if (isLost
              && (urgent || !lane.isBroadcast() || !isBegun.test(hint) || waited > 2 * patience))
            lost.add(hint);
        });
    request(lost);
    return hopeless;
  }

  private long stallMillis() {
    return (urgent ? URGENT_STALL_MILLIS : BACKFILL_STALL_MILLIS)
        + (long) TRIES_MAX * source.lane.bulkRoundTripMillis();
  }

  private void request(List<Integer> hints) {
    Lane lane = source.lane;
    List<Integer> first = new ArrayList<>();
    List<Integer> paying = new ArrayList<>();
    List<Integer> plain = new ArrayList<>();
    int futile = 0;
    boolean isFaint = false;

    for (int hint : hints) {
      Request request = Objects.requireNonNull(owed.get(hint));
      request.askedAt = timers.now();
      if (++request.tries == 1 || !lane.isBroadcast() || source.isBacklogged()) {
        first.add(hint);
        continue;
      }
      if (request.failures++ % 2 == (isShort() ? 0 : 1)) plain.add(hint);
      if (!hasDelivered
          && request.failures == FalseIdBackoff.TRIES_BEFORE_FUTILE
          && futile++ < FUTILE_PER_REQUEST_MAX) lane.falseIdBackoff.noteFutile();
      isFaint |= request.failures >= FAINT_FROM_FAILURES;
      paying.addAll(Collections.nCopies(credit-- > 0 ? COPIES_THAT_PAY : 1, hint));
    }
    credit = Math.max(0, credit);
    Function<List<Integer>, Item> get = some -> new Item.Get(source.address(), urgent, some);
    // A lost request for a backlog is noticed only when all the rest has come.
    send(
        lane,
        first,
        RequestWindow.isRoomy(lane) || (lane.isBroadcast() && first.size() >= Pull.BEHIND_FROM),
        get);

    // Parcels that fail may have been poisoned, and the last few events are cheap to get twice.
    send(
        lane,
        plain,
        false,
        some -> new Item.Want(source.address(), some, List.of(), true, Item.Manner.INSISTENT));
    // Over a faint link most requests are lost, and where nobody talks a second copy costs nothing.
    boolean isIdle = isShort() && lane.traffic.count() < 1 && !lane.falseIdBackoff.isRaised();
    send(lane, paying, isFaint && isIdle, get);
  }
}
