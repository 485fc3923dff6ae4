package harbor.sync.fetch;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.coding.Reassembler;
import harbor.sync.coding.WindowDecoder;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the repair streams on one broadcast lane. When they fall short it asks, not for events,
 * but for so many more mixes. That number is the same request whatever is lacking, so whoever lacks
 * most speaks for the whole crowd.
 */
public final class RepairReceiver {
  private static final int STREAMS_MAX = 16;
  private static final long STALE_MILLIS = 60_000;
  public static final int SMALL_CROWD = 10;
  private static final int PATIENCE_EVENTS = 20;
  private static final long PATIENCE_MAX_MILLIS = 50_000;
  private static final long HURRIED_PATIENCE_MAX_MILLIS = 8_000;

  /** A request costs a sixth of a mix, so a few too many matter less than the wait. */
  private static final double TURN_SHARE = 0.6;

  /** Beyond this, the promised nine in ten are in time only if most gaps close quickly. */
  private static final double MISS_SHARE_MAX = 0.2;

  /** The usual mixes do not make up for so many rows soon. */
  private static final int HOPELESS_DEFICIT = 4;

  private static final int ROOMY_CROWD = 45;

  private final Lane lane;
  private final SyncContext context;
  private final Reassembler reassembler;
  private final Map<DeviceId, RepairSession> streams = new LinkedHashMap<>();
  private final Timers.Alarm review;
  private long turnAt = Timers.NEVER;
  private @Nullable DeviceId parent;

  /** Streams overlap, so one request at a time does for all of them. */
  private long answerDueAt = Timers.LONG_AGO;

  public RepairReceiver(Lane lane, SyncContext context, Reassembler reassembler) {
    this.lane = lane;
    this.context = context;
    this.reassembler = reassembler;
    this.review = context.timers.alarm(this::review);
  }

  /** Returns the events that it yields. */
  public List<Event> heard(Item.Span span, Neighbour from) {
    if (!lane.isBroadcast() || !from.isSpeaker() || !context.canStore()) return List.of();
    dropStale();
    RepairSession stream = streams.get(from.device);
    if (stream == null) {
      if (streams.size() == STREAMS_MAX) dropTheLeastUseful();
      stream = new RepairSession(from, span.end(), reassembler, context.timers);
      streams.put(from.device, stream);
    }
    stream.speaker = from;
    List<Event> found = stream.heard(span);
    if (stream.isBehind()) review.within(0);
    return found;
  }

  /** An event has come another way, and mixes at hand may now yield others. */
  public void got(int hint, BiConsumer<Event, Neighbour> found) {
    if (streams.isEmpty()) return;
    for (RepairSession stream : List.copyOf(streams.values())) {
      if (!stream.windowDecoder.awaits(hint)) continue;
      for (Event event : stream.solve()) found.accept(event, stream.speaker);
    }
  }

  /** Whether a stream will bring the event, so that it need not be asked for by name. */
  public boolean awaits(int hint) {
    dropStale();
    RepairSession stream = streams.get(parent);
    // A phone that has gone into a pocket will hear too few of the mixes.
    boolean listens = lane.isHurried() || context.power().listens();
    return listens && stream != null && reliesOnStreams() && stream.willBring(hint);
  }

  public void overheard(Item.More request) {
    RepairSession stream = streams.get(request.to());
    if (stream == null || !stream.isBehind() || !stream.isMetBy(request, patienceMillis())) return;
    // Those who took the same turn make one try between them.
    if (context.timers.now() >= answerDueAt) await(stream, lane.roundTripMillis() * 7L / 8);
  }

  public @Nullable WindowDecoder transcriptOf(Neighbour speaker) {
    RepairSession stream = streams.get(speaker.device);
    return stream == null ? null : stream.windowDecoder;
  }

  /**
   * Waiting saves air only in a crowd. Nor is it for one on whom others wait, or who is out of the
   * authors' range.
   */
  public boolean reliesOnStreams() {
    if (lane.neighbourTable.size() < SMALL_CROWD || lane.isSpeaker() || lane.isImpatient())
      return false;
    return !lane.misses.isOutOfRange();
  }

