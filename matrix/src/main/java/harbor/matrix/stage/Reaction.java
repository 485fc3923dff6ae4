package harbor.matrix.stage;

import harbor.matrix.poll.Poll;
import harbor.room.Entry;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import org.jspecify.annotations.Nullable;

/** A reaction that counts. */
public record Reaction(OrderKey order, UserId sender, String key) {
  /** Null if it is something else, deleted, illegible or not accepted. */
  public static @Nullable Reaction in(Entry entry) {
    return entry.placed().roomEvent().body() instanceof Body.Reaction reaction
            && entry.verdict().isAccepted()
            && entry.redaction() == null
            && !Poll.isIllegible(entry.placed())
        ? new Reaction(entry.placed().key(), entry.placed().roomEvent().sender(), reaction.key())
        : null;
  }

  public EventId id() {
    return order.id();
  }
}
