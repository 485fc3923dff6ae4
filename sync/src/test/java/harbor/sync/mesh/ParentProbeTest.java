package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import org.junit.jupiter.api.Test;

class ParentProbeTest {
  private final Bench bench = new Bench();
  private final Tap wifi = new Tap(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
  private final Lane lane = bench.lane(wifi, 1, new SharedChannel(wifi.medium(), bench.timers));
  private final ParentProbe probe = new ParentProbe(lane, bench.timers, () -> {});

  @Test
  void aSilentParentFailsWithinSecondsAndIsThenLeftAloneUntilItIsHeard() {
    bench.pass(60_000);
    assertThat(wifi.sent()).isEmpty();
    probe.suspect();
    bench.pass(1_500);
    assertThat(probe.hasFailed()).isTrue();

    probe.suspect();
    bench.pass(60_000);
    assertThat(wifi.sent(Item.Ping.class)).hasSize(4);
    bench.hear(lane, Bench.device(1));
    assertThat(probe.hasFailed()).isFalse();
  }

  @Test
  void oneAnswerEndsTheDoubt() {
    bench.pass(5_000);
    probe.suspect();
    bench.pass(600);
    bench.hear(lane, Bench.device(1));
    bench.pass(60_000);
    assertThat(probe.hasFailed()).isFalse();
    assertThat(wifi.sent(Item.Ping.class)).hasSize(3);
  }
}
