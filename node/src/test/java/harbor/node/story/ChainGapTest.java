package harbor.node.story;

import static harbor.node.store.Delivery.REACHED_HOME;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.RoomEvent;
import harbor.sync.frame.Item;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code KEEP} has had the home server place Ana's second message without her first. */
class ChainGapTest {
  private final Conference venue = new Conference(5);
  private final Peer home = venue.home();
  private final Peer ana = venue.member("ana");
  private final RoomEvent first;
  private final RoomEvent second;

  ChainGapTest() {
    venue.meet(ana, home);
    first = ana.post("First");
    second = ana.post("Second");
    venue.pass(5_000);
    home.publish(second);
    home.act(new Action.Keep(List.of(second.id())));
  }

  @ParameterizedTest(name = "it restarts: {0}")
  @ValueSource(booleans = {false, true})
  void neitherTimeNorARestartMakesItVouchForTheFirst(boolean restarts) {
    if (restarts) home.restart();
    else venue.pass(900_000);
    venue.internet.jam(item -> Air.reveals(item, first) || item instanceof Item.Share);

    venue.internet.connect(ana);
    venue.pass(300_000);

    assertThat(home.holds(first)).isFalse();
    assertThat(ana.deliveryOf(first)).isNotEqualTo(REACHED_HOME);
    venue.internet.jam(item -> false);
    venue.within(600_000, () -> ana.deliveryOf(second) == REACHED_HOME);
    assertThat(home.timeline()).containsExactly(first, second);
  }

  @Test
  void anAuthorWhoHasLostTheFirstTooStillGetsHerMarks() {
    ana.restore(home.disk);
    venue.internet.connect(ana);
    venue.pass(600_000);

    RoomEvent third = ana.post("Third");

    venue.within(120_000, () -> ana.deliveryOf(third) == REACHED_HOME);
    assertThat(home.timeline()).containsExactly(second, third);
  }
}
