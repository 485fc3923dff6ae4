package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invitations from, and to, those whose badges no longer work. */
class InvitationsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void anInvitationLapsesWhenItsSenderIsBannedFromTheVenue(String knowsExtensions) {
    String room = ben.creates(JoinRule.INVITE);
    ben.does(room, new Action.Invite(phone.user()));
    olga.hears(ben);
    olga.tells(phone);
    String sync = "/sync?chat.harbor.extensions=" + knowsExtensions;
    JsonNode first = ana.get(sync);
    assertThat(first.path("rooms").path("invite").has(room)).isTrue();
    CompletableFuture<Client.Reply> poll =
        ana.begin("GET", sync + "&timeout=50000&since=" + first.path("next_batch").asText(), "");

    olga.bansFromTheVenue(ben.user());
    olga.tells(phone);

    JsonNode left = poll.join().json().path("rooms").path("leave").path(room);
    assertThat(left.findValuesAsText("membership")).isNotEmpty().containsOnly("leave");
    assertThat(ana.get(sync).path("rooms").path("invite")).isEmpty();
  }

  @Test
  void aRevokedBadgeCannotBeInvited() {
    ben.isRevoked();
    ben.tells(phone);
    String path = "/rooms/" + ana.createRoom() + "/invite";

    Client.Reply reply = ana.call("POST", path, "{'user_id': '" + ben.id() + "'}");

    assertThat(reply.error()).isEqualTo("403 M_FORBIDDEN");
  }

  @Test
  void aServersProfileSaysThatItIsNoPerson() {
    new Attendee(3, Role.GATEWAY, "East").tells(phone);
    ben.tells(phone);

    assertThat(ana.get("/profile/@u3:harbor").path("chat.harbor.server").asBoolean()).isTrue();
    assertThat(ana.get("/profile/" + ben.id()).has("chat.harbor.server")).isFalse();
  }
}
