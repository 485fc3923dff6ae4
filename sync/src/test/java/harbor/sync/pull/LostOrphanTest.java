package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostOrphanTest {
  private final Row row = new Row();

  @Test
  void aSingleEventOfAnUnknownDeviceIsHadThroughAStranger() {
    List<Event> common =
        PullTest.withRoom(IntStream.range(0, 20).mapToObj(PullTest::said).toList());
    Event last = PullTest.said(20);
    Event enrolment = Samples.CY.enrolment();
    List<Event> all = new ArrayList<>(common);
    all.addAll(List.of(last, enrolment));
    Rig phone = row.add(Samples.BEN, common, PullTest.ROOM);
    row.add(Samples.ANA, List.of());
    row.add(Samples.GATEWAY, all);
    phone.orphansTheForged = true;
    phone.forged.add(last);

    row.start();
    for (int second = 0; second < 60; second++) {
      row.pass(1_000);
      if (phone.shelf.holds(enrolment.id())) phone.forged.clear();
    }

    assertThat(phone.shelf.holds(last.id())).isTrue();
  }
}
