package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A phone that has been named an event, and has not got it, says so and asks again. */
class UnmetWantsTest {
  private static final List<Event> COMMON =
      PullTest.withRoom(IntStream.range(0, 20).mapToObj(PullTest::said).toList());
  private static final Event LAST = PullTest.said(20);

  private final Row row = new Row();
  private final Rig phone = row.add(Samples.BEN, COMMON, PullTest.ROOM);
  private final Rig gateway = row.add(Samples.GATEWAY, COMMON);

  @Test
  void anEventThatAnOverloadedGatewayNamedAndDidNotGiveIsStillWanted() {
    row.start();
    row.pass(3_600_000);
    assertThat(phone.sync.progress().hasUnmetWants()).isFalse();
    row.lie = item -> item instanceof Item.Slice ? new Item.Pulse(0) : item;
    gateway.shelf.add(LAST);
    gateway.sync.stored(List.of(new Arrival(LAST, null, true, false, 0)));

    row.tellFirst(new Item.Have(Item.Tone.OWED, List.of(LAST.id().hint())));
    row.pass(60_000);
    for (int second = 0; second < 900; second++) {
      row.pass(1_000);
      assertThat(phone.sync.progress().hasUnmetWants()).as("after %d s", second).isTrue();
    }
    row.lie = item -> item;
    row.pass(120_000);

    assertThat(phone.shelf.holds(LAST.id())).isTrue();
    assertThat(phone.sync.progress().hasUnmetWants()).isFalse();
  }

  @Test
  void aNameOfNothingInItsRoomsIsSettledByOneSweep() {
    row.start();
    row.pass(3_600_000);

    row.tellFirst(new Item.Have(Item.Tone.OWED, List.of(12_345)));
    row.pass(30_000);

    assertThat(row.carried(Item.Lack.class)).isNotEmpty();
    assertThat(phone.sync.progress().hasUnmetWants()).isFalse();
  }
}