  /** Other hubs' repairs are used as they come, but only this one is asked for more. */
  public void follow(@Nullable Neighbour hub) {
    if (hub != null && !hub.device.equals(parent)) review.within(0);
    parent = hub == null ? null : hub.device;
  }

  /** The parent, unless that is the silent one: in a quiet crowd it is missed only after 31 s. */
  @Nullable Neighbour insteadOf(Neighbour silent) {
    if (silent.lane != lane) return null;
    return parent == null || parent.equals(silent.device)
        ? lane.neighbourTable.someone(context.random)
        : lane.neighbourTable.named(parent);
  }

  /**
   * A leaf that is out of some authors' range decodes nothing, so none of its misses is counted.
   */
  private boolean isStarving() {
    RepairSession first = streams.get(parent);
    return first != null
        && first.deficit() >= HOPELESS_DEFICIT
        && lane.neighbourTable.size() <= ROOMY_CROWD
        && !lane.isHurried();
  }

  /** Counted in signed events, which nobody can hold back or make up. */
  private long patienceMillis() {
    long least = lane.roundTripMillis() * 3L / 2;
    if (lane.misses.share() > MISS_SHARE_MAX || lane.isBriskCrowd() || isStarving()) return least;
    long most = lane.isHurried() ? HURRIED_PATIENCE_MAX_MILLIS : PATIENCE_MAX_MILLIS;
    return Math.max(
        least, (long) Math.min((double) most, 1_000 * PATIENCE_EVENTS / lane.traffic.perSecond()));
  }

  private void review() {
    long now = context.timers.now();
    long patience = patienceMillis();
    dropStale();
    RepairSession first = streams.get(parent);
    long dueAt = first == null ? Timers.NEVER : Math.max(answerDueAt, first.dueAt(patience));
    if (first == null || dueAt > now || !asksForMore(first)) {
      turnAt = Timers.NEVER;
      if (dueAt != Timers.NEVER && dueAt > now) review.within(dueAt - now);
      return;
    }
    if (turnAt == Timers.NEVER) turnAt = now + turnMillis(first);
    if (turnAt > now) review.within(turnAt - now);
    else if (!lane.holdsBack(review)) ask(first);
  }

  /** A small crowd asks by name, but the last names before a rest are not said again. */
  private boolean asksForMore(RepairSession stream) {
    return reliesOnStreams() || (lane.neighbourTable.size() < SMALL_CROWD && stream.restsUnnamed());
  }

  /** Whoever lacks most goes first. After a try, few are left to make way for. */
  private long turnMillis(RepairSession stream) {
    return (long)
        (lane.turnMillis()
            * (lane.isAfterARush() ? TURN_SHARE / 3 : TURN_SHARE)
            / Math.max(1, stream.deficit())
            / (1 + 3 * stream.tries));
  }

  private void ask(RepairSession stream) {
    Item.More request = stream.request(patienceMillis());
    lane.send(Priority.CONTROL, request);
    if (stream.isPressed()) lane.sendAgain(request);
    await(stream, lane.roundTripMillis() * 5L / 4);
  }

  private void await(RepairSession stream, long millis) {
    stream.noteTry();
    turnAt = Timers.NEVER;
    answerDueAt = context.timers.now() + millis + (50L << stream.tries);
    review.within(answerDueAt - context.timers.now());
  }

  private void dropStale() {
    streams.values().removeIf(stream -> context.timers.since(stream.heardAt) > STALE_MILLIS);
  }

  /** Made-up speakers must push out their own kind. */
  private void dropTheLeastUseful() {
    Comparator<RepairSession> use =
        Comparator.<RepairSession>comparingLong(each -> each.yieldedAt)
            .thenComparingLong(each -> each.heardAt);
    streams.values().remove(Collections.min(streams.values(), use));
  }
}
