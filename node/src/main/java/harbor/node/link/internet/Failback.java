package harbor.node.link.internet;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Says when a gateway is to go back to a home server that it prefers to its present one. That
 * server must answer two calls in a row, so it has had the time between them to catch up.
 */
final class Failback {
  private static final int DOUBLINGS_MAX = 6;

  /** A return has failed if its stream ends within so many of the shortest gaps. */
  private static final int GAPS_ON_TRIAL = 10;

  private final long gapMillis;
  private Set<HomeAddress> answeredBefore = Set.of();
  private Set<HomeAddress> answered = new HashSet<>();
  private List<HomeAddress> preferred = List.of();
  private int failedReturns;
  private boolean isReturning;

  Failback(long gapMillis) {
    this.gapMillis = gapMillis;
  }

  /** Calls those addresses for as long as this new stream is open. */
  void watch(Channel stream, List<HomeAddress> better) {
    forget();
    preferred = List.copyOf(better);
    if (isReturning) {
      failedReturns = Math.min(failedReturns + 1, DOUBLINGS_MAX);
      repeatWhileOpen(stream, GAPS_ON_TRIAL * gapMillis, () -> failedReturns = 0);
    }
    isReturning = false;
    if (!better.isEmpty()) repeatWhileOpen(stream, gapMillis << failedReturns, this::call);
  }

  void forget() {
    preferred = List.of();
    answeredBefore = Set.of();
    answered = new HashSet<>();
  }

  /** The address has answered. Returns whether to move to it. */
  boolean movesTo(HomeAddress address) {
    if (preferred.contains(address)) answered.add(address);
    isReturning = answeredBefore.contains(address);
    return isReturning;
  }

  private void call() {
    answeredBefore = answered;
    answered = new HashSet<>();
    preferred.forEach(HomeAddress::attempt);
  }

  private static void repeatWhileOpen(Channel stream, long millis, Runnable task) {
    Future<?> repeats =
        stream.eventLoop().scheduleWithFixedDelay(task, millis, millis, TimeUnit.MILLISECONDS);
    stream.closeFuture().addListener(closed -> repeats.cancel(false));
  }
}
