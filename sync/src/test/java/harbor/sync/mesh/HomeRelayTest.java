package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation;
import harbor.room.identity.SigningKey;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What comes to a home server on one stream goes out on the others without awaiting a digest. */
class HomeRelayTest {
  static final List<Event> NEWS =
      List.of(
          Samples.message(1, "hello"),
          Samples.CY.enrolment(),
          Revocation.ofDevice(
              SigningKey.generate(new Random(1)),
              Samples.CY.id(),
              Revocation.Reason.STOLEN,
              Cut.KEEPS_NOTHING,
              1));

  @ParameterizedTest(name = "{index}")
  @FieldSource("NEWS")
  void anEventIsPassedOnAtOnceWhetherOrNotItIsOfARoom(Event news) {
    Rig home = new Rig(Samples.HOME, List.of());
    Tap streams = home.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU);
    for (int other = 1; other <= 3; other++) home.sync.peerCame(streams, Rig.PEER + other);

    home.hear(streams, Samples.GATEWAY, new Item.Slice(null, news.bytes(), false, false, 0));
    home.pass(100);

    assertThat(streams.sent(Item.Slice.class))
        .extracting(slice -> Event.decode(slice.bytes()).id())
        .containsExactly(news.id(), news.id(), news.id());
  }
}
