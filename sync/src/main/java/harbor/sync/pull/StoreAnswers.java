package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers sweeps of the store. Forty who have come back together lack the same, and all hear the
 * events that one of them asks for. So on a broadcast lane only the first gets a long listing.
 */
final class StoreAnswers {
  /** A question that fills its frame pays for so many names. */
  private static final int PAID_NAMES = 100;

  private static final int LONG_FROM = 200;

  /** The first may be a liar, so nobody is sent away twice in this time. */
  private static final long PASSED_OVER_MILLIS = 30_000;

  private static final long OLD_NEIGHBOUR_MILLIS = 60_000;
  private static final long SILENT_MAX_MILLIS = 180_000;

  private final SyncContext context;
  private final QueryEvaluator queryEvaluator;
  private @Nullable Neighbour lastAsker;
  private long listedAt = Timers.LONG_AGO;

  StoreAnswers(SyncContext context, QueryEvaluator queryEvaluator) {
    this.context = context;
    this.queryEvaluator = queryEvaluator;
  }

  /** Null if the answer must wait. */
  @Nullable Answer answer(Question.Compare asked, Neighbour asker, boolean whole) {
    asker.standing().sweptAt = context.timers.now();
    int listed =
        asker.lane.budget.isShortOfNames() ? Math.min(asked.listed(), PAID_NAMES) : asked.listed();
    Answer answer =
        queryEvaluator.answer(
            new Question.Compare(
                asked.topic(),
                asked.range(),
                asked.count(),
                asked.sums(),
                listed,
                false,
                asked.check()),
            whole);
    if (answer == null || answer.names().size() <= LONG_FROM || !asker.lane.isBroadcast())
      return answer;
    if (hasCrossedAnother(asker)) {
      asker.standing().passedOverAt = context.timers.now();
      return Answer.bare(Answer.Form.BUSY, true, answer.count());
    }
    lastAsker = asker;
    listedAt = context.timers.now();
    return answer.with(helpers(asker));
  }

  private boolean hasCrossedAnother(Neighbour asker) {
    Lane lane = asker.lane;
    return lastAsker != null
        && lastAsker != asker
        && lastAsker.lane == lane
        && (context.timers.since(listedAt) < 2L * lane.bulkRoundTripMillis()
            || lane.isBusy()
            || lane.isGivingCatchUp())
        && context.timers.since(asker.standing().passedOverAt) > PASSED_OVER_MILLIS;
  }

  /** One radio is slower than its channel, so those who were here before the asker take shares. */
  private List<DeviceId> helpers(Neighbour asker) {
    Lane lane = asker.lane;
    List<DeviceId> helpers = new ArrayList<>();
    if (lane.isHurried() || context.held.hasJustCaughtUp()) return helpers;
    long knownMin = Math.min(asker.knownMillis() + 5_000, OLD_NEIGHBOUR_MILLIS);
    for (Neighbour each :
        lane.neighbourTable.latest(
            Answer.HELPERS_MAX,
            other ->
                other != asker
                    && other.knownMillis() > knownMin
                    && other.silentMillis() < SILENT_MAX_MILLIS)) helpers.add(each.device);
    return helpers;
  }
}
