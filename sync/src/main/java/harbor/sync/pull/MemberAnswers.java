package harbor.sync.pull;

import harbor.room.window.PageQuery;
import harbor.sync.frame.Answer;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pages of members that were lately given. A hall's phones all ask for the same ones, and each
 * takes a read for every member. They hold only hints, and prove nothing, so an old one does no
 * harm: its asker's sweep finds what has happened since.
 */
final class MemberAnswers {
  /** Two rooms of 30,000. Each page takes about 5 kB, and 32 at most. */
  private static final int PAGES_MAX = 128;

  private static final long KEPT_MILLIS = 60_000;

  private record Key(PageQuery.Members query, long period) {}

  private final Timers timers;
  private final Map<Key, byte[]> encoded = new BoundedMap<>(PAGES_MAX);

  MemberAnswers(Timers timers) {
    this.timers = timers;
  }

  @Nullable Answer recall(PageQuery.Members query) {
    byte[] bytes = encoded.get(keyOf(query));
    return bytes == null ? null : Answer.decode(bytes);
  }

  /** The last page of a room is still growing, and is left out. */
  void remember(PageQuery.Members query, Answer answer) {
    if (answer.end() != null && answer.end().start().time() > 0)
      encoded.put(keyOf(query), answer.encode());
  }

  private Key keyOf(PageQuery.Members query) {
    return new Key(query, Math.floorDiv(timers.now(), KEPT_MILLIS));
  }
}
