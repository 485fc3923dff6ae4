package harbor.cli.export;

import harbor.matrix.stage.Tally;
import harbor.room.event.Attachment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.identity.UserId;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message as it stands now, or an act of moderation in words.
 *
 * @param time by the sender's clock, which may be wrong
 * @param removed why a message has no text: "deleted", or the verdict that withdrew it
 * @param unwitnessed whether only its sender vouches that it was written while she could post
 * @param reactions how many people gave each
 * @param closed set if it is a poll that is closed
 */
record Item(
    EventId id,
    Kind kind,
    Instant time,
    UserId sender,
    String name,
    @Nullable String text,
    @Nullable EventId replyTo,
    boolean edited,
    @Nullable String removed,
    boolean unwitnessed,
    Map<String, Integer> reactions,
    Tally.@Nullable Drift closed,
    @Nullable Attachment attachment) {
  static final String DELETED = "deleted";

  boolean isMessage() {
    return kind == Kind.MESSAGE;
  }

  /** What is to be said of a closed poll. */
  @Nullable String closing() {
    if (closed == null) return null;
    return closed == Tally.Drift.NONE ? "closed" : "closed, and the result has changed since";
  }

  boolean isWithdrawn() {
    return removed != null && !removed.equals(DELETED);
  }
}
