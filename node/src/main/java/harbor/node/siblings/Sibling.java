package harbor.node.siblings;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.identity.UserId;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One other home server, for as long as its stream lasts. This node reads the ids of that server's
 * events in their order of arrival, a page at a time, and moves its <em>mark</em> past a page once
 * it has placed them all. Sync brings the events themselves.
 */
final class Sibling {
  /** A client that moves is given again about so much of what it has. */
  private static final long ASK_GAP_MILLIS = 100;

  /** Events are always on their way, so to be level is to hold what the other held this lately. */
  static final long LAG_MILLIS_MAX = 3_000;

  /** For so long one that was ahead counts as that, after it has fallen silent. */
  static final long MEMORY_MILLIS = 60_000;

  final UserId user;
  private final Siblings.Host host;
  private final Consumer<byte[]> out;
  private Message.@Nullable Report report;
  private long heardAt;
  private long mark;
  private long acknowledged = ArrivalOrder.START;
  private long askAt;

  /** An answer that lay in the socket over a freeze says nothing of the present. */
  private boolean isAskCurrent;

  private Message.@Nullable Page page;
  private int placedOfPage;
  private long progressAt;
  private long lackedAt = Timers.LONG_AGO;

  // The report that the mark is to reach, and when it came. Null once it has.
  private Message.@Nullable Report goal;
  private long goalAt;
  private boolean wasLevel;
  private Message.@Nullable Report reached;

  Sibling(UserId user, long mark, Siblings.Host host, Consumer<byte[]> out, long now) {
    this.user = user;
    this.mark = mark;
    this.host = host;
    this.out = out;
    this.heardAt = now;
    this.progressAt = now;
    this.askAt = now;
  }

  void send(Message message) {
    out.accept(message.encode());
  }

  void heard(Message message, long now) {
    heardAt = now;
    if (message instanceof Message.Ask ask) {
      answer(ask);
    } else if (message instanceof Message.Page next) {
      page = next;
      placedOfPage = 0;
    } else if (message instanceof Message.Report latest) {
      report = latest;
      if (goal != null) return;
      goal = latest;
      goalAt = now;
    }
  }

  /** A number that this store never had is from a disk that is lost, or is the asker's own. */
  private void answer(Message.Ask ask) {
    ArrivalOrder arrivals = host.arrivals();
    acknowledged =
        LongStream.of(ask.mark(), ask.latest())
            .filter(arrivals::hasArrival)
            .reduce(ArrivalOrder.START, Math::max);
    List<EventId> ids = host.idsAfter(acknowledged, Message.IDS_MAX);
    send(
        new Message.Page(
            ids.isEmpty() ? acknowledged : arrivals.arrivalOf(ids.get(ids.size() - 1)), ids));
  }

  /** Returns when it must be called again, if no event is placed before. */
  long advance(long now) {
    if (page != null) check(page, now);
    if (now >= askAt) {
      askAt = Timers.NEVER;
      isAskCurrent = true;
      send(new Message.Ask(mark, host.arrivals().latestArrival()));
    }
    return askAt;
  }

  /** After its stream has closed: what it had named may still come by way of others. */
  void review(long now) {
    if (page != null) check(page, now);
  }

  private void check(Message.Page open, long now) {
    for (; placedOfPage < open.ids().size(); placedOfPage++) {
      if (!host.hasSettled(open.ids().get(placedOfPage))) {
        lackedAt = now;
        return;
      }
      progressAt = now;
    }
    page = null;
    mark = open.through();
    progressAt = now;
    boolean isLast = open.ids().size() < Message.IDS_MAX;
    askAt = isLast ? now + ASK_GAP_MILLIS : now;
    if (goal == null || mark < goal.latest()) return;

    wasLevel |= isAskCurrent && isLast && now - goalAt <= LAG_MILLIS_MAX;
    reached = wasLevel ? goal : null;
    goal = null;
  }

  /** What was proved before now counts for nothing. */
  void doubt(long now) {
    wasLevel = false;
    reached = null;
    isAskCurrent = false;
    progressAt = now;
  }

  /** An arrival number of the other's, all of whose events are placed here. */
  long mark() {
    return mark;
  }

  /** An arrival number of this node's, all of whose events the other has placed. */
  long acknowledged() {
    return acknowledged;
  }

  /** Whether this node has been level with it at some time, on this stream. */
  boolean wasLevel() {
    return wasLevel;
  }

  /** Its last report, of those for which this node holds all that it did. */
  Message.@Nullable Report reached() {
    return reached;
  }

  /** Whether it has events that have been too long in coming here. */
  boolean isAhead(long now) {
    boolean isLate = goal != null && now - goalAt > LAG_MILLIS_MAX;
    if (isAlive(now)) return isLate && now - lackedAt < LAG_MILLIS_MAX;
    // What a server had only just taken when it died is no backlog.
    boolean wasLate = !wasLevel || (goal != null && heardAt - goalAt > LAG_MILLIS_MAX);
    return wasLate && now - heardAt < MEMORY_MILLIS && isOwed();
  }

  /** Whether it has spoken of events that this node has not been shown to hold. */
  boolean isOwed() {
    return goal != null && heardAt - lackedAt < LAG_MILLIS_MAX;
  }

  boolean isGathering(long now) {
    return report != null && report.isGathering() && isAlive(now);
  }

  /** A frozen server's stream stays open for some seconds. */
  boolean isAlive(long now) {
    return now - heardAt < LAG_MILLIS_MAX;
  }

  boolean serves(long now) {
    return report != null && report.serves() && isAlive(now);
  }

  boolean isWhole(long now) {
    return serves(now) && report != null && report.isWhole();
  }

  List<UserId> gateways() {
    return report == null ? List.of() : report.gateways();
  }

  long stalledMillis(long now) {
    return now - progressAt;
  }
}
