package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Relays are given a forgery that has the hint of a real message. */
class RelayCacheTest {
  private static final List<Event> TWINS = twins();
  private static final Event REAL = TWINS.get(0);
  private static final Event FORGED = TWINS.get(1);

  private final Row row = new Row();
  private int lies;

  @ParameterizedTest(name = "lossless: {0}, towards the gateway: {1}")
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void oneLieDoesNotHideAMessageForGood(boolean isLossless, boolean goesUp) {
    row.isLossless = isLossless;
    List<Event> with = PullTest.withRoom(List.of(REAL));
    List<Event> without = PullTest.withRoom(List.of());
    Rig phone = row.add(Samples.BEN, goesUp ? with : without, PullTest.ROOM);
    row.add(Samples.ANA, without);
    row.add(Samples.CY, without);
    Rig gateway = row.add(Samples.GATEWAY, goesUp ? without : with);
    row.rigs.forEach(rig -> rig.forged.add(FORGED));
    row.lie = this::forgeTheFirst;
    row.start();
    row.pass(300_000);

    assertThat(lies).isOne();
    assertThat(List.of(phone, gateway)).allMatch(rig -> rig.shelf.holds(REAL.id()));
  }

  @Test
  void aTwinWhoseDeviceIsUnknownDoesNotStandInForTheMessage() {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(List.of()), PullTest.ROOM);
    row.add(Samples.ANA, PullTest.withRoom(List.of()));
    row.add(Samples.GATEWAY, PullTest.withRoom(List.of(REAL)));
    phone.forged.add(FORGED);
    phone.orphansTheForged = true;
    row.lie = this::forgeTheFirst;
    row.start();
    row.pass(60_000);

    assertThat(lies).isOne();
    assertThat(phone.shelf.holds(REAL.id())).isTrue();
  }

  private Item forgeTheFirst(Item item) {
    if (lies > 0 || !(item instanceof Item.Slice slice)) return item;
    lies++;
    return new Item.Slice(null, FORGED.bytes(), slice.bulk(), false, slice.hops());
  }

  private static List<Event> twins() {
    byte[] model = PullTest.said(1).bytes();
    Map<Integer, Event> byHint = new HashMap<>();
    for (int number = 0; ; number++) {
      byte[] bytes = model.clone();
      ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, number);
      Event event = Event.decode(bytes);
      Event earlier = byHint.put(event.id().hint(), event);
      if (earlier != null) return List.of(earlier, event);
    }
  }
}
