package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Anyone may read a public room, but a phone fetches only those that its user has chosen. */
class UnkeptRoomTest {
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.PUBLIC);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPhoneSaysThatItMayLackSomeOfARoomUntilThatIsJoinedOrFollowed(boolean joins) {
    try (Phone phone = new Phone(17, "Ana")) {
      ben.tells(phone);
      assertThat(doubtsOf(phone)).containsOnly(true);

      String path = "/rooms/" + room;
      phone.owner().post(joins ? path + "/join" : Client.HARBOR + path + "/follow", "");

      assertThat(doubtsOf(phone)).containsOnly(false);
    }
  }

  @Test
  void aFollowersRefusedWriteDoesNotMakeHerAMember() {
    try (Phone phone = new Phone(17, "Ana")) {
      ben.tells(phone);
      Client ana = phone.owner();
      ana.post(Client.HARBOR + "/rooms/" + room + "/follow", "");

      Client.Reply reply =
          ana.call("PUT", "/rooms/" + room + "/state/m.room.topic/", "{'topic': 'Mine'}");

      assertThat(reply.status()).isEqualTo(403);
      ben.does(room, new Action.Configure("archived", "true"));
      ben.tells(phone);
      String send = "/rooms/" + room + "/send/m.room.message/t";
      assertThat(ana.call("PUT", send, Client.text("Hello")).status()).isEqualTo(403);
      assertThat(phone.eventsIn(room)).noneMatch(event -> event.kind() == Kind.JOIN);
    }
  }

  @Test
  void aPhoneDoubtsAJoinedRoomWhileAnEventOfItWaits() {
    try (Phone phone = new Phone(17, "Ana");
        Phone gateway = Phone.gateway(18)) {
      ben.tells(phone);
      phone.owner().post("/rooms/" + room + "/join", "");
      String other = phone.owner().createRoom();
      ben.says(room, "question");
      ben.says(room, "answer");
      ben.tells(gateway);
      List<Event> talk = gateway.eventsIn(room).stream().filter(Event::isTalk).toList();

      phone.receive(talk.subList(1, 2));
      assertThat(doubtsOf(phone)).containsOnly(true);
      assertThat(doubtsOf(phone, other)).containsOnly(false);
      assertThat(phone.owner().get(Client.HARBOR + "/status").required("catching_up").asBoolean())
          .isFalse();

      phone.receive(talk.subList(0, 1));
      assertThat(doubtsOf(phone)).containsOnly(false);
    }
  }

  @Test
  void aGatewayKeepsEveryRoom() {
    try (Phone gateway = Phone.gateway(18)) {
      ben.tells(gateway);

      assertThat(doubtsOf(gateway)).containsOnly(false);
    }
  }

  private List<Boolean> doubtsOf(Phone node) {
    return doubtsOf(node, room);
  }

  private static List<Boolean> doubtsOf(Phone node, String room) {
    Client client = node.owner();
    String path = "/rooms/" + room;
    return List.of(
        client.get(path + "/messages?dir=b").required("chat.harbor.catching_up").asBoolean(),
        client.get(Client.HARBOR + path + "/summary").required("catching_up").asBoolean());
  }
}
