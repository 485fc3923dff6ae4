package harbor.matrix.session;

import harbor.node.time.Clock;
import harbor.room.identity.UserId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Who has called lately. Any thread may call it. */
final class ActiveUsers {
  /** Longer than the longest poll, during which a client that is there makes no call. */
  private static final long LATELY_MILLIS = 360_000;

  private static final long PRECISION_MILLIS = 10_000;

  private final Clock clock;
  private final Map<UserId, Long> calledAt = new ConcurrentHashMap<>();

  ActiveUsers(Clock clock) {
    this.clock = clock;
  }

  Session note(Session session) {
    long now = clock.steadyMillis();
    Long last = calledAt.get(session.user());
    if (last == null || now - last > PRECISION_MILLIS) calledAt.put(session.user(), now);
    return session;
  }

  /** Cheap, and may count some who have gone. */
  int roughCount() {
    return calledAt.size();
  }

  int countWithout(@Nullable Session owner) {
    long now = clock.steadyMillis();
    calledAt.values().removeIf(at -> now - at > LATELY_MILLIS);
    return calledAt.size() - (owner != null && calledAt.containsKey(owner.user()) ? 1 : 0);
  }
}
