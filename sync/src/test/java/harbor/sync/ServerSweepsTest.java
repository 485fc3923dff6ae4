package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose hub was level with it, and gives no digest after that. */
class ServerSweepsTest {
  private static final Device HUB = Samples.device(6, Role.GATEWAY);
  private static final int NAMES_PER_FRAME = 250;

  private final Rig gateway = new Rig(Samples.GATEWAY, List.of());
  private final Tap wifi = gateway.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
  private int pongs;

  @BeforeEach
  void meetTheHub() {
    Item.Digest nothing = new Item.Digest(Range.ALL, 0, 0);
    gateway.hear(
        wifi, HUB, new Item.Summary(0, List.of(nothing), null, new Item.Appetite(0, true)));
    hearTheHubFor(20);
    assertThat(wifi.storeQueries()).isEmpty();
  }

  private void hearTheHubFor(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      gateway.hear(wifi, HUB, wifi.ack());
      for (List<Item.Ping> pings = wifi.sent(Item.Ping.class); pongs < pings.size(); )
        gateway.hear(wifi, HUB, new Item.Pong(null, pings.get(pongs++).serial()));
      gateway.pass(100);
    }
  }

  private void hearNames(int count) {
    for (int from = 1; from <= count; from += NAMES_PER_FRAME) {
      List<Integer> hints = IntStream.range(from, from + NAMES_PER_FRAME).boxed().toList();
      gateway.hear(wifi, HUB, new Item.Have(Item.Tone.OWED, hints));
      gateway.pass(10);
    }
  }

  @Test
  void sweepsItOnceItsOrdersHaveEndedIfThereWereMoreNamesThanItHadRoomFor() {
    hearNames(5_000);
    hearTheHubFor(10);
    assertThat(wifi.storeQueries()).isEmpty();

    hearTheHubFor(35);
    assertThat(wifi.storeQueries()).isNotEmpty();
  }

  @Test
  void sweepsItIfOneEventStaysMissingByTheCountOnAStreamThatStandsBy() {
    Tap stream = gateway.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
    Item.Digest nothing = new Item.Digest(Range.ALL, 0, 0);
    gateway.hear(stream, Samples.HOME, new Item.Summary(0, List.of(nothing)));
    for (Neighbour each : gateway.sync.sideChannel().neighbours())
      gateway.sync.progress().setStandby(each, each.lane.isStream());
    Item.Digest one = new Item.Digest(Range.ALL, 1, 1);
    gateway.hear(stream, Samples.HOME, new Item.Summary(0, List.of(one)));
    hearTheHubFor(9);
    assertThat(wifi.storeQueries()).isEmpty();

    hearTheHubFor(3);
    assertThat(wifi.storeQueries()).isNotEmpty();
  }

  @Test
  void doesNotIfItHadRoomForAll() {
    hearNames(1_000);
    hearTheHubFor(45);
    assertThat(wifi.storeQueries()).isEmpty();
  }
}
