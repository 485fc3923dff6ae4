package harbor.matrix.api;

import harbor.matrix.http.MatrixError;
import harbor.matrix.http.RateLimit;
import harbor.matrix.view.HouseRules.Limit;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.Room;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The brake on spam: a token bucket for each attendee's messages, and one for her new rooms. It
 * comes before anything is signed or drafted, so it changes no verdict. Any thread may call it.
 */
final class SendLimits {
  /** A third of a period's count may come at once. */
  private static final int BURSTS_IN_A_PERIOD = 3;

  /** Only those who have yet to rest are kept, at under 100 bytes each. */
  private static final int SENDERS_MAX = 32_768;

  private static final long REREAD_MILLIS = 1_000;

  /** Reports have buckets of their own, so that new conversations cannot use them up. */
  enum Deed {
    MESSAGE(Limit.MESSAGES, "messages", "You are sending too fast. Wait a moment."),
    ROOM(Limit.ROOMS, "rooms", "You have begun many rooms or conversations. Try again later."),
    REPORT(Limit.ROOMS, "reports", "You have made many reports. Please go to the staff in person.");

    private final Limit limit;
    private final String word;
    private final String refusal;

    Deed(Limit limit, String word, String refusal) {
      this.limit = limit;
      this.word = word;
      this.refusal = refusal;
    }
  }

  /**
   * @param buckets null for no limit
   */
  private record Rate(int count, @Nullable RateLimit buckets) {}

  private final Node node;
  private final Clock clock;
  private final AtomicLong readAtMillis;
  // By the deed's ordinal.
  private volatile List<Rate> rates;

  SendLimits(Node node, Clock clock) {
    this.node = node;
    this.clock = clock;
    this.readAtMillis = new AtomicLong(clock.steadyMillis());
    this.rates = ratesIn(null, List.of());
    node.tell(this::read);
  }

  /**
   * Does it, unless she must wait. What the node refuses costs her nothing, since an outbox tries
   * such things again and again.
   *
   * @throws MatrixError with the time to wait
   */
  <T> CompletableFuture<T> within(
      Deed deed, int count, Exchange exchange, Supplier<CompletableFuture<T>> doing) {
    Badge badge = exchange.session().device().enrolment().badge();
    if (badge.role() != Role.ATTENDEE) return doing.get();
    rereadIfDue();
    RateLimit buckets = rates.get(deed.ordinal()).buckets();
    if (buckets == null) return doing.get();
    UserId user = badge.user();
    long waitMillis = buckets.spendOrWait(user, count);
    if (waitMillis > 0)
      throw new MatrixError(429, "M_LIMIT_EXCEEDED", deed.refusal)
          .retryAfter(waitMillis)
          .with("chat.harbor.limit", deed.word);
    return CompletableFuture.completedFuture(doing)
        .thenCompose(Supplier::get)
        .whenComplete(
            (done, failure) -> {
              if (failure != null) buckets.refund(user, count);
            });
  }

  /** No send waits for the answer. */
  private void rereadIfDue() {
    long now = clock.steadyMillis();
    long last = readAtMillis.get();
    if (now - last >= REREAD_MILLIS && readAtMillis.compareAndSet(last, now)) node.tell(this::read);
  }

  private void read(Replica replica) {
    List<Room> announcements = replica.history().publicRooms().announcements();
    rates = ratesIn(announcements.isEmpty() ? null : announcements.get(0), rates);
  }

  private List<Rate> ratesIn(@Nullable Room announcements, List<Rate> before) {
    List<Rate> found = new ArrayList<>();
    for (Deed deed : Deed.values()) {
      Limit limit = deed.limit;
      int count = limit.countIn(announcements == null ? null : announcements.setting(limit.key));
      Rate known = before.isEmpty() ? null : before.get(deed.ordinal());
      found.add(known != null && known.count() == count ? known : rateOf(count, limit));
    }
    return found;
  }

  private Rate rateOf(int count, Limit limit) {
    if (count == 0) return new Rate(0, null);
    int burst = Math.max(1, count / BURSTS_IN_A_PERIOD);
    double gapMillis = (double) limit.periodMillis / count;
    return new Rate(count, new RateLimit(burst, gapMillis, SENDERS_MAX, clock));
  }
}
