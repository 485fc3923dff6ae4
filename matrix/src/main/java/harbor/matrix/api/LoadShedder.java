package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import harbor.matrix.http.RateLimit;
import harbor.node.Node;
import harbor.node.time.Clock;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Refuses talk while the node or its readers are behind, since more would only make all of it
 * later. Those who talk most are refused first, and organisers never. Any thread may call it.
 */
final class LoadShedder {
  /** From this delay on, each attendee has a ration. */
  static final long RATIONED_FROM_MILLIS = 400;

  static final long REFUSED_FROM_MILLIS = 1_000;
  static final int RATION_BURST = 2;
  private static final long RATION_GAP_MILLIS = 10_000;

  private final LongSupplier delayMillis;
  private final RateLimit rations;

  LoadShedder(LongSupplier delayMillis, Clock clock) {
    this.delayMillis = delayMillis;
    this.rations = new RateLimit(RATION_BURST, RATION_GAP_MILLIS, clock);
  }

  /** How long the node's thread has left a question unanswered. Each look asks the next. */
  static LongSupplier delayOf(Node node) {
    long none = Long.MIN_VALUE;
    AtomicLong askedAt = new AtomicLong(none);
    return () -> {
      long now = Clock.SYSTEM.steadyMillis();
      if (askedAt.compareAndSet(none, now)) node.tell(replica -> askedAt.set(none));
      long since = askedAt.get();
      return since == none ? 0 : now - since;
    };
  }

  /**
   * @throws MatrixError if the user is to come back later
   */
  void admit(UserId user, Role role) {
    long delay = delayMillis.getAsLong();
    if (role != Role.ATTENDEE || delay <= RATIONED_FROM_MILLIS) return;
    // Spread, so that those who were refused together do not return together.
    if (delay > REFUSED_FROM_MILLIS || !rations.trySpend(user))
      throw MatrixError.overloaded()
          .retryAfter(delay + ThreadLocalRandom.current().nextLong(delay));
  }
}
