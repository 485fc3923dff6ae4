package harbor.matrix.view;

import harbor.room.Entry;
import harbor.room.History;
import org.jspecify.annotations.Nullable;

/** How far talk that a cut has withdrawn has come back. */
public enum Restoration {
  /** It counts only because a {@code KEEP} lists it. */
  DONE;

  static @Nullable Restoration of(Entry entry, History history) {
    return history.isRestored(entry.placed()) ? DONE : null;
  }
}
