package harbor.cli.role;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImporterTest {
  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final Venue venue = new Venue(organiser.verifyingKey());
  private final History history =
      new History(venue, new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
  private final List<Event> events = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void aGuestsTalkIsRestoredThoughHerInvitersFloodComesBeforeHerInvitation() throws Exception {
    Device ben = enrol(1);
    Device cy = enrol(2);
    Body heavy = new Body.Setting("", "x".repeat(Body.TEXT_BYTES_MAX));
    for (int clock = 0; clock < 40; clock++) {
      Draft draft =
          new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), heavy);
      events.add(ben.sign(draft));
    }
    EventId room = act(ben, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL));
    for (int i = 0; i < 5; i++) act(ben, room, new Action.Post("Anyone?", null));
    act(ben, room, new Action.Invite(cy.user()));
    act(cy, room, new Action.Join());
    EventId thanks = act(cy, room, new Action.Post("Thanks", null));
    Path file = folder.resolve("restored.events");
    new Bundle(venue, events).write(file);

    try (Store store = Sqlite.open(folder.resolve("store.db"), Sqlite.NO_QUOTA);
        Node node = new Node(new Replica(enrol(0), store, Notary.PLAIN, Clock.SYSTEM, random))) {
      node.start();
      new Importer(file, venue, node, new CompletableFuture<>()).consume();

      assertThat(file).doesNotExist();
      assertThat(node.ask(replica -> verdictOn(thanks, replica.history())).join())
          .isEqualTo(Verdict.ACCEPTED);
    }
  }

  private static Verdict verdictOn(EventId id, History history) {
    return history.verdict(requireNonNull(history.placed(id)));
  }

  private Device enrol(int number) {
    PrintedBadge badge =
        PrintedBadge.issue(organiser, new UserId(number), Role.ATTENDEE, "Guest", random);
    Device device = Device.enrol(badge, SigningKey.generate(random));
    add(device.enrolment());
    return device;
  }

  private EventId act(Device author, EventId room, Action action) throws Refused {
    return add(history.compose(author, room, action, 1_000));
  }

  private EventId add(Event event) {
    history.add(event);
    events.add(event);
    return event.id();
  }
}
