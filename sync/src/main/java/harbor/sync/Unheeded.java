package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.time.Latest;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What a partial phone lacks of the listings that it has let go by. They say nothing of its own
 * rooms. But one digest can end its being partial, and then they are gaps like any other.
 */
final class Unheeded {
  private static final long MEMORY_MILLIS = 30_000;

  private final Local local;
  private final Map<Integer, Long> namedAt = new Latest<>(32);

  Unheeded(Local local) {
    this.local = local;
  }

  void note(Item.Listing listing) {
    for (int hint : listing.hints())
      if (!local.held.hasHint(hint)) namedAt.put(hint, local.timers.now());
  }

  /** When an event that is still missing was last named, if one has been lately. */
  OptionalLong spokenOfAt() {
    if (namedAt.isEmpty()) return OptionalLong.empty();
    namedAt.keySet().removeIf(local.held::hasHint);
    namedAt.values().removeIf(at -> local.timers.since(at) > MEMORY_MILLIS);
    return namedAt.values().stream().mapToLong(Long::longValue).max();
  }
}
