package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that a relay has passed on, and the choice among its answers. A liar is always the first
 * to answer. So a keeper's answer ends the search only if it has news for the asker, and no side
 * with a better record has yet to speak.
 *
 * @param <T> whoever waits for the answer
 */
final class ForwardedQuery<T> {
  /** One silent side must not make this node look silent, so each hop is less patient. */
  private static final long PATIENCE_MILLIS = 8_000;

  private static final int PATIENCE_ROUND_TRIPS = 7;
  private static final double PATIENCE_PER_HOP = 0.8;

  record Found(Answer answer, Neighbour side) {
    boolean wantsRoom() {
      return answer.form() == Answer.Form.NO_ROOM;
    }

    /** Whether no stranger's copy may be given in its place. */
    boolean isFinal() {
      return answer.whole() || wantsRoom();
    }

    int worth() {
      return Math.max(answer.count(), answer.names().size());
    }
  }

  final List<T> askers = new ArrayList<>();

  final List<Neighbour> asked;
  private final Question question;
  private final boolean isFlood;
  private final List<Neighbour> silent;
  private final Reputation reputation;
  private final Timers timers;
  private final long startedAt;
  private final double patienceMillis;
  private final List<Found> found = new ArrayList<>();
  private int answers;
  private boolean hasTurned;

  ForwardedQuery(Item.Query query, List<Neighbour> sides, Reputation reputation, Timers timers) {
    this.question = query.question();
    this.isFlood = query.reach() == Item.Query.REACH_MAX;
    this.asked = new ArrayList<>(sides);
    this.silent = new ArrayList<>(sides);
    this.reputation = reputation;
    this.timers = timers;
    startedAt = timers.now();
    long most = PATIENCE_MILLIS + (long) PATIENCE_ROUND_TRIPS * sides.get(0).lane.roundTripMillis();
    patienceMillis =
        sides.size() == 1
            ? Double.POSITIVE_INFINITY
            : most * Math.pow(PATIENCE_PER_HOP, Math.min(query.hops(), Item.Query.REACH_MAX));
  }

  void heard(@Nullable Answer answer, Neighbour side) {
    silent.remove(side);
    if (answer != null) answers++;
    if (answer == null || (question instanceof Question.PageOf && answer.end() == null)) return;
    Found one = new Found(answer, side);
    if (answer.whole() || one.worth() > 0 || one.wantsRoom()) found.add(one);
  }

  /** Whether the one side that was asked has answered, and has no keeper. */
  boolean hasMetDeadEnd() {
    return answers == 1 && !hasTurned && found.stream().noneMatch(Found::isFinal);
  }

  /** One more side is asked, and its answer is weighed against the first. */
  void turnTo(Neighbour side) {
    hasTurned = true;
    asked.add(side);
    silent.add(side);
  }

  boolean isOver() {
    long waited = timers.since(startedAt);
    if (silent.isEmpty() || waited >= patienceMillis) return true;
    Found best = best();
    if (best == null || !best.answer.whole()) return false;
    long record = reputation.rank(best.side);
    return waited >= patienceMillis / 2
        || (hasNews(best) && silent.stream().allMatch(it -> reputation.rank(it) >= record));
  }

  /** Failing a keeper's, it is that of whoever holds most. */
  @Nullable Found best() {
    return found.stream()
        .max(
            Comparator.comparing(this::isNewsOfAFlood)
                .thenComparing(each -> each.answer.whole())
                .thenComparing(this::hasNews)
                .thenComparing(each -> reputation.rank(each.side), Comparator.reverseOrder())
                .thenComparingInt(Found::worth))
        .orElse(null);
  }

  /** A flood is a search for what the nearest keepers lack, so there news outranks their word. */
  boolean isNewsOfAFlood(Found each) {
    return isFlood && hasNews(each);
  }

  private boolean hasNews(Found each) {
    return !each.answer.names().isEmpty()
        || (question instanceof Question.Compare mine && each.answer.count() > mine.count());
  }
}
