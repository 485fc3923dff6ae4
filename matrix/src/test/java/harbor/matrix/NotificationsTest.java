package harbor.matrix;

import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.MessageOptions;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Push rules, and the counts of unread notifications that follow from them. */
class NotificationsTest {
  private static final String RULES = "/pushrules/global/";

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final Attendee cy = new Attendee(3, "Cy");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private String since = "";

  @BeforeEach
  void join() {
    ben.says(room, "Ana is not here yet");
    cy.hears(ben);
    cy.does(room, new Action.Join());
    cy.tells(phone);
    ana.post("/join/" + room, "");
    assertThat(unread()).isEqualTo("0/0");
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aRepeatedJoinClearsNoCountAndAJoinAfterALeaveDoes() {
    // By its slow clock the first join is old enough for a repeat to be signed.
    try (Phone slow = new Phone(Badges.device(18, Role.ATTENDEE, "Dee"), 300_000)) {
      Client dee = slow.owner();
      Attendee eve = new Attendee(4, "Eve");
      eve.setClock(System.currentTimeMillis() - 600_000);
      String hall = eve.creates(JoinRule.PUBLIC);
      eve.tells(slow);
      dee.post("/join/" + hall, "");
      eve.hears(slow, hall);
      eve.says(hall, "Hello, @dee!");
      eve.tells(slow);
      String count = "/rooms/join/" + hall + "/unread_notifications/highlight_count";
      assertThat(dee.get("/sync").at(count).asInt()).isEqualTo(1);

      dee.post("/join/" + hall, "");

      assertThat(slow.eventsIn(hall)).filteredOn(event -> event.kind() == Kind.JOIN).hasSize(2);
      assertThat(dee.get("/sync").at(count).asInt()).isEqualTo(1);
      dee.post("/rooms/" + hall + "/leave", "{}");
      dee.post("/join/" + hall, "");
      assertThat(dee.get("/sync").at(count).asInt(-1)).isZero();
    }
  }

  @Test
  void messagesNotifyAndMentionsHighlightUntilTheyAreRead() {
    String first = say(ben, "A banana");
    ben.does(room, new Action.React(Ids.parseEvent(first), "+"));
    ben.does(room, new Action.Edit(Ids.parseEvent(first), "Ana's banana"));
    String mention = say(ben, "Hello, @ana!");
    assertThat(unread()).isEqualTo("2/1");
    say(cy, "@room, I may not call you all");
    say(ben, "@room, but I may");
    assertThat(unread()).isEqualTo("4/2");

    ana.post("/rooms/" + room + "/receipt/m.read.private/" + mention, "{}");
    assertThat(unread()).isEqualTo("2/1");
    ana.post("/rooms/" + room + "/receipt/m.read/" + first, "{}");
    assertThat(unread()).isEqualTo("2/1");
    phone.restart();
    assertThat(unread()).isEqualTo("2/1");
  }

  @Test
  void whatIsDeletedWithdrawnOrAnsweredCountsNoMore() {
    String regretted = say(ben, "Ana?");
    say(ben, "Anyone?");
    say(cy, "Buy my book, Ana");
    assertThat(unread()).isEqualTo("3/2");
    ben.does(room, new Action.Redact(Ids.parseEvent(regretted)));
    ben.tells(phone);
    assertThat(unread()).isEqualTo("2/1");
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);
    assertThat(unread()).isEqualTo("1/0");
    ana.say(room, "Here");
    assertThat(unread()).isEqualTo("0/0");
  }

  @Test
  void aLateMentionIsUnreadUntilAReceiptIsMadeAfterIt() {
    cy.hears(phone, room);
    ben.setClock(System.currentTimeMillis() + 10_000);
    String last = say(ben, "Last");
    ana.post("/rooms/" + room + "/receipt/m.read/" + last, "{}");
    assertThat(unread()).isEqualTo("0/0");
    String late = cy.says(room, "Ana, where are you?");
    cy.tells(phone);
    assertThat(unread()).isEqualTo("1/1");
    phone.restart();
    assertThat(unread()).isEqualTo("1/1");

    // It is the last line on the client's screen, so that is where the receipt goes.
    ana.post("/rooms/" + room + "/receipt/m.read/" + late, "{}");
    assertThat(unread()).isEqualTo("0/0");
  }

