package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;

class DroppedOrderTest {
  @Test
  void aGatewayAsksAgainSoonIfAnIdleServerHasNotSentWhatItOwes() {
    Rig gateway = new Rig(Samples.GATEWAY, List.of());
    Tap stream = gateway.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);

    for (int step = 0, answered = 0; step < 760; step++) {
      // By then it has measured the round trip.
      if (step == 600)
        gateway.hear(stream, Samples.HOME, new Item.Have(Item.Tone.OWED, List.of(12_345)));
      gateway.hear(stream, Samples.HOME, new Item.Pulse(0));
      gateway.pass(50);
      for (List<Item.Ping> pings = stream.sent(Item.Ping.class); answered < pings.size(); )
        gateway.hear(stream, Samples.HOME, new Item.Pong(null, pings.get(answered++).serial()));
    }

    assertThat(stream.sent(Item.Get.class)).hasSize(2);
  }
}
