package harbor.sync.pull;

import static harbor.sync.pull.PullTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone fetches a room's long past from a gateway. */
class LongBackfillTest {
  private static final int SECONDS = 12_000;
  private static final List<Event> PAST =
      IntStream.range(0, SECONDS).mapToObj(second -> PullTest.said(1_000 * second)).toList();

  @ParameterizedTest(name = "it is dated {0} ms after the sweep began")
  @ValueSource(ints = {500, -60_500})
  void anEventThatIsLostMeanwhileDoesNotWaitForTheEnd(int millis) {
    Row row = new Row();
    row.medium = Link.Medium.WIFI;
    row.hopMillis = 500;
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(List.of()), ROOM);
    Rig gateway = row.add(Samples.GATEWAY, PullTest.withRoom(PAST));
    phone.shelf.gaps.add(ROOM);
    row.start();
    row.pass(6_000);
    assertThat(phone.shelf.holds(PAST.get(PAST.size() - 1).id())).isTrue();

    row.lie = item -> item instanceof Item.Slice slice && !slice.bulk() ? new Item.Pulse(0) : item;
    Event lost = PullTest.said(1_000 * SECONDS + millis);
    gateway.shelf.add(lost);
    gateway.sync.stored(List.of(new Arrival(lost, null, false, false, 0)));
    row.pass(10_000);

    assertThat(phone.shelf.holds(lost.id())).isTrue();
    assertThat(phone.shelf.holds(PAST.get(0).id())).as("the backfill has ended").isFalse();
  }
}
