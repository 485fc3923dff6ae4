package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.event.PowerLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How clients are told of what Ben said beyond a split, before Olga muted him. */
class FoldTest {
  private static final String UNWITNESSED = "/unsigned/chat.harbor.unwitnessed";
  private static final String FOLDED_EDIT = "/unsigned/chat.harbor.unwitnessed_edit";

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, "Olga");
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final String path = Client.HARBOR + "/rooms/" + room;
  private final PowerLevels levels = PowerLevels.USUAL.with(phone.user(), 50);
  private final long start = System.currentTimeMillis();

  @BeforeEach
  void gather() {
    olga.does(room, new Action.SetPower(levels));
    ben.hears(olga);
    ben.does(room, new Action.Join());
    olga.hears(ben);
    olga.tells(phone);
    ana.post("/join/" + room, "");
    ben.setClock(start + 60_000);
    olga.setClock(start + 120_000);
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void threeHundredEarlierMessagesCanBeReadInTheirPlaceAndNoLaterOne() {
    List<String> before = new ArrayList<>();
    for (int i = 0; i < 300; i++) before.add(ben.says(room, "before " + i));
    ben.setClock(start + 180_000);
    ben.says(room, "after");
    mute();

    ben.tells(phone);

    List<JsonNode> messages = messages();
    assertThat(messages).extracting(each -> each.path("event_id").asText()).isEqualTo(before);
    assertThat(messages).allMatch(each -> each.at(UNWITNESSED).asBoolean());
    assertThat(messages.get(299).at("/content/body").asText()).isEqualTo("before 299");
  }

  @Test
  void itIsALabelledSpoilerThatMentionsAndNotifiesNobody() {
    MessageOptions mention =
        new MessageOptions(MessageOptions.Type.TEXT, null, List.of(phone.user()), true);
    String said = ben.does(room, new Action.Post("</span> & Ana", null, mention));
    mute();

    ben.tells(phone);

    JsonNode content = ana.event(room, said).path("content");
    assertThat(content.path("body").asText()).isEqualTo("</span> & Ana");
    assertThat(content.path("formatted_body").asText())
        .startsWith("<em>Unconfirmed")
        .endsWith("<span data-mx-spoiler>&lt;/span&gt; &amp; Ana</span>");
    assertThat(content.has("m.mentions")).isFalse();
    assertThat(ana.get("/sync").findValuesAsText("notification_count")).containsExactly("0");
    assertThat(ana.get(path + "/mentions").path("chunk")).isEmpty();
  }

  @Test
  void anOpenPageSeesItFoldAndUnfoldWithItsEdit() {
    String said = ben.says(room, "first");
    ben.does(room, new Action.Edit(Ids.parseEvent(said), "second"));
    ben.tells(phone);
    Follower app = new Follower(ana, 10);
    app.sync();

    mute();
    JsonNode folding = Follower.joined(app.sync(), room);
    assertThat(folding.path("chat.harbor.withdrawn").has(said)).isFalse();
    assertThat(copyOf(said, folding).at(UNWITNESSED).asBoolean()).isTrue();

    ben.does(room, new Action.Edit(Ids.parseEvent(said), "third"));
    ben.tells(phone);
    JsonNode editing = Follower.joined(app.sync(), room);
    assertThat(editing.at("/timeline/events")).hasSize(1);
    assertThat(editOf(copyOf(said, editing)).path("formatted_body").asText())
        .endsWith("third</span>");

    ana.call("POST", path + "/restore", "{'event_ids': ['" + said + "']}").ok();
    JsonNode unfolded = copyOf(said, Follower.joined(app.sync(), room));
    assertThat(unfolded.at(UNWITNESSED).isMissingNode()).isTrue();
    assertThat(editOf(unfolded).path("body").asText()).isEqualTo("third");
    assertThat(unfolded.toString()).doesNotContain("formatted_body");
  }

  @Test
  void anUnmuteUnfoldsItAsRestoredThoughItWasServedPlainlyBefore() {
    String said = ben.says(room, "heard");
    ben.tells(phone);
    Follower app = new Follower(ana, 10);
    app.sync();
    mute();
    app.sync();

    olga.does(room, new Action.SetPower(levels));
    olga.tells(phone);

    JsonNode unfolded = copyOf(said, Follower.joined(app.sync(), room));
    assertThat(unfolded.at(UNWITNESSED).isMissingNode()).isTrue();
    assertThat(unfolded.at("/unsigned/chat.harbor.restored").asBoolean()).isTrue();
  }

  @Test
  void aStockClientThatHasItIsNeitherToldToDeleteItNorGivenItAgain() {
    String said = ben.says(room, "heard");
    ben.tells(phone);
    String since = ana.get("/sync").path("next_batch").asText();

    mute();

    assertThat(ana.get("/sync?since=" + since).toString()).doesNotContain(said);
  }

  @Test
  void anUnwitnessedEditLiesFoldedBesideAMessageThatCountsAndAReactionIsOffered() {
    String seen = ben.says(room, "seen");
    olga.hears(ben);
    String edit = ben.does(room, new Action.Edit(Ids.parseEvent(seen), "rewritten"));
    String reaction = ben.does(room, new Action.React(Ids.parseEvent(seen), "rewritten"));
    mute();
    Follower app = new Follower(ana, 10);
    app.sync();

    ben.tells(phone);

    JsonNode sync = app.sync();
    for (JsonNode copy : List.of(copyOf(seen, Follower.joined(sync, room)), messages().get(0)))
      assertThat(copy.at(FOLDED_EDIT + "/content/m.new_content/body").asText())
          .isEqualTo("rewritten");
    List<JsonNode> all = new ArrayList<>(ana.history(room, "f", 100));
    all.add(sync);
    for (JsonNode each : all)
      for (JsonNode unsigned : each.findParents("chat.harbor.unwitnessed_edit"))
        ((ObjectNode) unsigned).remove("chat.harbor.unwitnessed_edit");
    assertThat(all.toString()).doesNotContain("rewritten");
    assertThat(ana.get(path + "/restorable").findValuesAsText("event_id"))
        .containsExactly(edit, reaction);

    ben.does(room, new Action.Redact(Ids.parseEvent(edit)));
    ben.tells(phone);

    assertThat(app.sync().findValuesAsText("redacts")).contains(edit);
    assertThat(messages().get(0).at(FOLDED_EDIT).isMissingNode()).isTrue();
  }

  @Test
  void aBanTakesItAway() {
    String said = ben.says(room, "folded");
    mute();
    ben.tells(phone);
    Follower app = new Follower(ana, 10);
    app.sync();

    olga.does(room, new Action.Ban(ben.user()));
    olga.tells(phone);

    assertThat(Follower.joined(app.sync(), room).path("chat.harbor.withdrawn").has(said)).isTrue();
    assertThat(messages()).isEmpty();
  }

  private void mute() {
    olga.does(room, new Action.SetPower(levels.with(ben.user(), -1)));
    olga.tells(phone);
  }

  private List<JsonNode> messages() {
    return ana.history(room, "f", 100).stream()
        .filter(each -> each.path("type").asText().equals("m.room.message"))
        .toList();
  }

  private static JsonNode copyOf(String id, JsonNode roomInSync) {
    for (JsonNode each : roomInSync.at("/timeline/events"))
      if (each.path("event_id").asText().equals(id)) return each;
    throw new AssertionError(id + " is not in " + roomInSync);
  }

  private static JsonNode editOf(JsonNode message) {
    return message.at("/unsigned/m.relations/m.replace/content/m.new_content");
  }
}
