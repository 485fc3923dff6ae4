package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.graph.OrderKey;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Urgent announcements and mentions, for a client that has not loaded them. */
class AlertsTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String room = olga.creates(JoinRule.PUBLIC);

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void anUrgentAnnouncementIsGivenAsItReadsNowEvenToWhoeverIsBanned() {
    String message = olga.says(room, "NORTH");
    olga.does(room, new Action.Configure("pin." + message.substring(1), "urgent"));
    assertThat(urgent()).as("in a room that is not the announcements").isEmpty();

    olga.does(room, new Action.Configure("announcements", "true"));
    assertThat(urgent()).containsExactly("NORTH");

    olga.does(room, new Action.Ban(phone.user()));
    olga.does(room, new Action.Edit(Ids.parseEvent(message), "SOUTH"));
    assertThat(urgent()).containsExactly("SOUTH");

    olga.does(room, new Action.Redact(Ids.parseEvent(message)));
    assertThat(urgent()).isEmpty();
  }

  @Test
  void theEndOfOneThatAPageShowsIsNamed() {
    String message = olga.says(room, "NORTH");
    olga.does(room, new Action.Configure("announcements", "true"));
    olga.does(room, new Action.Configure("pin." + message.substring(1), "urgent"));
    assertThat(endsOf(message)).isEmpty();

    olga.does(room, new Action.Configure("pin." + message.substring(1), ""));
    List<String> unpinning = endsOf(message);
    assertThat(unpinning).hasSize(1);

    olga.does(room, new Action.Redact(Ids.parseEvent(message)));
    assertThat(endsOf(message)).hasSize(1).isNotEqualTo(unpinning);
  }

  private List<String> endsOf(String message) {
    olga.tells(phone);
    String path = Client.HARBOR + "/rooms/" + room + "/urgent?shown=" + message;
    return ana.get(path).path("ends").path(message).findValuesAsText("event_id");
  }

  private List<String> urgent() {
    olga.tells(phone);
    return ana.get(Client.HARBOR + "/rooms/" + room + "/urgent").findValuesAsText("body");
  }

  @Test
  void othersMessagesAreNamedAsInReadMarksUnlessThereAreTooMany() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    ana.say(room, "Her own");
    olga.does(room, new Action.Redact(Ids.parseEvent(olga.says(room, "Deleted"))));
    String message = olga.says(room, "Named");
    olga.tells(phone);
    String order = ana.event(room, message).findPath("chat.harbor.order").asText();
    String path = Client.HARBOR + "/rooms/" + room + "/names";

    assertThat(ana.get(path).path("names"))
        .extracting(JsonNode::asText)
        .containsExactly(order.substring(0, 16) + "001");

    for (int i = 0; i < 1_000; i++) olga.says(room, "Chatter");
    olga.tells(phone);
    assertThat(ana.get(path).has("names")).isFalse();
    assertThat(ana.get(path + "?from=t" + order).required("names")).isEmpty();
  }

  @Test
  void mentionsAreFoundAcrossPagesWithoutTheRest() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    String question = ana.say(room, "Is @Ana here?");
    olga.hears(phone, room);
    olga.does(room, new Action.Post("Answer", Ids.parseEvent(question)));
    for (var user : List.of(phone.user(), olga.user())) {
      var listing = new MessageOptions(MessageOptions.Type.TEXT, null, List.of(user), false);
      olga.does(room, new Action.Post("@" + user, null, listing));
    }
    olga.does(room, new Action.Redact(Ids.parseEvent(olga.says(room, "@Ana, deleted"))));
    for (int i = 0; i < 1_000; i++) olga.says(room, "Chatter");
    olga.says(room, "@Ana, with no ids");
    olga.tells(phone);

    List<List<String>> pages = new ArrayList<>();
    for (String query = ""; query != null; ) {
      JsonNode page = ana.get(Client.HARBOR + "/rooms/" + room + "/mentions" + query);
      pages.add(Client.bodies(page.path("chunk")));
      query = page.has("end") ? "?from=" + page.path("end").asText() : null;
    }

    assertThat(pages).containsExactly(List.of("@Ana, with no ids"), List.of("@u17", "Answer"));
  }

  @Test
  void aStretchIsReadOnceForAllWhoSeekMentionsInIt() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    mention("Early");
    for (int i = 0; i < 2_500; i++) olga.says(room, "Chatter");
    olga.tells(phone);

    assertThat(pagesOfMentions("", "")).containsExactly(List.of(), List.of(), List.of("Early"));
    assertThat(pagesOfMentions("", "")).containsExactly(List.of("Early"));
  }

  @Test
  void aNightsTalkIsNotReadInOneStepForTheFirstWhoAsks() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    assertThat(pagesOfMentions("", "")).containsExactly(List.of());
    mention("Early");
    for (int i = 0; i < 2_500; i++) olga.says(room, "Chatter");
    olga.tells(phone);

    assertThat(pagesOfMentions("", "")).containsExactly(List.of(), List.of(), List.of("Early"));
  }

  @Test
  void whatChangesInAStretchThatWasReadIsFoundAsItIsNow() {
    Attendee ben = new Attendee(2, "Ben");
    ben.hears(olga);
    ben.does(room, new Action.Join());
    ben.tells(phone);
    olga.tells(phone);
    ana.post("/join/" + room, "");
    EventId plain = Ids.parseEvent(olga.says(room, "Plain"));
    EventId mended = Ids.parseEvent(olga.says(room, "@Ana, at first"));
    EventId mending = Ids.parseEvent(olga.does(room, new Action.Edit(mended, "Nobody")));
    EventId deleted = Ids.parseEvent(mention("Deleted"));
    ben.says(room, "@Ana, late");
    olga.tells(phone);
    assertThat(pagesOfMentions("", "")).containsExactly(List.of("Deleted"));

    olga.does(room, new Action.Edit(plain, "@Ana, edited"));
    olga.does(room, new Action.Redact(mending));
    olga.does(room, new Action.Redact(deleted));
    olga.tells(phone);
    ben.tells(phone);
    assertThat(pagesOfMentions("", "").get(0))
        .containsExactlyInAnyOrder("Plain", "@Ana, at first", "@Ana, late");

    olga.bansFromTheVenue(ben.user());
    olga.tells(phone);
    assertThat(pagesOfMentions("", "").get(0)).containsExactlyInAnyOrder("Plain", "@Ana, at first");
  }

  @Test
  void anyStretchHasTheSameMentionsWhateverWasReadBefore() {
    olga.tells(phone);
    ana.post("/join/" + room, "");
    Random random = new Random(1);
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 4_000; i++)
      ids.add(i % 7 == 0 ? mention("" + i) : olga.says(room, "Chatter"));
    olga.tells(phone);

    for (int round = 0; round < 40; round++) {
      int first = random.nextInt(ids.size());
      int last = Math.min(ids.size() - 1, first + random.nextInt(round < 30 ? 200 : 2_500));
      String from = PageTokens.tokenAfter(keyOf(ids.get(last)));
      String to = PageTokens.tokenBefore(keyOf(ids.get(first)));
      List<String> expected = new ArrayList<>();
      for (int i = last; i >= first; i--) if (i % 7 == 0) expected.add("" + i);

      assertThat(pagesOfMentions(from, to).stream().flatMap(List::stream)).isEqualTo(expected);
    }
  }

  private OrderKey keyOf(String id) {
    return PageTokens.parseToken("t" + ana.event(room, id).findPath("chat.harbor.order").asText());
  }

  private String mention(String text) {
    var listing = new MessageOptions(MessageOptions.Type.TEXT, null, List.of(phone.user()), false);
    return olga.does(room, new Action.Post(text, null, listing));
  }

  private List<List<String>> pagesOfMentions(String start, String to) {
    List<List<String>> pages = new ArrayList<>();
    for (String from = start; from != null; ) {
      JsonNode page =
          ana.get(Client.HARBOR + "/rooms/" + room + "/mentions?from=" + from + "&to=" + to);
      pages.add(Client.bodies(page.path("chunk")));
      from = page.path("end").textValue();
    }
    return pages;
  }
}
