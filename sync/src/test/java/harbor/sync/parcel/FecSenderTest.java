package harbor.sync.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which parcels a sender can still give more shares of. */
class FecSenderTest {
  private final Bench bench = new Bench();
  private final Tap tap = new Tap(Link.Medium.WIFI, Link.Mode.BROADCAST, 1_400);
  private final FecSender fecSender =
      new FecSender(
          bench.lane(tap, Link.EVERYONE, new SharedChannel(tap.medium(), bench.timers)),
          bench.context);

  @Test
  void aRunOfSmallParcelsDoesNotPushOutOneThatIsStillShort() {
    for (int i = 0; i < 20; i++) send(List.of(Samples.numbered(i)));

    assertThat(fecSender.heard(shortageOfTheFirst())).isTrue();
  }

  @Test
  void fullOnesDo() {
    for (int i = 0; i < 20; i++) send(IntStream.range(0, 4).mapToObj(any -> essay()).toList());

    assertThat(fecSender.heard(shortageOfTheFirst())).isFalse();
    assertThat(fecSender.memoryBytes()).isLessThan(7L * FecBlock.BYTES_MAX);
  }

  private void send(List<Event> events) {
    fecSender.pack(events, false);
    while (fecSender.sharesOwed() > 0) fecSender.sendNext();
    bench.pass(500);
  }

  private Item.Shortage shortageOfTheFirst() {
    return new Item.Shortage(null, tap.sent(Item.Share.class).get(0).parcel(), 1);
  }

  private Event essay() {
    byte[] noise = new byte[3_500];
    bench.context.random.nextBytes(noise);
    return Samples.message(0, HexFormat.of().formatHex(noise));
  }
}
