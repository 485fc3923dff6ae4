package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrphansTest {
  /** Anyone can forge them, for a device that the node is about to hear of. */
  @Test
  void thoseThatOneEnrolmentReleasesAreCheckedAFewHundredAtATime() {
    Rig rig = new Rig(Samples.CY, List.of());
    Tap tap = rig.attach(Link.Medium.WIFI, Link.Mode.BROADCAST, 1_400);
    for (int i = 0; i < 6_000; i++) {
      rig.hear(
          tap, Samples.BEN, new Item.Slice(null, Samples.numbered(i).bytes(), false, false, 0));
      rig.sync.takeArrivals().forEach(rig.sync::orphaned);
    }

    rig.shelf.add(Samples.ANA.enrolment());
    rig.sync.stored(List.of(new Arrival(Samples.ANA.enrolment(), null, false, false, 0)));

    List<Integer> batches = new ArrayList<>();
    while (rig.sync.advance() == 0) batches.add(rig.sync.takeArrivals().size());
    assertThat(batches).allMatch(size -> size <= 256);
    assertThat(batches.stream().mapToInt(size -> size).sum()).isEqualTo(6_000);
  }
}
