package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ben speaks across a split in a room where few may post, and is demoted meanwhile. */
class RestoreTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, "Olga");
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final String path = Client.HARBOR + "/rooms/" + room;
  private final PowerLevels levels =
      PowerLevels.USUAL.requiring(Right.POST, 10).with(phone.user(), 50);
  private final long start = System.currentTimeMillis();

  @BeforeEach
  void letBenSpeak() {
    olga.does(room, new Action.SetPower(levels.with(ben.user(), 10)));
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
  void whatWasSaidBeforeADemotionIsOfferedAndComesBackLabelledAndSilently() {
    String before = ben.says(room, "before, @u17:harbor Ana");
    ben.setClock(start + 180_000);
    ben.says(room, "after");
    Follower app = new Follower(ana, 10);
    olga.does(room, new Action.SetPower(levels));
    olga.tells(phone);
    assertThat(offered()).isEmpty();
    ben.tells(phone);
    assertThat(offered().findValuesAsText("event_id")).containsExactly(before);
    app.sync();

    restore(before).ok();

    JsonNode events = Follower.joined(app.sync(), room).at("/timeline/events");
    assertThat(events.findValuesAsText("event_id")).containsExactly(before);
    assertThat(events.at("/0/unsigned/chat.harbor.restored").asBoolean()).isTrue();
    assertThat(ana.history(room, "f", 100)).noneMatch(each -> each.toString().contains("keep"));
    assertThat(ana.get("/sync").findValuesAsText("notification_count")).containsExactly("0");
    assertThat(offered()).isEmpty();
  }

  @Test
  void whatItsAuthorDeletedIsNotShownToTheModeratorOrToAnyone() {
    String regretted = ben.says(room, "regretted");
    ben.setClock(start + 180_000);
    ben.does(room, new Action.Redact(Ids.parseEvent(regretted)));
    olga.hears(phone, room);
    olga.does(room, new Action.Ban(ben.user()));
    olga.tells(phone);
    ben.tells(phone);
    assertThat(offered().toString())
        .as("while he is banned")
        .contains(regretted)
        .doesNotContain("regretted");
    olga.does(room, new Action.Unban(ben.user()));
    olga.tells(phone);

    assertThat(offered()).isEmpty();
    assertThat(ana.history(room, "f", 100).toString())
        .contains(regretted)
        .doesNotContain("regretted");
  }

  @Test
  void nobodyGetsAVoiceThroughTheReasonOfALateDeletion() {
    String regretted = ben.says(room, "regretted");
    ben.tells(phone);
    olga.hears(phone, room);
    olga.does(room, new Action.Ban(ben.user()));
    ben.setClock(start + 180_000);
    String deletion = ben.does(room, new Action.Redact(Ids.parseEvent(regretted), "Hear me"));
    olga.tells(phone);
    Follower app = new Follower(ana, 10);
    assertThat(app.sync().toString()).contains("regretted");
    String since = ana.get("/sync").path("next_batch").asText();

    ben.tells(phone);

    assertThat(
            List.of(
                app.sync(),
                ana.get("/sync?since=" + since),
                ana.get("/sync"),
                ana.history(room, "f", 100),
                ana.event(room, regretted),
                ana.event(room, deletion)))
        .allSatisfy(
            each ->
                assertThat(each.toString())
                    .contains(deletion)
                    .doesNotContain("regretted", "Hear me"));
  }

  @Test
  void anyoneElseIsToldOnlyOfTheirOwnAndCanRestoreNothing() {
    String own = ana.say(room, "hers");
    String bens = ben.says(room, "his");
    olga.does(room, new Action.SetPower(levels.with(phone.user(), 0)));
    olga.tells(phone);
    ben.tells(phone);

    assertThat(offered().findValuesAsText("event_id")).containsExactly(own);
    for (String id : List.of(own, bens)) assertThat(restore(id).status()).isEqualTo(403);
  }

  @Test
  void whatNoKeepWouldRestoreIsRefused() {
    String leave = ben.does(room, new Action.Leave());
    olga.does(room, new Action.Ban(ben.user()));
    olga.tells(phone);
    ben.tells(phone);

    assertThat(restore(leave).status()).isEqualTo(403);
    assertThat(restore("$" + "0".repeat(39) + "1").status()).isEqualTo(404);
    assertThat(ana.call("POST", path + "/restore", "{'event_ids': []}").status()).isEqualTo(400);
  }

  private JsonNode offered() {
    JsonNode chunk = ana.get(path + "/restorable").path("chunk");
    List<String> hidden = new ArrayList<>();
    for (JsonNode each : chunk)
      if (!each.path("unwitnessed").asBoolean()) hidden.add(each.path("event_id").asText());
    assertThat(ana.get(Client.HARBOR + "/restorable").path("rooms").path(room))
        .as("without opening the room")
        .extracting(JsonNode::asText)
        .isEqualTo(hidden);
    return chunk;
  }

  private Client.Reply restore(String... ids) {
    return ana.call(
        "POST", path + "/restore", "{'event_ids': ['" + String.join("', '", ids) + "']}");
  }
}
