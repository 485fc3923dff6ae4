package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A private message to someone who has never signed in is lost with its writer's device. */
@Timeout(value = 2, unit = TimeUnit.MINUTES)
class KeyMarksTest {
  private static final String ONLY_HERE = "only_on_this_device";
  private static final String SYNC = "/sync?chat.harbor.extensions=true";

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room =
      ana.post("/createRoom", "{'invite': ['@u18:harbor']}").path("room_id").asText();
  private final String message = ana.say(room, "walrus");

  @BeforeEach
  void deliver() {
    phone.restartWithAllDelivered();
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  private String markOf(String id) {
    return ana.event(room, id).at("/unsigned/chat.harbor.delivery").asText();
  }

  /** Returns the first mark that a sync tells of. */
  private String awaitMark(JsonNode first) {
    JsonNode sync = first;
    while (!sync.path("chat.harbor.delivery").has(message))
      sync = ana.get(SYNC + "&timeout=30000&since=" + sync.path("next_batch").asText());
    return sync.path("chat.harbor.delivery").path(message).asText();
  }

  @Test
  void itIsOnlyOnThisDeviceUntilAGrantOfItsKeyHasLeftToo() throws InterruptedException {
    assertThat(markOf(message)).isEqualTo(ONLY_HERE);
    int before = phone.eventsIn(room).size();
    phone.receive(List.of(Badges.device(18, "Ben").enrolment()));
    while (phone.eventsIn(room).size() == before) Thread.sleep(20);
    assertThat(markOf(message)).as("while the grant is only here").isEqualTo(ONLY_HERE);
    JsonNode sync = ana.get(SYNC);

    try (Phone gateway = Phone.gateway(90)) {
      Cable.connect(phone.node(), gateway.node());

      assertThat(awaitMark(sync)).isEqualTo("left_this_device");
      assertThat(markOf(message)).isEqualTo("left_this_device");
    }
  }

  @Test
  void nothingHoldsItsMarkBackOnceTheInvitationIsTakenBack() {
    JsonNode sync = ana.get(SYNC);

    ana.post("/rooms/" + room + "/kick", "{'user_id': '@u18:harbor'}");

    assertThat(awaitMark(sync)).isEqualTo("reached_home");
  }

  @Test
  void aMessageWhoseOwnShareListsAnotherDeviceIsNotHeldBack() {
    phone.receive(List.of(Badges.device(18, "Ben").enrolment()));
    String later = ana.say(room, "another walrus");

    phone.restartWithAllDelivered();

    assertThat(markOf(later)).isEqualTo("reached_home");
  }
}