  @Test
  void theUsersOwnRulesCount() {
    ana.put(RULES + "room/" + room, "{'actions': []}");
    ana.put(
        RULES + "content/food",
        "{'pattern': 'cake*lie', 'actions': ['notify', {'set_tweak': 'highlight'}]}");
    JsonNode told = ana.get("/sync?since=" + since).at("/account_data/events/0");
    assertThat(told.path("content")).isEqualTo(ana.get("/pushrules/"));
    say(ben, "Muted");
    say(ben, "The CAKE is a lie.");
    assertThat(unread()).isEqualTo("1/1");

    ana.put(RULES + "override/.m.rule.master/enabled", "{'enabled': true}");
    say(ben, "Ana!");
    assertThat(unread()).isEqualTo("0/0");
  }

  @Test
  void rulesKeepTheOrderThatIsAskedFor() {
    for (String rule : List.of("a", "b", "c?after=b", "d?before=b", "a"))
      ana.put(RULES + "override/" + rule, "{'actions': []}");

    assertThat(ana.get(RULES).path("override").findValuesAsText("rule_id"))
        .startsWith(".m.rule.master", "d", "b", "c", "a");
    assertThat(ana.call("PUT", RULES + "override/.mine", "{'actions': []}").status())
        .isEqualTo(400);
    assertThat(ana.call("PUT", RULES + "override/e?after=z", "{'actions': []}").status())
        .isEqualTo(400);
    assertThat(ana.call("DELETE", RULES + "override/.m.rule.master", "").status()).isEqualTo(400);
    assertThat(ana.call("GET", RULES + "override/e", "").status()).isEqualTo(404);
  }

  @Test
  void aListOfMentionsCountsInsteadOfTheTextAndNoticesAreSilent() {
    ben.hears(phone, room);
    post(
        "Over to you",
        new MessageOptions(MessageOptions.Type.TEXT, null, List.of(phone.user()), false));
    post(
        "Cy, do not tell Ana",
        new MessageOptions(MessageOptions.Type.TEXT, null, List.of(cy.user()), false));
    post("Ana has mail", new MessageOptions(MessageOptions.Type.NOTICE, null, List.of(), false));

    assertThat(unread()).isEqualTo("2/1");
  }

  @Test
  void eachThreadIsReadByItself() {
    String root = say(ben, "Lunch?");
    String reply =
        post(
            "Ana?",
            new MessageOptions(MessageOptions.Type.TEXT, Ids.parseEvent(root), List.of(), false));
    String last = say(ben, "Next talk");
    assertThat(unread()).isEqualTo("3/1");

    ana.post("/rooms/" + room + "/receipt/m.read/" + last, "{'thread_id': 'main'}");
    assertThat(unread()).isEqualTo("1/1");
    JsonNode byThread =
        joined(
            ana.get(
                "/sync?filter="
                    + Client.encode(
                        "{'room': {'timeline': {'unread_thread_notifications': true}}}")),
            room);
    assertThat(byThread.at("/unread_notifications/notification_count").asInt()).isZero();
    assertThat(byThread.at("/unread_thread_notifications/" + root + "/highlight_count").asInt())
        .isEqualTo(1);
    ana.post("/rooms/" + room + "/receipt/m.read/" + reply, "{'thread_id': '" + root + "'}");
    assertThat(unread()).isEqualTo("0/0");
  }

  @Test
  void aReactionNotifiesOnlyByARuleOfTheUsersOwn() {
    EventId message = Ids.parseEvent(say(ben, "hello"));
    ben.does(room, new Action.React(message, "Ana"));
    ben.tells(phone);
    assertThat(unread()).isEqualTo("1/0");

    ana.put(
        "/pushrules/global/override/likes",
        "{'actions': ['notify'], 'conditions':"
            + " [{'kind': 'event_match', 'key': 'type', 'pattern': 'm.reaction'}]}");
    ben.does(room, new Action.React(message, "again"));
    ben.tells(phone);
    assertThat(unread()).isEqualTo("3/0");
  }

  private String post(String text, MessageOptions options) {
    String id = ben.does(room, new Action.Post(text, null, options));
    ben.tells(phone);
    return id;
  }

  private String say(Attendee person, String text) {
    person.hears(phone, room);
    String id = person.says(room, text);
    person.tells(phone);
    return id;
  }

  /** Notifications, and highlights among them. */
  private String unread() {
    JsonNode sync = ana.get("/sync?since=" + since);
    since = sync.path("next_batch").asText();
    JsonNode counts = joined(sync, room).path("unread_notifications");
    return counts.path("notification_count") + "/" + counts.path("highlight_count");
  }
}
