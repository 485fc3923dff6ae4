package harbor.sync.custody;

import static harbor.sync.Samples.BEN;
import static harbor.sync.Samples.CY;
import static harbor.sync.Samples.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VisitorTest {
  @ParameterizedTest(name = "a server is there: {0}")
  @ValueSource(booleans = {false, true})
  void whatAPartialPhoneCopiesOnAWifiIsCargoUnlessAServerIsThere(boolean hasServer) {
    Rig visitor = new Rig(CY, List.of());
    visitor.sync.noteEviction(1, false);
    Tap wifi = visitor.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400);
    if (hasServer)
      visitor.hear(
          visitor.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200),
          GATEWAY,
          new Item.Summary(0, List.of(), null, new Item.Appetite(0, true)));
    Event note = Samples.numbered(1);

    visitor.hear(wifi, BEN, new Item.Slice(null, note.bytes(), true, false, 1));
    visitor.pass(1_000);

    assertThat(visitor.sync.cargo().contains(note.id().hint())).isEqualTo(!hasServer);
  }
}
