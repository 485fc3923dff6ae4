package harbor.cli.export;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every form of a room's history says which messages are unwitnessed. */
class UnwitnessedTest {
  private final Item folded = message(1, "walrus", null, true);

  @Test
  void theArchiveFoldsOneAndDoesNotQuoteIt(@TempDir Path pages) throws Exception {
    Room room = anyRoom();

    new ArchivePages(pages, pages, ZoneOffset.UTC)
        .add(room, false, List.of(folded, message(2, "An answer", folded.id(), false)));

    assertThat(pages.resolve("room-" + room.id() + "-1.html"))
        .content()
        .containsOnlyOnce("walrus")
        .containsSubsequence("<details>", "Unconfirmed", "walrus", "</details>", "(unconfirmed)");
  }

  @Test
  void anExportLabelsOne() {
    assertThat(new PlainText().line(folded)).endsWith("Ben, unconfirmed: walrus");
    assertThat(new JsonLines().line(folded)).contains("\"unwitnessed\":true");
  }

  private static Item message(
      int number, String text, @Nullable EventId replyTo, boolean unwitnessed) {
    return new Item(
        new EventId(number, number, 2),
        Kind.MESSAGE,
        Instant.EPOCH,
        new UserId(2),
        "Ben",
        text,
        replyTo,
        false,
        null,
        unwitnessed,
        Map.of(),
        null,
        null);
  }

  private static Room anyRoom() throws Refused {
    Random random = new Random(1);
    PrintedBadge badge =
        PrintedBadge.issue(
            SigningKey.generate(random), new UserId(1), Role.ATTENDEE, "Ana", random);
    Device ana = Device.enrol(badge, SigningKey.generate(random));
    History history =
        new History(ana.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    history.add(ana.enrolment());
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    Event creation = history.compose(ana, EventId.VENUE, create, 0);
    history.add(creation);
    return requireNonNull(history.room(creation.id()));
  }
}
