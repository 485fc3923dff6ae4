package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import org.jspecify.annotations.Nullable;

/** The ways in which events are looked up by another event, their parent. */
public enum Relation {
  /** An edit or a redaction, by its target. */
  AMENDMENT,
  /** By its target. */
  REACTION,
  /** A message in a thread, by its room. */
  THREAD_REPLY,
  /** By its room. */
  KEEP;

  /** Null if the event is in no relation of this sort. */
  public @Nullable EventId parentOf(Placed placed) {
    return switch (this) {
      case AMENDMENT -> placed.kind().amends() ? placed.target() : null;
      case REACTION -> placed.kind() == Kind.REACTION ? placed.target() : null;
      case THREAD_REPLY -> placed.threadRoot() != null ? placed.room() : null;
      case KEEP -> placed.kind() == Kind.KEEP ? placed.room() : null;
    };
  }
}
