package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Streams share their lines, and each must still say what is so for its own reader. */
class OwnViewTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, 100);

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aChangeOfLevelsInTheAnnouncementsBringsOnlyRealMembers() {
    StreamReader stream = followTheAnnouncements();

    olga.does(room, new Action.SetPower(levels.with(new Attendee(2, "Ben").user(), 100)));

    assertThat(membersIn(stream)).isNotEmpty().allMatch(each -> each.matches("@u(1|17):.*"));
  }

  @Test
  void aFollowerWhoIsInvitedToTheAnnouncementsStaysInThem() {
    StreamReader stream = followTheAnnouncements();

    olga.does(room, new Action.Invite(phone.user()));

    assertThat(membersIn(stream)).doesNotContain(phone.id() + " invite");
  }

  @Test
  void aBannedAuthorIsToldThatHerMessageIsRestored() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    olga.hears(phone, room);
    String message = ana.say(room, "across the split");
    StreamReader stream = new StreamReader(ana);
    stream.until("across the split");
    olga.setClock(System.currentTimeMillis() + 60_000);
    olga.does(room, new Action.Ban(phone.user()));
    olga.tells(phone);
    assertThat(stream.until("banned").toString()).contains(message);

    try (Phone moderator = Phone.organiser(5)) {
      olga.hears(phone, room);
      olga.tells(moderator);
      moderator.owner().post("/join/" + room, "");
      String restore = "{'event_ids': ['" + message + "']}";
      moderator.owner().post(Client.HARBOR + "/rooms/" + room + "/restore", restore);
      phone.receive(moderator.eventsIn(room));
    }

    JsonNode left = stream.until("chat.harbor.restored").path("rooms").path("leave").path(room);
    assertThat(Client.bodies(left.at("/timeline/events"))).containsExactly("across the split");
  }

  private StreamReader followTheAnnouncements() {
    olga.does(room, new Action.SetPower(levels));
    olga.does(room, new Action.Configure("announcements", "true"));
    olga.says(room, "Welcome");
    olga.tells(phone);
    StreamReader stream = new StreamReader(ana);
    stream.until("Welcome");
    return stream;
  }

  /** Each membership that the stream's state and timeline give, up to Olga's next word. */
  private List<String> membersIn(StreamReader stream) {
    olga.says(room, "That is all");
    olga.tells(phone);
    List<String> members = new ArrayList<>();
    for (JsonNode line : stream.linesUntil("That is all")) {
      JsonNode part = line.at("/rooms/join").path(room);
      for (String section : List.of("/state/events", "/timeline/events")) {
        for (JsonNode event : part.at(section)) {
          String user = event.path("state_key").asText();
          if (Ids.isUser(user)) members.add(user + " " + event.at("/content/membership").asText());
        }
      }
    }
    return members;
  }
}
