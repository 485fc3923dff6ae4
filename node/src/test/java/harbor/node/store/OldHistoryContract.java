package harbor.node.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a history that the last Harbor of schema 5 wrote, under the rules of its day. It has three
 * rooms, a ban from the venue, an overdraft and three unsent messages. It also has events that are
 * placed differently today: at other times, at last, or not at all.
 */
public abstract class OldHistoryContract {
  private static final Path SAVED = Path.of("../node/src/test/saved-histories/5.db.gz");
  private static final int EVENTS = 66;

  @TempDir Path folder;

  /** Opens, and so migrates, the store in this SQLite file or a copy of it. */
  protected abstract Store open(Path file) throws Exception;

  @Test
  void itKeepsEveryEventAndShowsWhatANewNodeWithThemDoes() throws Exception {
    try (Store store = open(unpack())) {
      History migrated = historyOf(store.events());
      while (migrated.hasBacklog()) {
        migrated.placeBacklog();
        migrated.settle();
      }
      List<Event> events = new ArrayList<>();
      store.events().forEachEvent(events::add);
      EventStore newStore = new MemoryEventStore();
      History fresh = historyOf(newStore);
      // An event is refused if it comes before its enrolment, or before what retains it.
      for (int round = 0; round < 10; round++) events.forEach(fresh::add);

      assertThat(events).hasSize(EVENTS);
      for (Event event : events) {
        assertThat(migrated.isVoid(event.id())).isEqualTo(fresh.isVoid(event.id()));
        if (fresh.isVoid(event.id())) continue;
        Placed placed = migrated.placed(event.id());
        assertThat(placed).isEqualTo(fresh.placed(event.id()));
        if (placed != null) assertThat(migrated.verdict(placed)).isEqualTo(fresh.verdict(placed));
      }
      assertThat(textsIn(store.events(), migrated))
          .containsExactlyInAnyOrder(
              "Hello",
              "Hello again",
              "In a banned user's room",
              "Welcome",
              "In an overdrawn user's room",
              "Unsent 1",
              "Unsent 2",
              "Unsent 3");
      assertThat(store.ownUnderway())
          .containsExactlyElementsOf(
              List.of("t1", "t2", "t3").stream().map(store::ownByTransaction).toList())
          .allMatch(own -> own.delivery() == Delivery.ONLY_ON_THIS_DEVICE);
    }
  }

  /** A stock client is given by these numbers what it has missed. */
  @Test
  void itsPlacedEventsGetArrivalNumbers() throws Exception {
    try (Store store = open(unpack())) {
      EventStore events = store.events();
      List<Long> numbers = new ArrayList<>();
      events.forEachEvent(
          event -> {
            if (events.placed(event.id()) != null) numbers.add(events.arrivalOf(event.id()));
          });
      assertThat(numbers).isNotEmpty().doesNotHaveDuplicates().allMatch(number -> number > 0);
    }
  }

  private Path unpack() throws IOException {
    Path file = folder.resolve("store.db");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(SAVED))) {
      Files.copy(in, file);
    }
    return file;
  }

  private static List<String> textsIn(EventStore events, History history) {
    List<String> texts = new ArrayList<>();
    for (Placed creation : events.creations()) {
      for (Entry entry :
          requireNonNull(history.room(creation.id())).acceptedPage(false, null, 99)) {
        if (entry.placed().roomEvent().body() instanceof Body.Message message)
          texts.add(message.text());
      }
    }
    return texts;
  }

  private static History historyOf(EventStore events) {
    return new History(Samples.ANA.venue(), events, Notary.PLAIN, new History.Observer() {});
  }
}
