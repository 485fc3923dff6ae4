package harbor.room;

import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * One line of a timeline.
 *
 * @param edit the latest accepted edit that is not itself redacted; none once the event is
 * @param redaction the earliest accepted redaction of it, or else of the message that it edits; the
 *     content is then not to be shown
 */
public record Entry(
    Placed placed, Verdict verdict, @Nullable Placed edit, @Nullable Placed redaction) {}
