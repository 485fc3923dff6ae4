package harbor.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long COSTLY = 100 * MILLISECOND;
  private static final long CHEAP = MILLISECOND / 10;

  private long nowNanos;
  private int turnsOwed;
  private final LinkQueue queue = new LinkQueue(() -> nowNanos, () -> turnsOwed++);
  private final List<String> handled = new ArrayList<>();

  @Test
  void aFloodEndsSoonAfterItsSenderHas() {
    for (int i = 0; i < 10_000; i++) queue.offer(1, frame("flood", COSTLY));
    serveAll();
    assertThat(nowNanos).isLessThanOrEqualTo(LinkQueue.WAIT_MAX_NANOS + COSTLY);
  }

  @Test
  void itTellsOnceThatItHasDroppedFrames() {
    queue.offer(1, frame("talk", CHEAP));
    serveAll();
    assertThat(queue.takeHasDropped()).isFalse();

    for (int i = 0; i < 1_000; i++) queue.offer(1, frame("flood", COSTLY));
    serveAll();
    assertThat(queue.takeHasDropped()).isTrue();
    assertThat(queue.takeHasDropped()).isFalse();
  }

  @Test
  void aSlowDiskLosesNoFrame() {
    for (int i = 0; i < 2_000; i++) queue.offer(1, frame("talk", CHEAP));
    nowNanos += 60_000 * MILLISECOND;
    serveAll();
    assertThat(handled).hasSize(2_000);
  }

  @Test
  void theNodeGetsItsThreadBackAfterEachSlice() {
    for (int i = 0; i < 9; i++) queue.add(1, frame("flood", COSTLY));
    queue.serve();
    assertThat(handled).hasSize(1);
    assertThat(turnsOwed).isEqualTo(2);
  }

  @Test
  void aPeerWithCheapFramesGoesAheadOfOneWithCostlyOnes() {
    for (int i = 0; i < 50; i++) queue.add(1, frame("flood", COSTLY));
    for (int i = 0; i < 500; i++) queue.add(2, frame("talk", CHEAP));
    serveAll();
    assertThat(handled.lastIndexOf("talk")).isEqualTo(500);
    assertThat(handled).as("a stream loses nothing").hasSize(550);
  }

  @Test
  void onePeerCannotFillTheQueueForOthers() {
    for (int i = 0; i < 10_000; i++) queue.offer(1, frame("flood", 0));
    queue.offer(2, frame("talk", 0));
    serveAll();
    assertThat(handled).hasSize(LinkQueue.QUEUED_MAX + 1).contains("talk");
  }

  @Test
  void aPeersComingAndGoingKeepTheirPlacesAmongItsFrames() {
    queue.add(1, frame("came", 2 * LinkQueue.WAIT_MAX_NANOS));
    queue.offer(1, frame("stale", 0));
    queue.add(1, frame("left", 0));
    serveAll();
    assertThat(handled).containsExactly("came", "left");
  }

  private Runnable frame(String name, long costNanos) {
    return () -> {
      handled.add(name);
      nowNanos += costNanos;
    };
  }

  private void serveAll() {
    for (; turnsOwed > 0; turnsOwed--) queue.serve();
  }
}
