package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NeighbourCounterTest {
  private final Rig rig = new Rig(Samples.ANA, List.of());

  @Test
  void whoeverComesOrGoesCountsAtOnce() {
    Tap hall = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    Tap link = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    assertThat(rig.sync.neighbourCount()).isZero();

    rig.hear(hall, Samples.BEN, new Item.Recall(0));
    assertThat(rig.sync.neighbourCount()).isOne();
    rig.hear(link, Samples.CY, new Item.Recall(0));
    assertThat(rig.sync.neighbourCount()).isEqualTo(2);
    rig.sync.peerLeft(link, Rig.PEER);
    assertThat(rig.sync.neighbourCount()).isOne();

    rig.pass(120_000);
    assertThat(rig.sync.neighbourCount()).isZero();
  }

  @Test
  void companyComesWithAFrameAndEndsWithItsLinkOrInSilence() {
    Tap hall = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    Tap link = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    assertThat(rig.sync.hasNeighbours()).isFalse();

    rig.hear(link, Samples.CY, new Item.Recall(0));
    assertThat(rig.sync.hasNeighbours()).isTrue();
    rig.sync.peerLeft(link, Rig.PEER);
    assertThat(rig.sync.hasNeighbours()).isFalse();

    rig.hear(hall, Samples.BEN, new Item.Recall(0));
    rig.pass(119_000);
    assertThat(rig.sync.hasNeighbours()).isTrue();
    rig.pass(2_000);
    assertThat(rig.sync.hasNeighbours()).isFalse();
  }

  @Test
  void aGrowingCrowdIsCompanyWithoutBeingCounted() {
    NeighbourCounter neighbourCounter =
        new NeighbourCounter(
            new Timers(0),
            () -> {
              throw new AssertionError("counted");
            });

    for (var sender : List.of(Samples.BEN, Samples.CY)) {
      neighbourCounter.heard(sender.id());
      assertThat(neighbourCounter.hasAnyone()).isTrue();
    }
  }

  @Test
  void aCrowdThatStaysIsCountedOnceASecond() {
    Timers timers = new Timers(0);
    AtomicInteger rounds = new AtomicInteger();
    NeighbourCounter neighbourCounter =
        new NeighbourCounter(
            timers,
            () -> {
              rounds.incrementAndGet();
              return List.of();
            });

    for (long millis = 0; millis < 10_000; millis += 2) {
      timers.moveTo(millis);
      neighbourCounter.count();
    }

    assertThat(rounds).hasValue(10);
  }
}
