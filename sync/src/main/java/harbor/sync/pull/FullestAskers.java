package harbor.sync.pull;

import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import java.util.Map;
import java.util.Optional;

/**
 * For each room, who holds the most of those that have asked for it on a broadcast link. Nobody
 * subscribes there, so this is all that a hub knows of the members of a room that it is not in.
 */
final class FullestAskers {
  private static final int ROOMS_MAX = 1_024;
  private static final long SILENT_MILLIS_MAX = 120_000;

  private record Asker(Neighbour side, Question.Compare question) {
    boolean hasNewsFor(Question.Compare other) {
      if (!other.range().equals(Range.ALL)) return false;
      if (question.count() != other.count()) return question.count() > other.count();
      return !question.sums().isEmpty()
          && !other.sums().isEmpty()
          && !question.sums().get(0).equals(other.sums().get(0));
    }
  }

  private final Map<Integer, Asker> byTopic = new BoundedMap<>(ROOMS_MAX);

  void note(Question question, Neighbour asker) {
    if (asker.lane.isBroadcast()
        && question instanceof Question.Compare compare
        && compare.range().equals(Range.ALL)
        && aheadOf(question).filter(other -> !other.device.equals(asker.device)).isEmpty())
      byTopic.put(question.topic(), new Asker(asker, compare));
  }

  /** One who must hold something that the question's asker lacks. */
  Optional<Neighbour> aheadOf(Question question) {
    return Optional.ofNullable(byTopic.get(question.topic()))
        .filter(best -> best.side.lane.isOpen() && best.side.silentMillis() < SILENT_MILLIS_MAX)
        .filter(best -> question instanceof Question.Compare theirs && best.hasNewsFor(theirs))
        .map(Asker::side);
  }
}
