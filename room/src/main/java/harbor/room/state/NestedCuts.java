package harbor.room.state;

import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets an event outlast any number of honest removals or demotions, although a verdict reads only
 * {@link #READ_MAX} cuts. An honest cut keeps all that the one before it kept. That is checked once
 * for each cut, and then whatever the last one that is read keeps, all the later ones keep too.
 */
final class NestedCuts {
  /**
   * How many of its sender's removals, or demotions, are read for one event. Unless they are
   * nested, a later one takes it whatever its cut says, as its author could have chosen to.
   */
  static final int READ_MAX = 32;

  /** Of the steps before {@code end}, each after {@code start} keeps all that the last did. */
  private static final class Run {
    int start;
    int end = 1;
    final List<Step> steps;

    Run(List<Step> steps) {
      this.steps = steps;
    }
  }

  private final Cuts cuts;

  /** One for each of a walk's lists of a user's removals or demotions, which only grow. */
  private final Map<UserId, List<Run>> lastRuns = new HashMap<>();

  NestedCuts(Cuts cuts) {
    this.cuts = cuts;
  }

  /** The steps that bind an event, which are the last of them all, less those that must keep it. */
  List<Step> toRead(List<Step> binding, List<Step> all, Placed event) {
    if (binding.size() <= READ_MAX) return binding;
    int lastRead = all.size() - binding.size() + READ_MAX - 1;
    // A node that holds only the newest talk could not check the nesting, so talk is spared that.
    // Whatever the last cut that is read keeps was signed before it, and so is not backdated.
    boolean areNested =
        event.event().isTalk() || startOfLastRun(all, event.roomEvent().sender()) <= lastRead;
    boolean areKept = areNested && all.get(lastRead).keeps(event, cuts);
    return areKept ? binding.subList(0, READ_MAX) : binding;
  }

  /**
   * A position in the walk, or 0. An event that was judged before it, and has outlasted all but the
   * last of these steps, is sure to outlast that one too.
   */
  int unaffectedBefore(List<Step> all, UserId user) {
    int first = all.size() - READ_MAX - 2;
    return first >= 0 && startOfLastRun(all, user) < all.size() - 1 ? all.get(first).position() : 0;
  }

  @SuppressWarnings("ReferenceEquality") // Two lists that are equal now may grow apart.
  private Run lastRunIn(List<Step> all, UserId user) {
    List<Run> runs = lastRuns.computeIfAbsent(user, unused -> new ArrayList<>());
    for (Run run : runs) if (run.steps == all) return run;
    runs.add(new Run(all));
    return runs.get(runs.size() - 1);
  }

  private int startOfLastRun(List<Step> all, UserId user) {
    Run run = lastRunIn(all, user);
    for (; run.end < all.size(); run.end++) {
      if (!all.get(run.end).keepsAllOf(all.get(run.end - 1), user, cuts)) run.start = run.end;
    }
    return run.start;
  }
}
