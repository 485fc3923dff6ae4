package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Schedule;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a host tells a hall's screen of the alarms, and of what is undone. */
class ScreenTest {
  private static final String SECRET = "aaaa-aaaa-aaaa-aaaa";

  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final Phone node = Phone.gateway(10);
  private final String news = olga.creates(JoinRule.PUBLIC);
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final String link = room.substring(1, 41) + "." + SECRET;
  private String alarm = "";
  private String pin = "";

  @BeforeEach
  void open() {
    olga.does(news, new Action.Configure("announcements", "true"));
    olga.does(room, new Action.Configure(keyOf(link), "room"));
    olga.does(news, new Action.Configure(keyOf(SECRET), "Hall A"));
    alarm = olga.says(news, "Fire");
    pin = setPin("urgent");
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aRoomThatIsPrivateLosesItsStageAndKeepsItsAlarms() {
    approve("❓ Why?");
    olga.does(room, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(screen(link).findValuesAsText("body")).containsExactly("Fire");
    assertThat(screen(link).toString()).doesNotContain("Why?", "title", "room_id");
  }

  @Test
  void aTalkInAnAbsurdYearHidesNeitherAnAlarmNorAnotherTalk() {
    String talk =
        "{\"room\":\"%s\",\"title\":\"%s\",\"hall\":\"%s\",\"start\":\"%4$s\",\"end\":\"%4$s\"}";
    String far = talk.formatted(room, "Far", "Hall B", "+999999999-05-01T10:00:00Z");
    String near = talk.formatted(room, "Near", "Hall A", "2999-05-01T10:00:00Z");
    olga.does(room, new Action.Configure(Schedule.TALK + "0123456789ab", far));
    olga.does(room, new Action.Configure(Schedule.TALK + "0123456789ac", near));
    olga.does(news, new Action.Configure(Schedule.POINTER, room));

    assertThat(screen(SECRET).findValuesAsText("body")).containsExactly("Fire");
    assertThat(screen(SECRET).path("title").asText()).isEqualTo("Near");
  }

  @Test
  void aProgrammeThatCannotBeReadHidesNoAlarm() {
    olga.does(news, new Action.Configure(Schedule.POINTER, "!nowhere"));

    assertThat(screen(SECRET).findValuesAsText("body")).containsExactly("Fire");
  }

  @Test
  void aScreenThatOpensLaterIsToldOfEachEndAndDeletion() {
    String edit = olga.does(news, new Action.Edit(Ids.parseEvent(alarm), "Flood"));
    assertThat(screen(link).at("/urgent/0/edit").asText()).isEqualTo(edit);
    String undoing = delete(news, edit);
    assertThat(screen(link).path("undone").path(edit).asText()).isEqualTo(undoing);

    String deletion = delete(news, alarm);
    assertThat(screen(link).path("urgent")).isEmpty();
    assertThat(screen(link).at("/ended/0/pin").asText()).isEqualTo(pin);
    assertThat(screen(link).path("undone").path(alarm).asText()).isEqualTo(deletion);

    alarm = olga.says(news, "Smoke");
    setPin("urgent");
    String end = setPin("");
    assertThat(screen(link).path("ended").findValuesAsText("pin")).containsExactly(pin, end);
  }

  @Test
  void itNamesTheActThatTookAQuestionOff() {
    String first = approve("❓ First");
    String second = approve("❓ Second");
    String third = approve("❓ Third");
    String deletion = delete(room, first);
    String mark = olga.does(room, new Action.React(Ids.parseEvent(second), "🚫"));

    JsonNode undone = screen(link, first, second, third, pin, alarm).path("undone");

    assertThat(undone).hasSize(2);
    assertThat(undone.path(first).asText()).isEqualTo(deletion);
    assertThat(undone.path(second).asText()).isEqualTo(mark);
  }

  @Test
  void itGivesTheOrderOfEachLastMarkSoThatALaterOneCanOverruleAnotherHosts() {
    String question = approve("❓ Why?");
    String aside = olga.does(room, new Action.React(Ids.parseEvent(question), "🚫"));
    JsonNode earlier = screen(link, question).path("marks").path(question);
    String up = olga.does(room, new Action.React(Ids.parseEvent(question), "🎤"));
    JsonNode later = screen(link, question).path("marks").path(question);

    assertThat(earlier.path("id").asText()).isEqualTo(aside);
    assertThat(later.path("id").asText()).isEqualTo(up);
    assertThat(later.path("order").asText()).isGreaterThan(earlier.path("order").asText());
  }

  private String approve(String text) {
    String question = olga.says(room, text);
    olga.does(room, new Action.React(Ids.parseEvent(question), "🆗"));
    return question;
  }

  private String delete(String in, String target) {
    return olga.does(in, new Action.Redact(Ids.parseEvent(target), ""));
  }

  private String setPin(String value) {
    return olga.does(news, new Action.Configure("pin." + alarm.substring(1), value));
  }

  private JsonNode screen(String text, String... seen) {
    olga.tells(node);
    String ids = Arrays.stream(seen).map(id -> "'" + id + "'").collect(Collectors.joining(","));
    String body = "{'link': '%s', 'seen': [%s]}".formatted(text, ids);
    return node.client(null).call("POST", Client.HARBOR + "/screen", body).ok();
  }

  private static String keyOf(String link) {
    return "screen." + EventId.hashOf(link.getBytes(UTF_8)).toString().substring(0, 32);
  }
}
