package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Peers that always have a frame of 100 bytes, on a radio whose first rate is ten of those a
 * second.
 */
class SendQueueTest {
  private final Bench bench = new Bench();
  private final SharedChannel channel = new SharedChannel(Link.Medium.BLUETOOTH, bench.timers);
  private final List<Peer> turns = new ArrayList<>();

  @Test
  void allPeersTogetherKeepToTheRateAndTakeTurns() {
    Peer first = new Peer(Priority.BULK);
    Peer second = new Peer(Priority.BULK);
    bench.pass(1_000);
    assertThat(turns)
        .hasSizeBetween(10, 13)
        .startsWith(first, second, first, second, first, second);
  }

  @Test
  void theMostUrgentGoesFirstWhoeverItIsFor() {
    new Peer(Priority.RECONCILIATION);
    Peer talk = new Peer(Priority.LIVE);
    bench.pass(0);
    assertThat(turns).containsOnly(talk);
    turns.clear();
    Peer announcement = new Peer(Priority.URGENT);
    bench.pass(200);
    assertThat(turns).containsOnly(announcement);
  }

  @Test
  void endlessTalkLeavesPagesOneFrameInEight() {
    new Peer(Priority.LIVE);
    Peer behind = new Peer(Priority.RECONCILIATION);
    bench.pass(60_000);
    assertThat(Collections.frequency(turns, behind)).isPositive().isEqualTo(turns.size() / 8);
  }

  private final class Peer implements SendQueue.Flow {
    private final Priority priority;

    Peer(Priority priority) {
      this.priority = priority;
      channel.queue.await(this, priority);
    }

    @Override
    public void takeTurn(Priority least) {
      turns.add(this);
      (priority == Priority.BULK ? channel.backfillRate : channel.rate).sent(100);
      channel.queue.await(this, priority);
    }
  }
}
