package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay holds an event of another room, under the hint of the one that a phone lacks. */
class WrongTwinTest {
  private record Twins(Event right, Event wrong) {}

  private static final Twins TWINS = findTwins();

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void thePhoneSoonGetsTheRightOne(boolean gatewayHoldsBoth, boolean phoneHoldsTheWrongOne) {
    Row row = new Row();
    Rig phone = row.add(Samples.BEN, roomWith(phoneHoldsTheWrongOne), PullTest.ROOM);
    row.add(Samples.ANA, List.of(TWINS.wrong));
    List<Event> all = roomWith(gatewayHoldsBoth);
    all.add(TWINS.right);
    row.add(Samples.GATEWAY, all);

    row.start();
    row.pass(6_000);

    assertThat(phone.shelf.holds(TWINS.right.id())).isTrue();
  }

  private static List<Event> roomWith(boolean wrongOne) {
    List<Event> events =
        new ArrayList<>(
            PullTest.withRoom(IntStream.range(0, 20).mapToObj(PullTest::said).toList()));
    if (wrongOne) events.add(TWINS.wrong);
    return events;
  }

  /** Sync checks no signatures, so their last bytes are free to vary. */
  private static Twins findTwins() {
    Event model = PullTest.said(20);
    Map<Integer, Integer> strangers = new HashMap<>();
    for (int number = 0; number < 100_000; number++)
      strangers.put(Samples.ofStrangers(number).id().hint(), number);
    for (int number = 0; ; number++) {
      byte[] bytes = model.bytes().clone();
      ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, number);
      Event right = Event.decode(bytes);
      Integer other = strangers.get(right.id().hint());
      if (other != null) return new Twins(right, Samples.ofStrangers(other));
    }
  }
}
