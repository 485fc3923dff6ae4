package harbor.matrix.stage;

import static java.util.stream.Collectors.toList;

import harbor.matrix.stage.Mark.Status;
import harbor.matrix.stage.StageItem.Question;
import harbor.matrix.stage.StageItem.TalliedPoll;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One talk's questions and polls, and which of them its screens show. */
public final class Stage {
  private final List<Question> questions = new ArrayList<>();
  private final List<TalliedPoll> polls = new ArrayList<>();
  private @Nullable StageItem questionUp;
  private @Nullable StageItem pollUp;
  private @Nullable OrderKey lastDecision;

  /** Only the one that was put up last can be up, so that no earlier one comes back by itself. */
  Stage(List<StageItem> items) {
    OrderKey questionUpSince = null;
    OrderKey pollUpSince = null;
    for (StageItem item : items) {
      Mark mark = item.mark();
      if (mark != null) noteDecision(mark.reaction().order());
      if (item instanceof Question question) {
        questions.add(question);
        if (!isLater(question.lastPutUp(), questionUpSince)) continue;
        questionUpSince = question.lastPutUp();
        questionUp = mark != null && mark.status() == Status.UP ? item : null;
      } else if (item instanceof TalliedPoll poll) {
        polls.add(poll);
        Reaction closing = poll.lastPutUp() == null ? null : poll.tally().closing();
        noteDecision(closing == null ? poll.lastPutUp() : closing.order());
        if (!isLater(poll.lastPutUp(), pollUpSince)) continue;
        pollUpSince = poll.lastPutUp();
        pollUp = item;
      }
    }
    questions.sort(
        Comparator.<Question, Status>comparing(this::statusOf)
            .thenComparing(each -> -each.votes().size())
            .thenComparing(Question::order));
    polls.sort(Comparator.comparing(TalliedPoll::order).reversed());
  }

  private void noteDecision(@Nullable OrderKey order) {
    if (isLater(order, lastDecision)) lastDecision = order;
  }

  private static boolean isLater(@Nullable OrderKey one, @Nullable OrderKey other) {
    return one != null && (other == null || one.compareTo(other) > 0);
  }

  /** By status, then the most votes first, and then the earliest. */
  public List<Question> questions() {
    return questions;
  }

  /** The latest first. */
  public List<TalliedPoll> polls() {
    return polls;
  }

  @SuppressWarnings("ReferenceEquality") // An item's votes are too many to compare.
  public Status statusOf(StageItem item) {
    boolean isUp = item == questionUp || item == pollUp;
    return isUp && item.status() == Status.APPROVED ? Status.UP : item.status();
  }

  /**
   * Those that this event has taken the place of, and that would come back if its own item were
   * deleted. That erases the item's words, which alone say what it was and for which talk.
   */
  public List<EventId> displacedBy(OrderKey act) {
    List<StageItem> rivals = new ArrayList<>();
    if (questionUp != null && act.equals(questionUp.lastPutUp())) rivals.addAll(questions);
    if (pollUp != null && act.equals(pollUp.lastPutUp())) rivals.addAll(polls);
    return rivals.stream()
        .filter(each -> statusOf(each) == Status.APPROVED && wasLeftUp(each))
        .map(StageItem::id)
        .collect(toList());
  }

  private static boolean wasLeftUp(StageItem item) {
    Mark mark = item.mark();
    return item instanceof TalliedPoll || (mark != null && mark.status() == Status.UP);
  }

  /** The last mark, closing or poll of a chair. A node that lacks it is behind her. */
  public @Nullable OrderKey lastDecision() {
    return lastDecision;
  }
}
