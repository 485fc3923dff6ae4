package harbor.sync;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.lane.Rush;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets the enrolments of a crowd while it is quiet. In a rush each unknown author would cost a
 * round trip, and more air than her message.
 *
 * <p>A hub calls those whom it does not know, and each answers for itself. A leaf among strangers
 * asks who is there, and its hub's parcels serve all. Meanwhile no two stores agree, so nobody
 * sweeps one.
 */
final class RollCall {
  private static final int STRANGERS_MAX = 1_024;

  /** Fewer are asked for when they speak. */
  private static final int STRANGERS_MIN = 24;

  private static final int TRIES_MAX = 3;
  private static final int DEVICES_PER_CALL = 24;
  private static final long REVIEW_MILLIS = 1_000;
  private static final double NEWCOMERS_PER_SECOND_MAX = 5;

  /** Anyone can make up newcomers, so they hold up sweeps only so long after a start. */
  private static final long GATHERING_MAX_MILLIS = 60_000;

  private static final long RETRY_MILLIS = 120_000;

  private final Lane lane;
  private final SyncContext context;
  private final Supplier<@Nullable Neighbour> hub;
  private final Timers.Alarm review;
  private final Timers.Alarm turn;
  private final DecayingCounter newcomers;
  private final DecayingCounter asked;

  /** How often each has been called. The one that has waited longest is first. */
  private final Map<DeviceId, Integer> strangers = new BoundedMap<>(STRANGERS_MAX);

  private @Nullable Neighbour server;
  private long askedAt = Timers.LONG_AGO;
  private int heldAtReview;

  RollCall(Lane lane, SyncContext context, Supplier<@Nullable Neighbour> hub) {
    this.lane = lane;
    this.context = context;
    this.hub = hub;
    this.review = context.timers.alarm(this::review);
    this.turn = context.timers.alarm(this::askWhoIsThere);
    this.newcomers = new DecayingCounter(context.timers, 2 * REVIEW_MILLIS);
    this.asked = new DecayingCounter(context.timers, RETRY_MILLIS);
  }

  void heard(Item item, Neighbour from) {
    if (lane.isHurried()) return;
    if (from.frameCount() == 1) meet(from);
    if (from.frameCount() <= 2
        && strangers.size() >= STRANGERS_MIN
        && lane.isInACrowd()
        && !review.isSet()) review.after(0);
    if (item instanceof Item.Presence && isRushAfterARollCall())
      lane.budget.restoreForRush(lane.neighbourTable.size());
    if (!(item instanceof Item.WhoIs question)) return;
    if (question.devices().isEmpty()) noteQuestion();
    else if (from.device.equals(question.to())) heardCall(question.devices());
    else if (question.devices().size() == DEVICES_PER_CALL && turn.isSet()) leaveToAnother();
  }

  /** A server knows everyone, and learns of strangers only by their questions. */
  private boolean isRushAfterARollCall() {
    return (askedAt != Timers.LONG_AGO || lane.isAmongStrangers())
        && lane.isInACrowd()
        && lane.rush.isHeavy();
  }

  private void meet(Neighbour neighbour) {
    List<Enrolment> enrolments = context.holdings.enrolments(neighbour.device);
    if (enrolments.stream().anyMatch(RoomTimeExchange::isHost)) server = neighbour;
    if (!enrolments.isEmpty() || strangers.putIfAbsent(neighbour.device, 0) != null) return;
    newcomers.add(1);
  }

  private void heardCall(List<DeviceId> called) {
    // The answers to two hubs at once would be more than a narrow channel carries.
    if (lane.isSpeaker() && review.isSet()) review.after(context.about(2.0 * REVIEW_MILLIS));
    if (!lane.isSpeaker()) askedAt = context.timers.now();
    Enrolment own = context.device.enrolment();
    if (!called.contains(context.self())
        || !lane.hintLog.mayServe(own.id().hint(), 2 * lane.roundTripMillis())) return;
    lane.hintLog.served(own.id().hint());
    lane.sendEvent(Priority.LIVE, own, true, false, Item.Slice.HOPS_MAX);
  }

  private void review() {
    if (context.held.size() != heldAtReview)
      strangers.keySet().removeIf(device -> !context.holdings.enrolments(device).isEmpty());
    heldAtReview = context.held.size();
    strangers.keySet().removeIf(device -> !lane.neighbourTable.has(device));
    boolean isNeeded =
        strangers.size() >= STRANGERS_MIN && !lane.isSlow() && context.power().listens();
    lane.setGathering(isNeeded && context.timers.since(context.startedAt) < GATHERING_MAX_MILLIS);
    if (isNeeded) {
      lane.noteStrangers();
      review.after(REVIEW_MILLIS);
    }
    if (!isNeeded || !isQuiet()) turn.cancel();
    else if (lane.isSpeaker() && (server == null || asked.count() > 1)) call();
    else if (!turn.isSet() && whomToAsk() != null && asked.count() < TRIES_MAX)
      turn.after(lane.isSpeaker() ? 0 : lane.turnMillis());
  }

  private boolean isQuiet() {
    return newcomers.perSecond() < NEWCOMERS_PER_SECOND_MAX
        && context.timers.since(askedAt) > 2L * lane.roundTripMillis()
        && !lane.isBusy()
        && !lane.isGivingCatchUp()
        && !lane.isCongested()
        && !lane.rush.wasSeenWithin(Rush.WAKE_MILLIS);
  }

  private @Nullable Neighbour whomToAsk() {
    return lane.isSpeaker() ? server : hub.get();
  }

  private void askWhoIsThere() {
    Neighbour whom = whomToAsk();
    if (whom == null) return;
    if (hasMissedAPart()) askByName(whom);
    else lane.send(Priority.CONTROL, new Item.WhoIs(whom.address(), List.of()));
    noteQuestion();
  }

  /** The hub would not send a lost parcel again for minutes, since nearly all have it. */
  private boolean hasMissedAPart() {
    return !lane.isSpeaker()
        && asked.count() > 0.4
        && 3 * strangers.size() < 2 * lane.neighbourTable.size();
  }

  private void askByName(Neighbour whom) {
    List<DeviceId> all = List.copyOf(strangers.keySet());
    for (int at = 0; at < all.size(); at += DEVICES_PER_CALL) {
      List<DeviceId> some = all.subList(at, Math.min(all.size(), at + DEVICES_PER_CALL));
      lane.send(Priority.CONTROL, new Item.WhoIs(whom.address(), some));
    }
  }

  private void leaveToAnother() {
    turn.cancel();
    askedAt = context.timers.now();
  }

  /** Several ask at once, which is all one try. */
  private void noteQuestion() {
    turn.cancel();
    if (context.timers.since(askedAt) < lane.roundTripMillis()) return;
    askedAt = context.timers.now();
    asked.add(1);
  }

  private void call() {
    List<DeviceId> some = strangers.keySet().stream().limit(DEVICES_PER_CALL).collect(toList());
    lane.send(Priority.RECONCILIATION, new Item.WhoIs(context.self(), some));
    for (DeviceId device : some) {
      int tries = Objects.requireNonNull(strangers.remove(device)) + 1;
      if (tries < TRIES_MAX) strangers.put(device, tries);
    }
  }
}
