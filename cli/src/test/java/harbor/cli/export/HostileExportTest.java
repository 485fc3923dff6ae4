package harbor.cli.export;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.hostile.HostileEvents;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HostileExportTest {
  @Test
  void everyRoomHasATranscriptWhateverBadgesHaveSigned() {
    Random random = new Random(-1);
    SigningKey organiser = SigningKey.generate(random);
    PrintedBadge ana = PrintedBadge.issue(organiser, new UserId(1), Role.ATTENDEE, "Ana", random);
    for (long seed = 1; seed <= 10 * Long.getLong("fuzz.times", 1); seed++) {
      HostileEvents hostile = new HostileEvents(organiser, ana, seed);
      MemoryEventStore store = new MemoryEventStore();
      History history = new History(ana.venue(), store, Notary.PLAIN, new History.Observer() {});
      hostile.batches().forEach(batch -> batch.forEach(history::add));

      List<Item> items = new ArrayList<>();
      for (EventId room : hostile.rooms())
        items.addAll(new Transcript(history, store, requireNonNull(history.room(room))).items());

      assertThat(items).isNotEmpty();
    }
  }
}
