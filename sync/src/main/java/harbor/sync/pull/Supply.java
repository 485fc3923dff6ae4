package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** The events of one urgency that are to come from one neighbour, and the asking for them. */
final class Supply {
  private static final int GET_OVERHEAD_BYTES = 16;
  private static final int HINTS_PER_GET_MAX = 300;
  private static final int TRIES_MAX = 6;

  /** A connection loses nothing, so silence means a jam further on, or a peer that lies. */
  private static final long URGENT_STALL_MILLIS = 10_000;

  private static final long BACKFILL_STALL_MILLIS = 25_000;

  /** A source must not hold an event back for ever by bringing others. */
  private static final int STALLS_PER_EVENT = 4;

  private static final class Request {
    long askedAt;
    int tries;
  }

  final Neighbour source;
  final boolean urgent;

  private final Timers timers;
  private final Window window;
  private final Set<Integer> queued = new LinkedHashSet<>();
  private final Map<Integer, Request> owed = new LinkedHashMap<>();
  private long progressAt;

  /** When the latest request was made that has been answered at the first try. */
  private long answeredUpTo = Timers.LONG_AGO;

  Supply(Neighbour source, boolean urgent, Timers timers) {
    this.source = source;
    this.urgent = urgent;
    this.timers = timers;
    this.window = new Window(source.lane, timers, urgent);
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

  void remove(int hint) {
    queued.remove(hint);
    owed.remove(hint);
  }

  void delivered(int hint) {
    Request request = owed.get(hint);
    if (request == null) return;
    window.delivered();
    progressAt = timers.now();
    if (request.tries == 1) answeredUpTo = Math.max(answeredUpTo, request.askedAt);
  }

  boolean isEmpty() {
    return queued.isEmpty() && owed.isEmpty();
  }

  long idleMillis() {
    return isEmpty() ? timers.since(progressAt) : 0;
  }

  /** Whether enough of the window is free to be worth a frame. */
  boolean isReady() {
    int free = window.size() - owed.size();
    return !queued.isEmpty() && free >= Math.min(queued.size(), Math.max(1, window.size() / 3));
  }

  void ask() {
    if (!isReady()) return;
    if (owed.isEmpty()) progressAt = timers.now();
    List<Integer> hints = new ArrayList<>();
    for (Iterator<Integer> next = queued.iterator();
        next.hasNext() && owed.size() < window.size(); ) {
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
   */
  List<Integer> review(boolean isMending) {
    Lane lane = source.lane;
    long roundTrip = lane.bulkRoundTripMillis();
    long stall = (urgent ? URGENT_STALL_MILLIS : BACKFILL_STALL_MILLIS) + TRIES_MAX * roundTrip;
    // On a full channel the source may have to serve many, and talk first.
    boolean isBusy = !urgent && lane.channel.wasLatelyFull() && lane.silentMillis() < stall;
    List<Integer> hopeless = new ArrayList<>();
    if (!lane.isOpen() || (!owed.isEmpty() && !isBusy && timers.since(progressAt) > stall)) {
      hopeless.addAll(owed.keySet());
      hopeless.addAll(queued);
      return hopeless;
    }
    List<Integer> lost = new ArrayList<>();
    // What keeps the source busy may be another backlog, which no page should wait for.
    boolean mayBeComing = (isMending || source.isBacklogged()) && !(urgent && Window.isRoomy(lane));
    boolean isQuiet =
        timers.since(progressAt) > (mayBeComing ? TRIES_MAX * roundTrip : roundTrip / 4);
    owed.forEach(
        (hint, request) -> {
          long waited = timers.since(request.askedAt);
          long patience =
              roundTrip * (urgent && Window.isRoomy(lane) ? 5 : 4 + 4L * request.tries) / 4;
          boolean isLost =
              lane.isBroadcast()
                  && waited > patience
                  && (isQuiet || (!isMending && request.askedAt + roundTrip < answeredUpTo));
          if (waited > STALLS_PER_EVENT * stall || (isLost && request.tries == 2 * TRIES_MAX))
            hopeless.add(hint);
          else if (isLost) lost.add(hint);
        });
    request(lost);
    return hopeless;
  }

  private void request(List<Integer> hints) {
    for (int hint : hints) {
      Request request = Objects.requireNonNull(owed.get(hint));
      request.askedAt = timers.now();
      request.tries++;
    }
    send(
        source.lane,
        hints,
        Window.isRoomy(source.lane),
        some -> new Item.Get(source.address(), urgent, some));
  }
}
