package harbor.matrix.session;

import harbor.node.time.Clock;
import harbor.room.identity.UserId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Who is here, going by their calls. Any thread may call it. */
public final class ActiveUsers {
  /** An open stream counts as a call this often. */
  public static final long STREAM_GAP_MILLIS = 4_000;

  /** Longer than the longest poll, during which a client that is there makes no call. */
  private static final long LATELY_MILLIS = 360_000;

  /** A page that keeps its key has a stream at its host, and only passes by the others. */
  private static final long PAGE_LATELY_MILLIS = 10_000;

  private static final long PRECISION_MILLIS = 1_000;

  private final Clock clock;
  private final Map<UserId, Long> hereUntil = new ConcurrentHashMap<>();
  private volatile long sweepDueAt = Long.MIN_VALUE;

  ActiveUsers(Clock clock) {
    this.clock = clock;
  }

  Session note(Session session) {
    long until =
        clock.steadyMillis() + (session.keyInBrowser() ? PAGE_LATELY_MILLIS : LATELY_MILLIS);
    Long known = hereUntil.get(session.user());
    if (known == null || until - known > PRECISION_MILLIS)
      hereUntil.merge(session.user(), until, Math::max);
    return session;
  }

  int roughCount() {
    long now = clock.steadyMillis();
    if (now >= sweepDueAt) {
      sweepDueAt = now + PRECISION_MILLIS;
      hereUntil.values().removeIf(until -> until < now);
    }
    return hereUntil.size();
  }

  int countWithout(@Nullable Session owner) {
    return roughCount() - (owner != null && hereUntil.containsKey(owner.user()) ? 1 : 0);
  }
}
