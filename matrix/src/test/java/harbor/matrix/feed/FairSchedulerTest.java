package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.Clocks;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private final List<String> begun = new ArrayList<>();
  private final Map<String, CompletableFuture<Long>> work = new HashMap<>();
  private final Map<Long, Runnable> timers = new HashMap<>();
  private long nowMillis;
  private final FairScheduler turns =
      new FairScheduler(1, Clocks.reading(() -> nowMillis), timers::put);

  /** Its first letter is its user. */
  private void ask(String... names) {
    for (String name : names) {
      turns.take(
          new UserId(name.charAt(0)),
          () -> {
            begun.add(name);
            return work.computeIfAbsent(name, same -> new CompletableFuture<>());
          });
    }
  }

  private void end(String name, long restMillis) {
    requireNonNull(work.get(name)).complete(restMillis);
  }

  @Test
  void usersAlternateHoweverMuchOneHasAsked() {
    ask("a1", "a2", "a3", "b1", "b2");
    for (int i = 0; i < 4; i++) end(begun.get(i), 0);

    assertThat(begun).containsExactly("a1", "b1", "a2", "b2", "a3");
  }

  @Test
  void aRestHoldsUpOnlyItsUserAndIsNoDelay() {
    ask("a1");
    end("a1", 250);
    ask("a2", "b1");
    end("b1", 0);
    nowMillis = 250;
    assertThat(begun).containsExactly("a1", "b1");
    assertThat(turns.delayMillis()).isZero();

    requireNonNull(timers.get(250L)).run();
    assertThat(begun).endsWith("a2");
  }

  @Test
  void theDelayIsThatOfTheFirstInTheQueueAndAFailureEndsATurn() {
    ask("a1", "b1");
    nowMillis = 700;
    ask("c1");
    nowMillis = 1_000;
    assertThat(turns.delayMillis()).isEqualTo(1_000);

    requireNonNull(work.get("a1")).completeExceptionally(new IllegalStateException());
    assertThat(turns.delayMillis()).isEqualTo(300);
  }

  @Test
  void aCrowdRestsOnlyAfterALargeAnswerAndAPhonesOwnerNever() {
    assertThat(new ReadThrottle(() -> 1).afterNews(1 << 20)).isZero();
    assertThat(new ReadThrottle(() -> 3_000).afterNews(500)).isZero();
    assertThat(new ReadThrottle(() -> 3_000).afterNews(1 << 20)).isEqualTo(4_000);
    assertThat(new ReadThrottle(() -> 3_000).afterReading(100)).isZero();
  }
}
