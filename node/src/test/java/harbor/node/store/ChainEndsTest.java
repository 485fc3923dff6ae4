package harbor.node.store;

import static harbor.node.store.Samples.ANA;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To sign its next event, a device needs the ends of its chains, and not all that it has said. */
class ChainEndsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDeviceThatForksSignsWhatItWouldAfterReadingEverything(int seed) throws Refused {
    Random random = new Random(seed);
    Path file = folder.resolve("store.db");
    Store model = new MemoryStore();
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    Event creation = historyOf(model).compose(ANA, EventId.VENUE, create, 1);
    List<Event> due = new ArrayList<>(List.of(ANA.enrolment(), creation));
    List<Event> lost = new ArrayList<>();
    for (int i = 1; i <= 150; i++) {
      try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
        for (Store each : List.of(model, store)) due.forEach(historyOf(each)::add);
        due.clear();
        store.commit();
        Action post = new Action.Post("line " + i, null);
        Event next = historyOf(store).compose(ANA, creation.id(), post, 1_000L * i);
        assertThat(next).isEqualTo(historyOf(model).compose(ANA, creation.id(), post, 1_000L * i));
        List<Placed> read = new ArrayList<>();
        store.events().forEachUnfollowed(creation.id(), ANA.id(), read::add);
        assertThat(read)
            .as("its creation, its last talk and three forks")
            .hasSizeLessThanOrEqualTo(5);
        (random.nextInt(5) == 0 ? lost : due).add(next);
      }
      if (lost.size() < 3) continue;
      due.addAll(lost);
      lost.clear();
    }
  }

  private static History historyOf(Store store) {
    return new History(ANA.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
  }
}
