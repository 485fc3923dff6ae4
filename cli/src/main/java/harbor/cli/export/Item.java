package harbor.cli.export;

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
    @Nullable Attachment attachment) {
  static final String DELETED = "deleted";

  boolean isMessage() {
    return kind == Kind.MESSAGE;
  }

  boolean isWithdrawn() {
    return removed != null && !removed.equals(DELETED);
  }
}
