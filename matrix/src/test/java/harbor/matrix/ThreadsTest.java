package harbor.matrix;

import static harbor.matrix.Client.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ana.createRoom();
  private final String v1 = "/_matrix/client/v1/rooms/" + room;

  @BeforeEach
  void join() {
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aRootSumsUpTheRepliesThatStillCountAlsoAfterARestart() {
    String root = ana.say(room, "Lunch?");
    reply(root, "one").ok();
    String regretted = reply(root, "two").ok().path("event_id").asText();
    benReplies(root, "three");
    ben.tells(phone);
    assertThat(summary(root)).isEqualTo("3 three");

    ana.put(
        "/user/@u17:harbor/account_data/m.ignored_user_list",
        "{'ignored_users': {'@u2:harbor': {}}}");
    assertThat(summary(root)).isEqualTo("2 two");
    ana.put("/rooms/" + room + "/redact/" + regretted + "/1", "{}");
    assertThat(summary(root)).isEqualTo("1 one");
    phone.restart();
    assertThat(summary(root)).isEqualTo("1 one");
  }

  @Test
  void aWithdrawnReplyLeavesItsThread() {
    String root = ana.say(room, "Lunch?");
    Attendee moderator = new Attendee(3, "Cy");
    ana.put("/rooms/" + room + "/state/m.room.power_levels", "{'users': {'@u3:harbor': 50}}");
    ben.tells(phone);
    moderator.hears(phone, room);
    benReplies(root, "spam");
    ben.tells(phone);
    assertThat(summary(root)).isEqualTo("1 spam");

    moderator.does(room, new Action.Join());
    moderator.does(room, new Action.Ban(ben.user()));
    moderator.tells(phone);
    assertThat(ana.get(v1 + "/threads").path("chunk")).isEmpty();
  }

  @Test
  void threadsAndRelationsAreReadInPages() {
    String hers = ana.say(room, "hers");
    ben.hears(phone, room);
    String his = ben.says(room, "his");
    benReplies(his, "alone");
    ben.does(room, new Action.React(Ids.parseEvent(hers), "+"));
    ben.tells(phone);
    for (String text : List.of("one", "two", "three")) reply(hers, text).ok();

    assertThat(bodies(ana.get(v1 + "/threads").path("chunk"))).containsExactly("hers", "his");
    assertThat(bodies(ana.get(v1 + "/threads?include=participated").path("chunk")))
        .containsExactly("hers");
    String replies = v1 + "/relations/" + hers + "/m.thread?limit=2";
    JsonNode first = ana.get(replies);
    JsonNode second = ana.get(replies + "&from=" + first.path("next_batch").asText());
    assertThat(bodies(first.path("chunk"))).containsExactly("three", "two");
    assertThat(bodies(second.path("chunk"))).containsExactly("one");
    assertThat(second.has("next_batch")).isFalse();
    assertThat(ana.get(v1 + "/relations/" + hers + "?dir=f").at("/chunk/0/type").asText())
        .isEqualTo("m.reaction");
  }

  @Test
  void aThreadStartsOnlyAtAPlainEventOfItsRoom() {
    String inThread = reply(ana.say(room, "root"), "one").ok().path("event_id").asText();
    String secretRoom = ben.creates(JoinRule.INVITE);
    String secret = ben.says(secretRoom, "a secret");
    ben.hears(phone, room);
    ben.forges(
        room,
        new Body.Message(
            "look",
            new MessageOptions(
                MessageOptions.Type.TEXT, Ids.parseEvent(secret), List.of(), false)));
    ben.tells(phone);

    assertThat(reply(inThread, "two").status()).isEqualTo(400);
    assertThat(reply(secret, "two").status()).isEqualTo(404);
    assertThat(bodies(ana.get(v1 + "/threads").path("chunk"))).containsExactly("root");
  }

  @Test
  void anEmoteStaysOneWhenItIsEdited() {
    String emote = ana.send(room, "m.room.message", "{'msgtype': 'm.emote', 'body': 'wavs'}");
    String edit =
        ana.send(
            room,
            "m.room.message",
            "{'msgtype': 'm.emote', 'body': '* waves', 'm.new_content': {'msgtype': 'm.emote', 'body': 'waves'},"
                + "'m.relates_to': {'rel_type': 'm.replace', 'event_id': '"
                + emote
                + "'}}");

    for (String id : List.of(emote, edit))
      assertThat(ana.event(room, id).findValuesAsText("msgtype")).containsOnly("m.emote");
  }

  private Client.Reply reply(String root, String text) {
    return ana.trySend(
        room,
        "m.room.message",
        "{'msgtype': 'm.text', 'body': '"
            + text
            + "', 'm.relates_to': {'rel_type': 'm.thread', 'event_id': '"
            + root
            + "'}}");
  }

  private void benReplies(String root, String text) {
    ben.hears(phone, room);
    ben.does(
        room,
        new Action.Post(
            text,
            null,
            new MessageOptions(MessageOptions.Type.TEXT, Ids.parseEvent(root), List.of(), false)));
  }

  private String summary(String root) {
    JsonNode thread = ana.event(room, root).at("/unsigned/m.relations/m.thread");
    return thread.path("count") + " " + thread.at("/latest_event/content/body").asText();
  }
}
