package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana is a leaf among a hundred, and holds the enrolments of seventy. */
class RollCallTest {
  private final List<Device> crowd =
      IntStream.range(100, 200).mapToObj(user -> Samples.device(user, Role.ATTENDEE)).toList();
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @Test
  void whatTheRollCallHasNotBroughtIsAskedForByName() {
    rig.shelf.known.addAll(crowd.subList(0, 70));
    for (int round = 0; round < 2; round++)
      for (Device each : crowd) rig.hear(air, each, new Item.Recall(0));
    for (int second = 0; second < 40; second++) {
      rig.hear(air, Samples.BEN, Samples.hubsBeacon());
      rig.pass(1_000);
    }

    List<Item.WhoIs> questions = air.sent(Item.WhoIs.class);
    assertThat(questions.get(0).devices()).isEmpty();
    assertThat(questions)
        .flatMap(Item.WhoIs::devices)
        .containsAll(crowd.stream().skip(70).map(Device::id).toList())
        .doesNotContain(crowd.get(0).id());
  }
}
