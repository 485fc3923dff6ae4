package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.http.Json;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A copy is never given for an event that reads differently by now. */
class EventJsonCacheTest {
  private final Random random = new Random(1);
  private final Device ana =
      Device.enrol(
          PrintedBadge.issue(
              SigningKey.generate(random), new UserId(1), Role.ATTENDEE, "Ana", random),
          SigningKey.generate(random));
  private final History history =
      new History(ana.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
  private final EventJsonCache cache = new EventJsonCache();

  @Test
  void aTextThatIsErasedOrComesBackIsPrintedAsItIsNow() throws Refused {
    history.add(ana.enrolment());
    EventId room =
        sign(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL, false)).id();
    Placed message = sign(room, new Action.Post("walrus", null));
    Placed edit = sign(room, new Action.Edit(message.id(), "penguin"));

    assertThat(print(message, null)).contains("walrus");
    assertThat(print(stubOf(message), null)).doesNotContain("walrus");
    assertThat(print(message, stubOf(edit))).doesNotContain("penguin");
    assertThat(print(message, edit)).contains("penguin");
  }

  private Placed sign(EventId room, Action action) throws Refused {
    RoomEvent event = history.compose(ana, room, action, 1_800_000_000_000L);
    history.add(event);
    return requireNonNull(history.placed(event.id()));
  }

  private static Placed stubOf(Placed whole) {
    return whole.with((RoomEvent) whole.event().stub());
  }

  private String print(Placed message, @Nullable Placed edit) {
    Entry entry = new Entry(message, Verdict.ACCEPTED, edit, null);
    ClientEvent line =
        new ClientEvent(
            entry,
            ana.user(),
            null,
            null,
            null,
            null,
            null,
            null,
            MessageOptions.Type.TEXT,
            null,
            0,
            false,
            false,
            null,
            null);
    Session reader = new Session(ana, "APP", ana.id());
    return new String(Json.bytes(cache.print(List.of(line), reader)), StandardCharsets.UTF_8);
  }
}
