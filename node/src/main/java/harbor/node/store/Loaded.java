package harbor.node.store;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A part of a store. It is read when first needed, and again after a rollback of its writes. */
final class Loaded<P extends StorePart> {
  private final CommitGroup group;
  private final Function<CommitGroup, P> load;
  private @Nullable P part;

  Loaded(CommitGroup group, Function<CommitGroup, P> load) {
    this.group = group;
    this.load = load;
  }

  /** After its table was emptied. A rollback makes the new part stale in turn. */
  void reload() {
    part = null;
    group.join(get().table());
  }

  P get() {
    // The stale one goes first: there may not be memory for two.
    if (part != null && part.table().isStale()) part = null;
    if (part == null) part = load.apply(group);
    return part;
  }
}
