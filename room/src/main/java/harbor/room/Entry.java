package harbor.room;

import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One line of a timeline.
 *
 * @param edit the latest edit that applies and is not itself redacted; none once the event is
 * @param redaction the earliest redaction of it that counts, or else of the message that it edits;
 *     the content is then not to be shown
 * @param foldedEdit of an accepted message: a later edit that is unwitnessed, and so does not apply
 */
public record Entry(
    Placed placed,
    Verdict verdict,
    @Nullable Placed edit,
    @Nullable Placed redaction,
    @Nullable Placed foldedEdit) {
  public Entry(Placed placed, Verdict verdict, @Nullable Placed edit, @Nullable Placed redaction) {
    this(placed, verdict, edit, redaction, null);
  }

  /** Whether it is a message that stands in its place folded and labelled. */
  public boolean isUnwitnessed() {
    return verdict == Verdict.UNWITNESSED && placed.kind() == Kind.MESSAGE;
  }

  /** Whether it is a line of its room's timeline, folded or not. */
  public boolean isShown() {
    return verdict.shows(placed.kind());
  }
}
