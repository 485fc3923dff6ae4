package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A peer that holds everything already, and asks for it again and again. */
class AnswerBudgetTest {
  private static final int RESERVE_BYTES = 128 * 1_024;
  private static final int MTU = 1_200;

  private long askedBytes;

  @Test
  void reconnectingBringsOnlyTheFewSpareReserves() {
    List<Event> history = messages(200, 100);
    Rig rig = new Rig(Samples.ANA, history);
    Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, MTU);
    for (int round = 0; round < 100; round++) {
      askFor(history, rig, tap, 3_000);
      rig.sync.peerLeft(tap, Rig.PEER);
      rig.sync.peerCame(tap, Rig.PEER);
    }
    long reserve = RESERVE_BYTES + 600L * history.size();
    assertThat(answeredBytes(tap)).isBetween(reserve, 4 * reserve + 4 * askedBytes);
  }

  @Test
  void askingOnlyForLongEventsGetsAFewAiringsOfThemAndThenWhatIsPaidFor() {
    List<Event> history = messages(100, 8_000);
    Rig rig = new Rig(Samples.ANA, history);
    Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, MTU);
    for (int round = 0; round < 12; round++) askFor(history, rig, tap, 25_000);
    long reserve = RESERVE_BYTES + 3 * bytesOf(history);
    long refilledInFiveMinutes = reserve / 12;
    assertThat(answeredBytes(tap))
        .isBetween(2 * bytesOf(history), reserve + refilledInFiveMinutes + 4 * askedBytes);
  }

  private void askFor(List<Event> events, Rig rig, Tap tap, long thenMillis) {
    List<Integer> hints = events.stream().map(event -> event.id().hint()).toList();
    Item want = new Item.Want(null, hints, List.of(), true, Item.Manner.PLAIN);
    askedBytes += Frame.encode(want).length;
    rig.hear(tap, Samples.BEN, want);
    // Without pongs the pacer would slow down, and set the limit itself.
    for (long passed = 0; passed < thenMillis; passed += 100) {
      int before = tap.sent().size();
      rig.pass(100);
      for (Item item : List.copyOf(tap.sent().subList(before, tap.sent().size()))) {
        if (item instanceof Item.Ping ping)
          rig.hear(tap, Samples.BEN, new Item.Pong(null, ping.serial()), tap.ack());
      }
    }
  }

  private static long answeredBytes(Tap tap) {
    return tap.sent(Item.Slice.class).stream().mapToLong(slice -> slice.bytes().length).sum()
        + tap.sent(Item.Share.class).stream().mapToLong(share -> share.bytes().length).sum();
  }

  private static long bytesOf(List<Event> events) {
    return events.stream().mapToLong(event -> event.bytes().length).sum();
  }

  private static List<Event> messages(int count, int textBytes) {
    return IntStream.range(0, count)
        .mapToObj(i -> Samples.message(i, "x".repeat(textBytes)))
        .toList();
  }
}
