package harbor.node.replication;

import harbor.room.identity.UserId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One other home server, for as long as its stream lasts: what it reports, and how far this node
 * has read its log.
 */
final class Sibling {
  private static final long LAG_MILLIS_MAX = LogReader.LAG_MILLIS_MAX;

  /** For so long one that was ahead counts as that, after it has fallen silent. */
  static final long MEMORY_MILLIS = 60_000;

  final UserId user;
  final long openedAt;
  private final LogExchange logs;
  private final Consumer<byte[]> out;
  private SiblingMessage.@Nullable Report report;
  private long heardAt;

  // The report that the mark is to reach, and when it came. Null once it has.
  private SiblingMessage.@Nullable Report goal;
  private long goalAt;
  private boolean wasLevel;
  private SiblingMessage.@Nullable Report reached;

  Sibling(UserId user, Siblings.Host host, Consumer<byte[]> out, long now) {
    this.user = user;
    this.logs = new LogExchange(host.log(), host.markOf(user), LogExchange.Pace.BRISK, out, now);
    this.out = out;
    this.openedAt = now;
    this.heardAt = now;
  }

  void send(SiblingMessage message) {
    out.accept(message.encode());
  }

  void heard(byte[] bytes, long now) {
    heardAt = now;
    if (!(SiblingMessage.decode(bytes) instanceof SiblingMessage.Report latest)) {
      logs.heard(bytes, now);
      return;
    }
    report = latest;
    if (goal != null) return;
    goal = latest;
    goalAt = now;
  }

  /** Returns when it must be called again, if no event is placed before. */
  long advance(long now) {
    long dueAt = logs.advance(now);
    checkGoal(now);
    return dueAt;
  }

  /** After its stream has closed: what it had named may still come by way of others. */
  void review(long now) {
    logs.reader.review(now);
    checkGoal(now);
  }

  private void checkGoal(long now) {
    if (goal == null || !logs.reader.wasLevel() || mark().arrival() < goal.latest()) return;
    wasLevel |= now - goalAt <= LAG_MILLIS_MAX;
    reached = wasLevel ? goal : null;
    goal = null;
  }

  /** What was proved before now counts for nothing. */
  void doubt(long now) {
    wasLevel = false;
    reached = null;
    logs.reader.doubt(now);
  }

  /** All of its events up to there are placed here. */
  Mark mark() {
    return logs.reader.mark();
  }

  /** An arrival number of this node's, all of whose events the other has placed. */
  long acknowledged() {
    return logs.source.acknowledged();
  }

  /** Whether it had read this node's log up to just that number, when its stream opened. */
  boolean heldLogUpTo(long arrival) {
    return logs.source.wasShown(arrival);
  }

  /** Whether this node has been level with it at some time, on this stream. */
  boolean wasLevel() {
    return wasLevel;
  }

  /** Its last report, of those for which this node holds all that it did. */
  SiblingMessage.@Nullable Report reached() {
    return reached;
  }

  /** Whether it has events that have been too long in coming here. */
  boolean isAhead(long now) {
    boolean isLate = goal != null && now - goalAt > LAG_MILLIS_MAX;
    if (isAlive(now))
      return logs.reader.isBehind(now) || (isLate && now - logs.reader.lackedAt() < LAG_MILLIS_MAX);
    // What a server had only just taken when it died is no backlog.
    boolean wasLate = !wasLevel || (goal != null && heardAt - goalAt > LAG_MILLIS_MAX);
    return wasLate && now - heardAt < MEMORY_MILLIS && isOwed();
  }

  /** Whether it has spoken of events that this node has not been shown to hold. */
  boolean isOwed() {
    return goal != null && heardAt - logs.reader.lackedAt() < LAG_MILLIS_MAX;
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
    return now - logs.reader.progressAt();
  }
}
