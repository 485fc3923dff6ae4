package harbor.sync.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import org.junit.jupiter.api.Test;

/** How often a hub broadcasts a short event that it volunteers without company. */
class LeftoverTest {
  private final Bench bench = new Bench();
  private final Tap tap = new Tap(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final FetchServer fetchServer =
      new FetchServer(
          bench.lane(tap, Link.EVERYONE, new SharedChannel(tap.medium(), bench.timers)),
          bench.context);
  private int clock;

  @Test
  void oneThatFollowsAParcelGoesThreeTimes() {
    volunteer(30);
    assertThat(tap.sent(Item.Share.class)).isNotEmpty();

    volunteer(1);
    assertThreeSharesOfWhichAnyOneDoes();
  }

  @Test
  void longAfterTheParcelItDoesToo() {
    volunteer(30);
    bench.pass(15_000);

    volunteer(1);
    assertThreeSharesOfWhichAnyOneDoes();
  }

  private void assertThreeSharesOfWhichAnyOneDoes() {
    assertThat(tap.sent(Item.Share.class)).hasSize(3).allMatch(share -> share.size() == 1);
    assertThat(tap.sent(Item.Slice.class)).isEmpty();
    assertThat(tap.sent(Item.Have.class)).hasSize(1);
  }

  private void volunteer(int count) {
    tap.sent().clear();
    for (int i = 0; i < count; i++) {
      Event event = Samples.message(++clock, "hello");
      bench.shelf.add(event);
      bench.context.held.add(event, false);
      fetchServer.volunteer(new Arrival(event, null, true, false, 0), false);
    }
    bench.pass(5_000);
  }
}
