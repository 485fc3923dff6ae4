package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.RoomHints;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sweep of all that a neighbour holds in a range of clocks, whatever the room. It goes from old
 * to new, so that an event comes after what it needs.
 */
public final class StoreSweep extends Sweep {
  /**
   * Where to look.
   *
   * @param lead how many more events the source is thought to hold there
   * @param salt that of the digest which differed
   */
  public record Plan(Range range, int lead, int salt) {}

  /** Whoever wants the sweep. Where it is asked, {@code false} ends the sweep. */
  public interface Owner {
    /** The source holds so many events in a range. */
    boolean counted(Range range, int count);

    /** In all, this node has turned out to lack at least so many, and the source so many. */
    boolean admits(int lacking, int surplus);

    /** Returns whether the event, which this node lacks, is being fetched already. */
    boolean named(int hint);

    void ended(StoreSweep sweep);
  }

  /** Whoever is asked by one with so many more events sweeps that one in turn. */
  public static final int FAR_FROM = Question.Compare.SUMS_MAX;

  /** A round trip costs more than the sums for so many differences that cancel in the counts. */
  private static final int SLACK = 6;

  private static final int EVENTS_PER_HELPER = 100;
  private static final int QUESTIONS_AT_ONCE = 16;
  private static final int LISTED_ON_SLOW_AIR = 600;

  private final Owner owner;
  private final Plan plan;
  private final long beganAt;
  private List<DeviceId> helpers = List.of();
  private int lacking;
  private int surplus;
  private boolean wasPassedOver;
  private boolean wasFull;
  private boolean isFarAhead;

  StoreSweep(Means means, Neighbour source, Plan plan, Owner owner) {
    this(means, source, 0, plan, owner);
  }

  private StoreSweep(Means means, Neighbour source, int reach, Plan plan, Owner owner) {
    super(
        means,
        source,
        reach,
        Question.STORE,
        new Stretch(plan.range, plan.lead, expected(plan, source.lane)));
    this.owner = owner;
    this.plan = plan;
    this.beganAt = context.timers.now();
  }

  /** One of the store of whichever server the neighbour leads to. */
  static StoreSweep through(Means means, Neighbour relay, Owner owner) {
    Plan all = new Plan(Range.ALL, 0, 0);
    return new StoreSweep(means, relay, 1, all, owner);
  }

  private static int expected(Plan plan, Lane lane) {
    int counted = Math.abs(plan.lead);
    if (counted >= Question.Compare.SUMS_MAX) return counted;
    int inFlight = plan.range.to() == Range.ALL.to() ? inFlight(lane) : 0;
    return Math.min(Question.Compare.SUMS_MAX - 1, counted + inFlight + SLACK);
  }

  /** About how many events come while a question is on its way. */
  public static int inFlight(Lane lane) {
    return (int) (lane.traffic.perSecond() * lane.roundTripMillis() / 1_000);
  }

  public long beganAt() {
    return beganAt;
  }

  /** About how many events it has yet to bring. None while the source leaves it unanswered. */
  public int expectedCount() {
    if (!hasOpened() && context.timers.since(beganAt) > 2L * source.lane.bulkRoundTripMillis())
      return 0;
    return Math.max(fetchJob.awaitedCount(), plan.lead - fetchJob.gained() - fetchJob.missed());
  }

  public int orderedCount() {
    return fetchJob.awaitedCount();
  }

  /** How many of this node's events the source has turned out to lack. */
  public int surplusCount() {
    return surplus;
  }

  /** After its end: whether this node holds all that the source held when the sweep began. */
  public boolean hasProved() {
    return !hasFailed() && !wasFull && fetchJob.missed() == 0 && plan.range.equals(Range.ALL);
  }

  /** After its end: whether the source was listing for another, who may be fetching the same. */
  public boolean wasPassedOver() {
    return wasPassedOver;
  }

  /** Events that are refused here must not hold up those behind them, however many they are. */
  @Override
  int missedMax() {
    return Question.Compare.LISTED_MAX + fetchJob.gained();
  }

  @Override
  boolean advance() {
    boolean isOver = super.advance();
    if (isOver) owner.ended(this);
    return isOver;
  }

  @Override
  boolean putsOff(Stretch next, @Nullable RoomHints mine) {
    // Smaller figures are guesses. What the counts do not explain is missing on both sides.
    int hidden =
        next.differences() < Question.Compare.SUMS_MAX
            ? 0
            : (next.differences() - Math.abs(next.lead())) / 2;
    if (!owner.admits(lacking + hidden + Math.max(0, next.lead()), surplus + hidden)) fail();
    return hasFailed();
  }

  @Override
  boolean heeds(Stretch stretch, Answer answer) {
    isFarAhead |= context.held.count(stretch.range()) - answer.count() >= 2 * FAR_FROM;
    wasPassedOver |= answer.form() == Answer.Form.BUSY;
    helpers = source.lane.isBroadcast() ? answer.helpers() : List.of();
    return !hasFailed() && owner.counted(stretch.range(), answer.count());
  }

  @Override
  void order(Answer answer, List<Integer> hints, boolean urgent, boolean spreads) {
    lacking += hints.size();
    if (!owner.admits(lacking, surplus)) {
      fail();
      return;
    }
    List<Neighbour> givers = new ArrayList<>(List.of(source));
    for (DeviceId helper : helpers)
      if (givers.size() <= hints.size() / EVENTS_PER_HELPER)
        givers.add(source.lane.neighbourTable.named(helper));
    if (givers.size() > 1) fetchJob.dealTo(givers);
    for (int hint : hints) {
      if (owner.named(hint)) fetchJob.await(hint);
      else if (context.canStore()) fetchJob.add(hint, source, urgent, spreads);
      else wasFull = true;
    }
  }

  /** One who is sweeping this node, or is about to, finds them by itself. */
  @Override
  void offerLater(int count, List<Integer> hints) {
    surplus += count;
    boolean isSweeping = source.standing().sweptAt > beganAt - source.lane.bulkRoundTripMillis();
    if (reach > 0 || (!isSweeping && !isFarAhead)) super.offerLater(count, hints);
  }

  /** Repairs of other rooms are in no hurry. */
  @Override
  long newsMillis() {
    return 2_000 + 5L * source.lane.roundTripMillis();
  }

  @Override
  int listedMax() {
    Lane lane = source.lane;
    return lane.isBroadcast() && (lane.isSlow() || lane.isAsleep() || source.isAsleep())
        ? LISTED_ON_SLOW_AIR
        : Question.Compare.LISTED_MAX;
  }

  @Override
  int questionsAtOnce() {
    return QUESTIONS_AT_ONCE;
  }

  @Override
  long checkOf(Range range) {
    return context.held.check(range, plan.salt);
  }

  @Override
  boolean isUrgent(Stretch stretch) {
    return false;
  }

  @Override
  boolean wantsNeeds(Stretch stretch, int count) {
    return false;
  }

  @Override
  boolean spreads(Stretch stretch, Answer answer) {
    return true;
  }
}
