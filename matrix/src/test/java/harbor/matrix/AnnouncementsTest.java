package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every badge follows the announcements, and signs nothing for that. */
class AnnouncementsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, 100);

  AnnouncementsTest() {
    olga.does(room, new Action.SetPower(levels));
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  private void announce(Phone node, String text) {
    olga.does(room, new Action.Configure("announcements", "true"));
    olga.says(room, text);
    olga.tells(node);
  }

  private List<Kind> signedBy(int badge, Phone node) {
    return node.eventsIn(room).stream()
        .filter(each -> each instanceof RoomEvent && each.id().author().number() == badge)
        .map(Event::kind)
        .toList();
  }

  private boolean isListed(Client client) {
    return client.get("/joined_rooms").toString().contains(room);
  }

  @Test
  void aStockClientThatIsWaitingIsWokenAndSeesItselfJoined() {
    String since = ana.get("/sync").path("next_batch").asText();
    var waiting = ana.begin("GET", "/sync?timeout=30000&since=" + since, "");

    announce(phone, "Welcome");

    assertThat(Follower.joined(waiting.join().ok(), room).isMissingNode()).isFalse();
    JsonNode joined = Follower.joined(ana.get("/sync"), room);
    assertThat(Client.bodies(joined.at("/timeline/events"))).containsExactly("Welcome");
    assertThat(joined.at("/unread_notifications/notification_count").asInt()).isEqualTo(1);
    assertThat(joined.at("/summary/m.joined_member_count").asInt()).isEqualTo(2);
    JsonNode own =
        joined.findParents("state_key").stream()
            .filter(each -> each.path("state_key").asText().equals(phone.id()))
            .findFirst()
            .orElseThrow();
    assertThat(own.path("sender").asText()).isEqualTo(phone.id());
    assertThat(own.path("content"))
        .isEqualTo(
            Client.json(
                "{'membership': 'join', 'displayname': 'Ana', 'chat.harbor.follows': true}"));
    assertThat(ana.event(room, own.path("event_id").asText()).path("content"))
        .isEqualTo(own.path("content"));
    assertThat(ana.get("/rooms/" + room + "/state").findValuesAsText("event_id"))
        .doesNotHaveDuplicates();
    assertThat(ana.get("/rooms/" + room + "/joined_members").path("joined").has(phone.id()))
        .isTrue();
  }

  @Test
  void neitherAJoinNorARefusedPostSignsAnything() {
    announce(phone, "Welcome");

    assertThat(ana.post("/join/" + room, "").path("room_id").asText()).isEqualTo(room);
    assertThat(ana.trySend(room, "m.room.message", Client.text("Me too")).status()).isEqualTo(403);

    assertThat(signedBy(17, phone)).isEmpty();
    phone.restart();
    assertThat(isListed(ana)).isTrue();
  }

  @Test
  void aBrowsersStreamBringsThemAndGoesOnFromItsCursorAfterARestart() {
    try (Phone gateway = Phone.gateway(30)) {
      Client browser = BrowserKeyTest.logIn(gateway, Badges.device(18, "Ben"));
      StreamReader stream = new StreamReader(browser);
      stream.until("chat.harbor.afresh");
      announce(gateway, "First");
      stream.until("First");
      browser.post("/join/" + room, "");
      olga.says(room, "Second");
      olga.tells(gateway);
      stream.until("Second");

      gateway.restart();
      olga.says(room, "Third");
      olga.tells(gateway);

      JsonNode line = new StreamReader(browser, stream.cursor()).until("Third");
      assertThat(Client.bodies(Follower.joined(line, room).at("/timeline/events")))
          .endsWith("Third")
          .doesNotContain("First");
      assertThat(signedBy(18, gateway)).isEmpty();
    }
  }

  @Test
  void aFollowerCanLeaveAndComeBack() {
    announce(phone, "Welcome");
    String since = ana.get("/sync").path("next_batch").asText();

    ana.post("/rooms/" + room + "/leave", "");

    assertThat(ana.get("/sync?since=" + since).at("/rooms/leave").has(room)).isTrue();
    assertThat(isListed(ana)).isFalse();
    ana.post("/join/" + room, "");
    assertThat(isListed(ana)).isTrue();
    assertThat(signedBy(17, phone)).containsExactly(Kind.JOIN, Kind.LEAVE, Kind.JOIN);
  }

  @Test
  void aFollowerWhoIsGivenTheRightPostsAtOnce() {
    olga.does(room, new Action.SetPower(levels.with(phone.user(), 100)));
    announce(phone, "Welcome");

    ana.say(room, "Lunch is ready");

    assertThat(ana.texts(room)).containsExactly("Welcome", "Lunch is ready");
    assertThat(signedBy(17, phone)).containsExactly(Kind.JOIN, Kind.MESSAGE);
  }

  @Test
  void anInvitationDoesNotEndItButABanDoes() {
    olga.does(room, new Action.Invite(phone.user()));
    announce(phone, "Welcome");
    JsonNode rooms = ana.get("/sync").path("rooms");
    assertThat(rooms.path("join").has(room)).isTrue();
    assertThat(rooms.path("invite").has(room)).isFalse();
    assertThat(ana.get("/rooms/" + room + "/members").findValuesAsText("membership"))
        .containsOnly("join");

    olga.does(room, new Action.Ban(phone.user()));
    olga.tells(phone);
    assertThat(isListed(ana)).isFalse();
  }

  @Test
  void aBanFromTheVenueEndsItToo() {
    announce(phone, "Welcome");
    String since = ana.get("/sync").path("next_batch").asText();
    var waiting = ana.begin("GET", "/sync?timeout=30000&since=" + since, "");

    olga.bansFromTheVenue(phone.user());
    olga.tells(phone);

    assertThat(waiting.join().ok().at("/rooms/leave").has(room)).isTrue();
    assertThat(isListed(ana)).isFalse();
  }

  @Test
  void nobodyFollowsAnAttendeesImitationOrARoomThatIsNoLongerTheAnnouncements() {
    Attendee eve = new Attendee(66, "Eve");
    eve.does(eve.creates(JoinRule.PUBLIC), new Action.Configure("announcements", "true"));
    eve.tells(phone);
    announce(phone, "Welcome");
    assertThat(ana.get("/joined_rooms").path("joined_rooms")).hasSize(1);
    String since = ana.get("/sync").path("next_batch").asText();

    olga.does(room, new Action.Configure("announcements", ""));
    olga.tells(phone);

    assertThat(ana.get("/joined_rooms").path("joined_rooms")).isEmpty();
    assertThat(ana.get("/sync?since=" + since).at("/rooms/leave").has(room)).isTrue();
  }

  @Test
  void anyPublicRoomCanBeFollowedByChoiceButNoPrivateOne() {
    String secret = olga.creates(JoinRule.INVITE);
    olga.says(secret, "Staff only");
    for (String each : List.of(room, secret))
      ana.post(Client.HARBOR + "/rooms/" + each + "/follow", "");
    olga.tells(phone);
    phone.restart();

    JsonNode sync = ana.get("/sync");
    assertThat(sync.at("/rooms/join").fieldNames()).toIterable().containsExactly(room);
    assertThat(sync.toString()).doesNotContain(secret);
    assertThat(ana.call("GET", "/rooms/" + secret + "/messages?dir=b", "").status()).isIn(403, 503);

    ana.call("DELETE", Client.HARBOR + "/rooms/" + room + "/follow", "").ok();
    assertThat(isListed(ana)).isFalse();
    assertThat(signedBy(17, phone)).isEmpty();
  }
}
