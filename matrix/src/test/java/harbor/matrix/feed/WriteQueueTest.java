package harbor.matrix.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One loop with 2,000 streams, in virtual time. */
class WriteQueueTest {
  private static final long WRITE_NANOS = 17_000;
  private static final int STREAMS = 2_000;

  private final WriteQueue queue = new WriteQueue(this::plan, () -> this.now);
  private final boolean[] isDue = new boolean[STREAMS];
  private final List<Long> waitsMillis = new ArrayList<>();
  private final Random random = new Random(1);
  private long now;
  private long plannedAt;
  private @Nullable Runnable planned;

  private void plan(long nanos, Runnable task) {
    assertThat(planned).isNull();
    planned = task;
    plannedAt = now + nanos;
  }

  private void runUntil(long nanos) {
    for (Runnable task = planned; task != null && plannedAt <= nanos; task = planned) {
      planned = null;
      now = Math.max(now, plannedAt);
      task.run();
    }
    now = Math.max(now, nanos);
  }

  /** Each message goes to a room of 100. Only these seconds' waits are kept. */
  private void talk(int rate, int seconds) {
    waitsMillis.clear();
    long start = now;
    for (int i = 0; i < rate * seconds; i++) {
      runUntil(start + SECONDS.toNanos(i) / rate);
      int first = 100 * random.nextInt(STREAMS / 100);
      for (int stream = first; stream < first + 100; stream++) deliver(stream);
    }
    runUntil(now + SECONDS.toNanos(1) / rate);
  }

  private void deliver(int stream) {
    if (isDue[stream]) return;
    isDue[stream] = true;
    long since = now;
    queue.add(
        () -> {
          isDue[stream] = false;
          waitsMillis.add(NANOSECONDS.toMillis(now - since));
          now += WRITE_NANOS;
        });
  }

  @Test
  void aQuietLoopWritesAtOnceHoweverManyStreamsItHas() {
    talk(10, 20);

    assertThat(waitsMillis).hasSize(10 * 20 * 100);
    assertThat(Collections.max(waitsMillis)).isLessThan(2);
  }

  @Test
  void aLoopThatCouldNotWriteEachMessageAloneSpendsUnderHalfOfItsTime() {
    talk(3_000, 5);
    talk(3_000, 5);

    assertThat(waitsMillis.size() * WRITE_NANOS).isLessThan(SECONDS.toNanos(5) / 2);
    assertThat(Collections.max(waitsMillis)).isLessThan(100);
  }

  @Test
  void itIsPromptAgainSoonAfterARush() {
    talk(3_000, 5);
    talk(10, 5);
    talk(10, 1);

    assertThat(Collections.max(waitsMillis)).isLessThan(2);
  }

  @Test
  void aPauseDuringAWriteIsNotTakenForLoad() {
    queue.add(() -> now += MILLISECONDS.toNanos(400));
    talk(10, 2);

    assertThat(Collections.max(waitsMillis.subList(500, waitsMillis.size()))).isLessThan(2);
  }

  @Test
  void onlyAWaitBeyondTheHoldIsADelay() {
    talk(3_000, 5);
    assertThat(queue.delayMillis()).isLessThan(10);

    now += MILLISECONDS.toNanos(500);
    assertThat(queue.delayMillis()).isBetween(450L, 510L);
    runUntil(now + SECONDS.toNanos(1));
    assertThat(queue.delayMillis()).isZero();
  }
}
