package harbor.node.replication;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.identity.UserId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers another server's {@link LogReader}. A question is held until there is news, and that has
 * had time to get there by itself. So a line that fails leaves no doubt about events in flight.
 */
public final class LogSource {
  private static final int REMEMBERED_MAX = 4_096;

  /** A page that skips names the events of so long, and of one and a half round trips. */
  private static final long SPAN_MILLIS = 300;

  private final Log log;
  private final LogExchange.Pace pace;
  private final Consumer<LogMessage> out;

  /** The arrival number of each event after {@link #newsFrom} that the other may lack, by id. */
  private final Map<Long, Long> news = new LinkedHashMap<>();

  /** What the other has sent or named, and is not placed here yet. */
  private final Map<Long, Boolean> theirs = new BoundedMap<>(REMEMBERED_MAX);

  private final LogTail tail;
  LogExchange.@Nullable Standby standby;
  private LogMessage.@Nullable Ask first;
  private LogMessage.@Nullable Ask last;
  private long newsFrom;
  private LogMessage.@Nullable Ask held;
  private boolean mayWait;
  private long acknowledged = ArrivalOrder.START;

  /** Events up to this arrival number are old enough to be named. */
  private long ripe = ArrivalOrder.START;

  private long ripening;
  private long ripensAt = Timers.NEVER;

  LogSource(Log log, LogTail tail, LogExchange.Pace pace, Consumer<LogMessage> out) {
    this.log = log;
    this.tail = tail;
    this.pace = pace;
    this.out = out;
    forgetNews();
  }

  private void forgetNews() {
    news.clear();
    theirs.clear();
    newsFrom = pace.leavesOutTheirs() ? log.arrivals().latestArrival() : Long.MAX_VALUE;
  }

  void take(LogMessage.Ask ask) {
    ArrivalOrder arrivals = log.arrivals();
    Mark mark = ask.mark();
    boolean isKnown = arrivals.hasArrival(mark.arrival());
    if (!isKnown && mark.generation() >= log.generation()) log.foundLoss(mark.generation());
    acknowledged = isKnown ? mark.arrival() : ArrivalOrder.START;
    if (arrivals.hasArrival(ask.latest())) acknowledged = Math.max(acknowledged, ask.latest());
    if (acknowledged < newsFrom) skipWhatItHeld(ask);
    if (first == null) first = ask;
    last = ask;
    // It may have another store now than the one that sent those.
    if (ask.isFirst()) forgetNews();
    held = ask;
    mayWait = isKnown && !ask.isFirst();
  }

  /** By its last question, since what it held when it asked this one may still be on its way. */
  private void skipWhatItHeld(LogMessage.Ask ask) {
    if (last == null || ask.isFirst() || last.serial() + 1 != ask.serial()) return;
    long shared = tail.heldBy(last.latest());
    if (log.arrivals().hasArrival(shared)) acknowledged = Math.max(acknowledged, shared);
  }

  /** The other holds this event, so it need not be named. */
  public void noteTheirs(long shortId) {
    if (pace.leavesOutTheirs() && news.remove(shortId) == null) theirs.put(shortId, true);
  }

  /** If its pace leaves any out, it must be told of every event, in order of arrival. */
  public void notePlaced(long shortId, long arrival, long now) {
    boolean isTheirs = theirs.remove(shortId) != null;
    tail.add(shortId, arrival, isTheirs, now);
    if (isTheirs || arrival <= newsFrom) return;
    news.put(shortId, arrival);
    if (news.size() <= REMEMBERED_MAX) return;
    Iterator<Long> oldest = news.values().iterator();
    newsFrom = oldest.next();
    oldest.remove();
  }

  long advance(long now) {
    LogMessage.Ask ask = held;
    if (ask == null) return Timers.NEVER;
    long latest = log.arrivals().latestArrival();
    if (!mayWait) ripe = latest;
    if (maySkip(ask)) ripe = Math.max(ripe, tail.arrivalAt(now - pace.holdMillis()));
    if (now >= ripensAt) {
      ripe = Math.max(ripe, ripening);
      ripensAt = Timers.NEVER;
    }
    if (!mayWait || ask.mark().arrival() < ripe) {
      held = null;
      out.accept(pageFor(ask));
      return Timers.NEVER;
    }
    if (ripensAt == Timers.NEVER && latest > ripe) {
      ripening = latest;
      ripensAt = now + pace.holdMillis();
    }
    return ripensAt;
  }

  private LogMessage.Page pageFor(LogMessage.Ask ask) {
    List<Long> ids = new ArrayList<>();
    long through = Math.max(ripe, acknowledged);
    if (acknowledged < ripe)
      through = acknowledged >= newsFrom ? listNews(ids) : listFromStore(ids);
    if (maySkip(ask)) {
      long spanMillis = SPAN_MILLIS + (standby == null ? 0 : 3 * standby.roundTripMillis() / 2);
      List<Long> lastIds = tail.lastBefore(ripe, spanMillis, pace.idsMax());
      if (through < ripe || lastIds.size() < ids.size())
        return new LogMessage.Page(ask.serial(), markAt(ripe), false, true, lastIds);
    }
    return new LogMessage.Page(ask.serial(), markAt(through), through < ripe, false, ids);
  }

  private boolean maySkip(LogMessage.Ask ask) {
    return ask.maySkip() || (standby != null && standby.isPressed());
  }

  private Mark markAt(long arrival) {
    return new Mark(log.generation(), arrival);
  }

  /** Returns the arrival number that they lead to. */
  private long listNews(List<Long> ids) {
    news.values().removeIf(arrival -> arrival <= acknowledged);
    newsFrom = acknowledged;
    long through = acknowledged;
    for (Map.Entry<Long, Long> each : news.entrySet()) {
      if (each.getValue() > ripe) break;
      if (ids.size() == pace.idsMax()) return through;
      ids.add(each.getKey());
      through = each.getValue();
    }
    return ripe;
  }

  private long listFromStore(List<Long> ids) {
    List<EventId> next = log.idsAfter(acknowledged, pace.idsMax());
    for (int count = next.size(); count > 0; count--) {
      long through = log.arrivals().arrivalOf(next.get(count - 1));
      if (through > ripe) continue;
      for (EventId id : next.subList(0, count)) ids.add(ShortId.of(id));
      return through;
    }
    return ripe;
  }

  /** An arrival number of this server's, all of whose events the other holds. */
  public long acknowledged() {
    return acknowledged;
  }

  /** What the other last said of its store: see {@link Log#isUntried}. */
  public boolean isAskerUntried() {
    return last == null || last.isUntried();
  }

  /** Gateways whose events the other has passed on, having read their logs on this connection. */
  public List<UserId> relayed() {
    return last == null ? List.of() : last.relayed();
  }

  LogMessage.@Nullable Ask lastAsk() {
    return last;
  }

  /** Whether the other began by showing that it holds just this log up to that number. */
  boolean wasShown(long arrival) {
    return first != null && (first.mark().arrival() == arrival || first.latest() == arrival);
  }
}
