package harbor.matrix;

import static harbor.matrix.Client.bodies;
import static harbor.matrix.Client.encode;
import static harbor.matrix.Client.json;
import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Filters, the ignore list, and sync tokens as places. */
class FilterTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final Attendee cy = new Attendee(3, "Cy");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final String messages = "/rooms/" + room + "/messages?";

  @BeforeEach
  void join() {
    ben.tells(phone);
    ana.post("/join/" + room, "");
    cy.hears(phone, room);
    cy.does(room, new Action.Join());
    cy.tells(phone);
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aFileIsFoundByItsUrlAndItsName() {
    Attachment file =
        new Attachment(BlobId.of(new byte[99]), "", "00".repeat(16), 0, 0, "", "keynote.pdf");
    MessageOptions options =
        new MessageOptions(MessageOptions.Type.TEXT, null, List.of(), false, file);
    ben.does(room, new Action.Post("My slides", null, options));
    ben.says(room, "Only words");
    ben.tells(phone);
    String filtered = messages + "dir=b&filter=";
    String search = "{'search_categories': {'room_events': {'search_term': 'keynote'}}}";

    assertThat(ana.get(filtered + encode("{'contains_url': true}")).findValuesAsText("body"))
        .containsExactly("My slides");
    assertThat(ana.get(filtered + encode("{'contains_url': false}")).findValuesAsText("body"))
        .containsExactly("Only words");
    assertThat(ana.post("/search", search).findValuesAsText("body")).containsExactly("My slides");
  }

  @Test
  void aFilterComesBackAsItWasGivenEvenAfterALostDisk() {
    String filter = "{'event_fields': ['type'], 'room': {'timeline': {'not_types': ['m.room.*']}}}";
    String id = ana.post("/user/@u17:harbor/filter", filter).path("filter_id").asText();
    phone.wipe();

    assertThat(ana.get("/user/@u17:harbor/filter/" + id)).isEqualTo(json(filter));
    assertThat(ana.call("GET", "/user/@u17:harbor/filter/0", "").status()).isEqualTo(404);
    assertThat(ana.call("POST", "/user/@u2:harbor/filter", "{}").status()).isEqualTo(403);
    for (String bad :
        List.of(
            "{'event_format': 'federation'}",
            "{'room': {'rooms': ['hall']}}",
            "{'room': {'state': {'types': 1}}}")) {
      assertThat(ana.call("POST", "/user/@u17:harbor/filter", bad).status()).isEqualTo(400);
    }
  }

  @Test
  void aSyncHasOnlyTheRoomsTypesAndSendersOfItsFilter() {
    String other = ana.createRoom();
    ana.put("/user/@u17:harbor/account_data/wanted", "{}");
    ana.put("/user/@u17:harbor/account_data/other", "{}");
    String sync =
        "/sync?filter="
            + encode(
                "{'account_data': {'types': ['w*']}, 'room': {'not_rooms': ['"
                    + other
                    + "'], 'state': {'types': ['m.room.topic']},"
                    + "'timeline': {'limit': 2, 'types': ['*.message'], 'not_senders': ['@u3:harbor']}}}");
    say(ben, "one", "two", "three");
    say(cy, "noise");

    JsonNode first = ana.get(sync);
    assertThat(first.at("/rooms/join").fieldNames()).toIterable().containsExactly(room);
    assertThat(first.path("account_data").findValuesAsText("type")).containsExactly("wanted");
    assertThat(timeline(first)).containsExactly("two", "three");
    assertThat(joined(first, room).at("/state/events")).isEmpty();

    ben.does(room, new Action.Configure("topic", "Talks"));
    say(ben, "four");
    say(cy, "noise");
    JsonNode next = ana.get(sync + "&since=" + first.path("next_batch").asText());
    assertThat(joined(next, room).path("timeline").findValuesAsText("type"))
        .containsExactly("m.room.message");
    assertThat(joined(next, room).path("state").findValuesAsText("topic")).containsExactly("Talks");
  }

  @Test
  void aStockClientsLimitHoldsWhileNothingComesLate() {
    JsonNode first = ana.get("/sync");
    assertThat(joined(first, room).at("/timeline/limited").asBoolean()).isFalse();
    String since = first.path("next_batch").asText();
    say(ben, "one");
    ben.does(room, new Action.Configure("topic", "Talks"));
    say(ben, "two", "three");

    JsonNode sync =
        ana.get(
            "/sync?since=" + since + "&filter=" + encode("{'room': {'timeline': {'limit': 2}}}"));
    JsonNode news = joined(sync, room);
    assertThat(timeline(sync)).containsExactly("two", "three");
    assertThat(news.at("/timeline/limited").asBoolean()).isTrue();
    assertThat(news.path("state").findValuesAsText("topic")).containsExactly("Talks");
    assertThat(page("dir=b&to=" + since + "&from=" + news.at("/timeline/prev_batch").asText()))
        .containsExactly("one");
  }

  @Test
  void pagesContextsAndSearchesAreFiltered() {
    say(ben, "a one");
    cy.hears(phone, room);
    String middle = cy.says(room, "a two");
    say(cy, "a three");
    say(ben, "a four");
    String bens = "{'senders': ['@u2:harbor']}";

    assertThat(page("dir=b&limit=2&filter=" + encode(bens))).containsExactly("a four", "a one");
    assertThat(page("dir=b&filter=" + encode("{'contains_url': true}"))).isEmpty();
    assertThat(page("dir=b&limit=0")).isEmpty();
    JsonNode context = ana.get("/rooms/" + room + "/context/" + middle + "?filter=" + encode(bens));
    assertThat(bodies(context.path("events_after"))).containsExactly("a four");
    assertThat(context.path("state").findValuesAsText("type")).contains("m.room.power_levels");
    JsonNode found =
        ana.post(
                "/search",
                "{'search_categories': {'room_events': {'search_term': 'a', 'filter': "
                    + bens
                    + ", 'event_context': {'before_limit': 1, 'after_limit': 0, 'include_profile': true}}}}")
            .at("/search_categories/room_events/results");
    assertThat(bodies(found.findValues("result"))).containsExactly("a four", "a one");
    assertThat(bodies(found.at("/0/context/events_before"))).containsExactly("a three");
    assertThat(found.at("/0/context/profile_info/@u3:harbor/displayname").asText()).isEqualTo("Cy");
  }

  @Test
  void aSyncTokenIsAPlaceUntilItExpires() {
    say(ben, "before");
    String token = ana.get("/sync").path("next_batch").asText();
    say(ben, "after");
    ben.does(room, new Action.Kick(cy.user()));
    ben.tells(phone);

    assertThat(page("dir=b&from=" + token)).containsExactly("before");
    assertThat(page("dir=f&from=" + token)).containsExactly("after");
    assertThat(page("dir=b&to=" + token)).containsExactly("after");
    assertThat(page("dir=f&to=" + token)).containsExactly("before");
    assertThat(
            ana.get("/rooms/" + room + "/members?membership=join&at=" + token)
                .findValuesAsText("state_key"))
        .contains(cy.id());

    phone.restart();
    assertThat(page("dir=b&from=" + token)).containsExactly("after", "before");
    assertThat(ana.call("GET", messages + "dir=f&from=" + token, "").error())
        .isEqualTo("400 M_INVALID_PARAM");
  }

  @Test
  void aSyncTokenLeavesOutNoLateEvent() {
    cy.setClock(0);
    cy.says(room, "late");
    ben.setClock(System.currentTimeMillis() + 60_000);
    say(ben, "known");
    String token = ana.get("/sync").path("next_batch").asText();
    cy.tells(phone);

    assertThat(page("dir=f&from=" + token)).contains("late");
    assertThat(page("dir=b&from=" + token)).contains("known");
  }

  @Test
  void anIgnoredUsersMessagesAndInvitationsAreNotGiven() {
    String since = ana.get("/sync").path("next_batch").asText();
    String list = "/user/@u17:harbor/account_data/m.ignored_user_list";
    ana.put(list, "{'ignored_users': {'@u3:harbor': {}}}");
    cy.does(cy.creates(JoinRule.INVITE), new Action.Invite(phone.user()));
    say(cy, "a pest");
    say(ben, "a friend");

    for (JsonNode sync : List.of(ana.get("/sync?since=" + since), ana.get("/sync"))) {
      assertThat(timeline(sync)).containsExactly("a friend");
      assertThat(sync.at("/rooms/invite")).isEmpty();
    }
    assertThat(ana.texts(room)).containsExactly("a friend");
    assertThat(
            ana.post("/search", "{'search_categories': {'room_events': {'search_term': 'a'}}}")
                .findValuesAsText("body"))
        .containsExactly("a friend");

    ana.put(list, "{'ignored_users': {}}");
    assertThat(ana.texts(room)).containsExactly("a pest", "a friend");
    assertThat(ana.get("/sync").at("/rooms/invite")).hasSize(1);
  }

  private void say(Attendee person, String... texts) {
    person.hears(phone, room);
    for (String text : texts) person.says(room, text);
    person.tells(phone);
  }

  private List<String> timeline(JsonNode sync) {
    return bodies(joined(sync, room).at("/timeline/events"));
  }

  private List<String> page(String query) {
    return bodies(ana.get(messages + query).path("chunk"));
  }
}
