package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Search;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final String room = ana.createRoom();
  private final Attendee ben = new Attendee(2, "Ben");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void findsEveryWordWhateverItsCaseAndAccents() {
    String both = ana.say(room, "The CAFÉ opens at nine");
    ana.say(room, "The cafe is shut");

    assertThat(pages("open cafe", "{}")).containsExactly(List.of(both));
  }

  @Test
  void findsAPhraseInQuotesAsAWhole() {
    String phrase = ana.say(room, "The main\u00a0hall is full");
    ana.say(room, "The hall on the main floor is full");

    assertThat(pages("“Main hall” full", "{}")).containsExactly(List.of(phrase));
    assertThat(pages("full „main ha", "{}")).containsExactly(List.of(phrase));
  }

  @ParameterizedTest
  @CsvSource({
    "Kapı açık, KAPI",
    "IŞIK YOK, ışık",
    "Hauptstraße, HAUPTSTRASSE",
    "Łódź, lodz",
    "大阪\u3000会場, 会場\u3000大阪",
    "مُحَمَّد, محمد",
    "שָׁלוֹם, שלום"
  })
  void doesSoInOtherLanguages(String text, String term) {
    String message = ana.say(room, text);

    assertThat(pages(term, "{}")).containsExactly(List.of(message));
  }

  @Test
  void findsOnlyWhatIsShownNow() {
    String deleted = ana.say(room, "secret one");
    ana.put("/rooms/" + room + "/redact/" + deleted + "/1", "{}");
    String edited = ana.say(room, "secret two");
    ana.send(
        room,
        "m.room.message",
        "{'msgtype': 'm.text', 'body': '* plain', 'm.new_content': "
            + Client.text("plain")
            + ", 'm.relates_to': {'rel_type': 'm.replace', 'event_id': '"
            + edited
            + "'}}");
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    ben.tells(phone);
    ana.post("/rooms/" + room + "/ban", "{'user_id': '" + ben.id() + "'}");
    ben.says(room, "secret three");
    ben.tells(phone);

    assertThat(pages("secret", "{}")).containsExactly(List.of());
    assertThat(pages("plain", "{}")).containsExactly(List.of(edited));
  }

  @Test
  void aRoomThatTheUserMayNotReadIsNotSearchedEvenIfNamed() {
    String closed = ben.creates(JoinRule.INVITE);
    ben.says(closed, "secret");
    ben.tells(phone);
    String own = ana.say(room, "secret");

    assertThat(pages("secret", "{}")).containsExactly(List.of(own));
    assertThat(pages("secret", "{'rooms': ['" + closed + "']}")).containsExactly(List.of());
  }

  @Test
  void pagesGiveEachMessageOfEveryRoomOnceAndTheLatestFirst() {
    List<String> rooms = List.of(bensRoom(), bensRoom());
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 5 * Search.STEP_EVENTS; i++) {
      boolean wanted = i % 31 == 0;
      String id = ben.says(rooms.get(i % 4 == 0 ? 0 : 1), wanted ? "needle" : "hay");
      if (wanted) expected.add(0, id);
    }
    ben.tells(phone);

    List<List<String>> pages = pages("needle", "{'limit': 15}");
    assertThat(pages).extracting(List::size).containsExactly(15, 15, 12);
    assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(expected);
  }

  @Test
  void oneRequestReadsOnlySoMuchAndTheNextGoesOn() {
    String hall = bensRoom();
    String needle = ben.says(hall, "needle");
    for (int i = 0; i < (Search.STEPS_MAX + 2) * Search.STEP_EVENTS; i++) ben.says(hall, "hay");
    ben.tells(phone);

    assertThat(pages("needle", "{}")).containsExactly(List.of(), List.of(needle));
  }

  private String bensRoom() {
    String made = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    ana.post("/join/" + made, "{}");
    return made;
  }

  @Test
  void resultsAndTheirContextsShareOnePageAndNoneIsLost() {
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 30; i++) said.add(0, ben.says(room, "the " + "\u0001".repeat(7_900)));
    ben.tells(phone);
    String body =
        "{'search_categories': {'room_events': {'search_term': 'the', 'event_context': {},"
            + " 'filter': {'limit': 50}}}}";

    List<String> found = new ArrayList<>();
    for (String from = ""; ; ) {
      JsonNode page = ana.post("/search" + from, body).at("/search_categories/room_events");
      assertThat(page.toString().length()).isLessThan(2 << 20);
      page.path("results").forEach(each -> found.add(each.at("/result/event_id").asText()));
      if (!page.has("next_batch")) break;
      from = "?next_batch=" + page.path("next_batch").asText();
    }
    assertThat(found).isEqualTo(said);
  }

  @Test
  void stepsThatEndEarlyAmongLongMessagesSkipNone() {
    ben.hears(phone, room);
    ben.does(room, new Action.Join());
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 150; i++) said.add(0, ben.says(room, "needle " + "x".repeat(7_900)));
    ben.tells(phone);

    assertThat(pages("needle", "{'limit': 50}").stream().flatMap(List::stream)).isEqualTo(said);
  }

  private List<List<String>> pages(String term, String filter) {
    String body =
        "{'search_categories': {'room_events': {'search_term': '%s', 'filter': %s}}}"
            .formatted(term, filter);
    List<List<String>> pages = new ArrayList<>();
    for (String path = "/search"; ; ) {
      JsonNode page = ana.post(path, body).at("/search_categories/room_events");
      List<String> ids = new ArrayList<>();
      page.path("results").forEach(each -> ids.add(each.at("/result/event_id").asText()));
      pages.add(ids);
      if (!page.has("next_batch")) return pages;
      path = "/search?next_batch=" + page.path("next_batch").asText();
    }
  }
}
