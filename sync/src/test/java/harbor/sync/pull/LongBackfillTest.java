package harbor.sync.pull;

import static harbor.sync.pull.PullTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone fetches a room's long past from a gateway. */
class LongBackfillTest {
  private static final int SECONDS = 12_000;
  private static final int CROWD = 60;

  /** Sync takes any event for a join. The first crowd speaks early on, and the second later. */
  private static final List<Event> JOINS =
      IntStream.range(1, 1 + 2 * CROWD).mapToObj(PullTest::said).toList();

  private static final List<Event> PAST =
      IntStream.range(1, SECONDS).mapToObj(LongBackfillTest::saidAt).toList();

  private final Row row = new Row();
  private Rig phone;
  private Rig gateway;

  private static Event saidAt(int second) {
    Event join = JOINS.get(second % CROWD + (second < SECONDS - 4_000 ? 0 : CROWD));
    Citations citations = new Citations(null, join.id(), List.of());
    return Samples.CY.sign(
        new Draft(
            ROOM, 0, null, 1_000L * second, null, citations, List.of(), new Body.Message("hello")));
  }

  @BeforeEach
  void begin() {
    row.medium = Link.Medium.WIFI;
    row.hopMillis = 500;
    phone = row.add(Samples.BEN, PullTest.withRoom(List.of()), ROOM);
    gateway =
        row.add(
            Samples.GATEWAY,
            PullTest.withRoom(Stream.concat(JOINS.stream(), PAST.stream()).toList()));
    phone.shelf.gaps.add(ROOM);
    row.start();
  }

  @Test
  void theJoinsOfThoseWhoSpokeOnlyEarlierDoNotWaitForTheEnd() {
    row.pass(14_000);

    assertThat(JOINS).allMatch(each -> phone.shelf.holds(each.id()));
    assertThat(phone.shelf.holds(PAST.get(0).id())).as("the backfill has ended").isFalse();
  }

  @ParameterizedTest(name = "it is dated {0} ms after the sweep began")
  @ValueSource(ints = {500, -60_500})
  void anEventThatIsLostMeanwhileDoesNotWaitForTheEnd(int millis) {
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
