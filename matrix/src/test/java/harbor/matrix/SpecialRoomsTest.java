package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the API refuses in a direct conversation, a report and the announcements. */
class SpecialRoomsTest {
  private static final String REFUSED = "403 M_FORBIDDEN";

  private final Phone gateway = Phone.gateway(90);
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String news = olga.creates(JoinRule.PUBLIC);
  private final Client ana = new Browser(3, "Ana").signIn(gateway);
  private final Client ben = new Browser(4, "Ben").signIn(gateway);

  @BeforeEach
  void makeAnaAModerator() {
    olga.does(news, new Action.Configure("announcements", "true"));
    olga.does(news, new Action.SetPower(PowerLevels.USUAL.with(new UserId(3), 50)));
    olga.does(news, new Action.Configure("staff", "u1,u2"));
    olga.tells(gateway);
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void aDirectConversationTakesNoThirdPersonButEitherPartyCanComeBack() {
    String room = create("{'is_direct': true, 'invite': ['@u4:harbor']}");
    ben.post("/join/" + room, "");
    String state = "/rooms/" + room + "/state/";

    for (Client each : new Client[] {ana, ben})
      assertThat(invite(each, room, 5).error()).isEqualTo(REFUSED);
    assertThat(ana.call("PUT", state + "chat.harbor.setting/direct", "{'value': ''}").error())
        .isEqualTo(REFUSED);

    ben.post("/rooms/" + room + "/leave", "");
    invite(ana, room, 4).ok();
    ben.post("/join/" + room, "");
    ana.post("/rooms/" + room + "/leave", "");
    invite(ben, room, 3).ok();
  }

  @Test
  void aReportTakesOnlyOrganisersThoughTheyHaveNotSignedIn() {
    String name = "{'name': 'Report to the staff', ";
    String room = create(name + "'invite': ['@u1:harbor']}");

    assertThat(invite(ana, room, 4).error()).isEqualTo(REFUSED);
    assertThat(ana.call("POST", "/createRoom", name + "'invite': ['@u4:harbor']}").error())
        .isEqualTo(REFUSED);
    invite(ana, room, 2).ok();
  }

  @Test
  void neitherBecomesAnOrdinaryRoomByAnOpeningOrADeletedName() {
    String direct =
        create(
            "{'is_direct': true, 'invite': ['@u4:harbor'], 'creation_content': {'chat.harbor.sealed': false}}");
    String report = "/rooms/" + create("{'name': 'Report to the staff', 'invite': ['@u1:harbor']}");
    String name = ana.get(report + "/state/m.room.name/?format=event").path("event_id").asText();
    String opening = "{'join_rule': 'public'}";

    assertThat(ana.call("PUT", "/rooms/" + direct + "/state/m.room.join_rules/", opening).error())
        .isEqualTo(REFUSED);
    assertThat(ana.call("PUT", report + "/redact/" + name + "/t", "{}").error()).isEqualTo(REFUSED);
  }

  @Test
  void aModeratorCannotEndAnAlarmButPinsAndDeletesAllElse() {
    String alarm = olga.says(news, "Fire");
    String plain = olga.says(news, "Lunch");
    olga.does(news, new Action.Configure("pin." + alarm.substring(1), "urgent"));
    olga.does(news, new Action.Edit(Ids.parseEvent(alarm), "Fire, north"));
    olga.tells(gateway);
    ana.post("/join/" + news, "{'chat.harbor.signed': true}");
    String urgent = Client.HARBOR + "/rooms/" + news + "/urgent";
    String edit = ana.get(urgent).at("/chunk/0/edit/event_id").asText();

    for (String value : new String[] {"", "pinned", plain})
      assertThat(pin(alarm, value).error()).isEqualTo(REFUSED);
    assertThat(pin(plain, alarm).error()).isEqualTo(REFUSED);
    assertThat(delete(alarm).error()).isEqualTo(REFUSED);
    assertThat(delete(edit).error()).isEqualTo(REFUSED);
    pin(plain, "pinned").ok();
    pin(plain, "").ok();
    delete(plain).ok();

    assertThat(ana.get(urgent).findValuesAsText("body")).containsExactly("Fire, north");
  }

  private String create(String request) {
    return ana.post("/createRoom", request).path("room_id").asText();
  }

  private static Client.Reply invite(Client by, String room, int user) {
    return by.call("POST", "/rooms/" + room + "/invite", "{'user_id': '@u" + user + ":harbor'}");
  }

  private Client.Reply pin(String message, String value) {
    String path = "/rooms/" + news + "/state/chat.harbor.setting/pin." + message.substring(1);
    return ana.call("PUT", path, "{'value': '" + value + "'}");
  }

  private Client.Reply delete(String event) {
    return ana.call("PUT", "/rooms/" + news + "/redact/" + event + "/t", "{}");
  }
}
