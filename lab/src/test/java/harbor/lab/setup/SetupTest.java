package harbor.lab.setup;

import static harbor.lab.Scenarios.chat;
import static harbor.lab.Scenarios.hall;
import static harbor.lab.Scenarios.send;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.json.BadFile;
import harbor.lab.record.Line;
import harbor.node.store.MemoryStore;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Notary;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import org.junit.jupiter.api.Test;

class SetupTest {
  private static final long ZERO_MILLIS = 1_800_000_000_000L;

  private final MemoryStore store = new MemoryStore();

  @Test
  void theStoreHoldsRoomsJoinsAndTheEnrolmentsOfAllButTheFresh() {
    Setup setup = setUp(chat(-5, "ben", "set_topic", "'text': 'tea'"));
    History history = historyOfACopy(setup);
    Cast cast = setup.cast();

    Room talk = requireNonNull(history.room(setup.room("talk")));
    assertThat(talk.joinedCount()).isEqualTo(2);
    assertThat(talk.levels().of(new UserId(2))).isEqualTo(50);
    assertThat(talk.setting("topic")).isEqualTo("tea");
    assertThat(cast.device("ben").enrolment().badge().role()).isEqualTo(Role.GATEWAY);
    assertThat(history.enrolments(cast.device("ben").id())).hasSize(1);
    assertThat(history.enrolments(cast.device("cy").id())).isEmpty();
  }

  @Test
  void messagesBeforeZeroAreSentByTheirSendersOwnClocks() {
    Setup setup =
        setUp(
            send(-200, "ana", "m1"),
            send(-10, "ben", "m2", "'reply_to': 'm1'"),
            send(0, "ana", "m3"));

    assertThat(setup.sent()).extracting(Line.Sent::id).containsExactly("m1", "m2");
    Line.Sent line = setup.sent().get(1);
    Placed reply = requireNonNull(historyOfACopy(setup).placed(setup.eventOf(line)));
    assertThat(line)
        .isEqualTo(new Line.Sent(-10, "ben", "m2", reply.event().bytes().length, -100, "m1"));
    assertThat(reply.target()).isEqualTo(setup.eventOf(setup.sent().get(0)));
    assertThat(reply.event().clock()).isEqualTo(ZERO_MILLIS - 100_000);
  }

  @Test
  void aStepThatTheRoomForbidsIsAnErrorInTheScenario() {
    assertThatThrownBy(() -> setUp(chat(-5, "ben", "ban", "'target': 'ana'")))
        .isInstanceOf(BadFile.class)
        .hasMessageStartingWith("the set-up step of ben at -5.0 s");
  }

  private Setup setUp(String... steps) {
    return new Setup(hall(steps), ZERO_MILLIS, store, Notary.PLAIN);
  }

  private History historyOfACopy(Setup setup) {
    return new History(
        setup.cast().venue(), store.copy().events(), Notary.PLAIN, new History.Observer() {});
  }
}
