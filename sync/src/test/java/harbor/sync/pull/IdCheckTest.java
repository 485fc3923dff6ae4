package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.IdChecksum;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A peer names events to a phone, which holds most of them, and others under some hints. */
class IdCheckTest {
  /** The second pair takes several frames. */
  private static final List<List<Event>> TWINS = List.of(Samples.twins(20), Samples.twins(500));

  @ParameterizedTest(name = "{0} twins are held, and the right ones too: {1}")
  @CsvSource({"0, false, 5", "1, false, 6", "2, false, 27", "2, true, 5"})
  void itGetsEachAndAsksForLittleElse(int twins, boolean holdsBoth, int asked) {
    List<Event> named =
        new ArrayList<>(IntStream.range(0, 25).mapToObj(Samples::numbered).toList());
    List<Event> held = new ArrayList<>(named.subList(5, 25));
    List<Event> all = new ArrayList<>(named);
    for (List<Event> pair : TWINS.subList(0, twins)) {
      named.add(pair.get(1));
      held.addAll(pair.subList(0, holdsBoth ? 2 : 1));
      all.addAll(pair);
    }
    Row row = new Row();
    row.lie = item -> item instanceof Item.Query ? new Item.Pulse(0) : item;
    Rig phone = row.add(Samples.BEN, held);
    row.add(Samples.GATEWAY, all);
    List<EventId> ids = named.stream().map(Event::id).toList();
    List<Integer> hints = ids.stream().map(EventId::hint).toList();

    row.tellFirst(new Item.Have(Item.Tone.OWED, hints, IdChecksum.of(ids)));
    row.pass(5_000);

    assertThat(ids).allMatch(phone.shelf::holds);
    assertThat(row.carried(Item.Get.class).stream().flatMap(get -> get.hints().stream()))
        .hasSize(asked);
  }
}
