package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ana's client loads members lazily, in a room of forty who have said little. */
class LazyMembersTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room =
      ana.post("/createRoom", "{'preset': 'public_chat', 'name': 'Hall'}").path("room_id").asText();
  private final List<Attendee> people = IntStream.range(100, 140).mapToObj(this::member).toList();
  private final Follower app = Follower.lazy(ana, 2);

  private Attendee member(int number) {
    Attendee member = new Attendee(number, "Mo " + number);
    member.hears(phone, room);
    member.does(room, new Action.Join());
    member.tells(phone);
    return member;
  }

  private void say(int person) {
    people.get(person).hears(phone, room);
    people.get(person).says(room, "hello");
    people.get(person).tells(phone);
  }

  private static List<String> usersIn(JsonNode events) {
    List<String> users = new ArrayList<>();
    for (JsonNode event : events) {
      if (event.path("type").asText().equals("m.room.member"))
        users.add(event.path("state_key").asText().replaceAll("@u|:harbor", ""));
    }
    return users;
  }

  private List<String> usersInNextState() {
    return usersIn(Follower.joined(app.sync(), room).at("/state/events"));
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aSyncHasTheUserAndThoseWhoSpeakInItAndCountsEveryone() {
    say(1);
    say(2);
    JsonNode first = Follower.joined(app.sync(), room);
    assertThat(usersIn(first.at("/state/events"))).containsExactlyInAnyOrder("17", "101", "102");
    assertThat(first.at("/summary/m.joined_member_count").asInt()).isEqualTo(41);

    say(3);
    assertThat(usersInNextState()).containsExactly("103");
  }

  @Test
  void aBanDoesNotBringEveryone() {
    app.sync();
    ana.post("/rooms/" + room + "/ban", "{'user_id': '@u105:harbor'}");

    assertThat(usersInNextState()).containsExactly("17");
    assertThat(app.state(room)).containsKey("m.room.member/@u105:harbor");
  }

  @Test
  void aGapInTheTimelineHidesNoChangeOfAMember() {
    app.sync();
    people.get(9).does(room, new Action.Leave());
    people.get(9).tells(phone);
    for (int i = 0; i < 3; i++) say(1);

    assertThat(usersInNextState()).containsExactlyInAnyOrder("17", "101", "109");
  }

  @Test
  void aPageBringsItsSendersIfAsked() {
    say(4);
    String path = "/rooms/" + room + "/messages?dir=b&limit=1";
    String filter = URLEncoder.encode("{\"lazy_load_members\":true}", UTF_8);

    assertThat(usersIn(ana.get(path + "&filter=" + filter).path("state"))).containsExactly("104");
    assertThat(ana.get(path).has("state")).isFalse();
  }
}
