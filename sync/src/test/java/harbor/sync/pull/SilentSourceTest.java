package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Bench;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import org.junit.jupiter.api.Test;

class SilentSourceTest {
  private static final int HINT = 12_345;

  @Test
  void anOrderThatAConnectionLeavesUnansweredIsFreeForAnotherSource() {
    Bench bench = new Bench();
    Link link = new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    Lane lane = bench.lane(link, 1, new SharedChannel(link.medium(), bench.timers));
    Neighbour source = bench.hear(lane, Bench.device(1), new Item.Pulse(0));
    RequestPipeline pipeline = new RequestPipeline(source, false, bench.timers);
    pipeline.add(HINT);
    pipeline.ask();

    bench.pass(20_000);
    assertThat(pipeline.wasAskedInVain(HINT)).isFalse();

    bench.pass(40_000);
    assertThat(pipeline.wasAskedInVain(HINT)).isTrue();
  }
}
