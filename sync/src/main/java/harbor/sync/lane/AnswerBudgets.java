package harbor.sync.lane;

import harbor.sync.held.SyncContext;
import harbor.sync.link.Link;
import java.util.ArrayDeque;

/**
 * The answer budgets of one link's peers. A peer that comes back looks like a new one, so a budget
 * outlives its peer and goes, as spent as it is, to the next. There are never more than the most
 * peers at one time, and a few to spare.
 */
public final class AnswerBudgets {
  /** So that several true newcomers in a row each find a full one. */
  private static final int SPARE = 3;

  private final SyncContext context;
  private final Link.Mode mode;

  /** The longest rested first. */
  private final ArrayDeque<AnswerBudget> vacant = new ArrayDeque<>();

  public AnswerBudgets(SyncContext context, Link.Mode mode) {
    this.context = context;
    this.mode = mode;
  }

  public AnswerBudget take() {
    return vacant.size() > SPARE ? vacant.remove() : new AnswerBudget(context, mode);
  }

  public void handBack(AnswerBudget budget) {
    vacant.add(budget);
  }
}
