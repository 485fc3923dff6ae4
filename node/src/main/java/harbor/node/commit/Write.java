package harbor.node.commit;

import harbor.room.Refused;
import harbor.room.event.Event;
import org.jspecify.annotations.Nullable;

/** Something that a client wants on disk. It is told the outcome once that is certain. */
public interface Write {
  /** Does the writing, inside a group that may still fail. Returns how to confirm it. */
  Runnable apply(Group group) throws Refused;

  void refuse(Refused refusal);

  /** The event that it brings, if that was signed elsewhere and so has to be checked. */
  default @Nullable Event incoming() {
    return null;
  }
}
