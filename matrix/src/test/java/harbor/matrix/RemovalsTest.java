package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.json.RemovalJson;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer has a word or a name of someone who is banned from the venue or erased. */
class RemovalsTest {
  private static final int STEPS = 30;

  private record Act(Attendee organiser, Attendee subject, String why) {}

  private final Attendee cy = new Attendee(4, "Cy");
  private final Attendee olga = new Attendee(5, Role.ORGANISER, "Olga");
  private final Attendee otto = new Attendee(6, Role.ORGANISER, "Otto");
  private final List<Attendee> people = new ArrayList<>();
  private final String room = cy.creates(JoinRule.PUBLIC);
  private int markers;

  /** A gateway, a page's stream there, and what the gateway has been given. */
  private final class Host implements AutoCloseable {
    final Phone node;
    final Client reader;
    final Set<Act> acts = new HashSet<>();
    boolean knowsOfTheTheft;
    StreamReader stream;
    JsonNode listed = Client.json("{}");

    Host(int number) {
      node = Phone.gateway(number);
      cy.tells(node);
      reader = new Browser(number - 70, "Reader").signIn(node);
      reader.post("/join/" + room, "{}");
      stream = new StreamReader(reader);
    }

    void restart() {
      node.restart();
      stream = new StreamReader(reader, stream.cursor());
      listed = Client.json("{}");
    }

    List<Act> inForce() {
      return acts.stream().filter(act -> !knowsOfTheTheft || act.organiser() != otto).toList();
    }

    /** Each user whom the stream lists by now, with why. */
    Set<String> told() {
      String marker = "marker " + markers++ + ".";
      cy.says(room, marker);
      cy.tells(node);
      for (JsonNode line : stream.linesUntil(marker))
        if (line.has(RemovalJson.FIELD)) listed = line.path(RemovalJson.FIELD);
      Set<String> told = new HashSet<>();
      for (JsonNode act : listed)
        for (JsonNode user : act.path("users")) told.add(user.asText() + act.path("why").asText());
      return told;
    }

    String answersAbout(Attendee person) {
      return List.of(
              reader.get("/profile/" + person.id()),
              reader.get("/rooms/" + room + "/members"),
              reader.get("/sync"),
              reader.history(room, "b", 100),
              reader.post(
                  "/search", "{'search_categories': {'room_events': {'search_term': 'words'}}}"),
              reader.post(
                  Client.HARBOR + "/user_directory/search",
                  "{'search_term': '" + person.user() + "'}"))
          .toString();
    }

    @Override
    public void close() {
      node.close();
    }
  }

  RemovalsTest() {
    for (int number = 10; number < 16; number++) {
      Attendee person = new Attendee(number, "ticket-u" + number);
      person.hears(cy);
      person.renames("chosen-u" + number);
      person.does(room, new Action.Join());
      person.says(room, "words-u" + number);
      cy.hears(person);
      people.add(person);
    }
    olga.hears(cy);
    otto.hears(cy);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachHostFollowsJustTheActsThatItHoldsThroughSplitsRestartsAndATheft(long seed) {
    Random random = new Random(seed);
    List<Act> acts = new ArrayList<>();
    try (Host east = new Host(90);
        Host west = new Host(91)) {
      for (int step = 0; step < STEPS; step++) {
        Host host = random.nextBoolean() ? east : west;
        Attendee organiser = random.nextBoolean() ? olga : otto;
        int draw = random.nextInt(10);
        if (draw < 4) {
          act(organiser, people.get(random.nextInt(people.size())), random.nextBoolean(), acts);
        } else if (draw < 8) {
          organiser.tells(host.node);
          acts.stream().filter(act -> act.organiser() == organiser).forEach(host.acts::add);
        } else if (draw == 8) {
          host.restart();
        } else if (step > STEPS / 2) {
          host.node.receive(List.of(Badges.revocation(otto.user(), Cut.KEEPS_NOTHING)));
          host.knowsOfTheTheft = true;
        }
        if (draw >= 4) check(host);
      }
    }
  }

  @Test
  void aHostSaysWhetherAnActStandsOnlyIfItHoldsIt() {
    try (Host east = new Host(90);
        Host west = new Host(91)) {
      otto.bansFromTheVenue(people.get(0).user());
      otto.tells(east.node);
      east.told();
      String path = Client.HARBOR + "/removals/" + east.listed.fieldNames().next();
      assertThat(west.reader.call("GET", path, "").status()).isEqualTo(404);
      assertThat(east.reader.get(path).path("stands").asBoolean()).isTrue();

      east.node.receive(List.of(Badges.revocation(otto.user(), Cut.KEEPS_NOTHING)));

      assertThat(east.reader.get(path).path("stands").asBoolean(true)).isFalse();
      assertThat(east.told()).isEmpty();
    }
  }

  @Test
  void aBanTakesTheNameOfSomeoneWhoChoseNoneUntilItFalls() {
    Attendee plain = new Attendee(16, "Pat");
    plain.hears(cy);
    cy.hears(plain);
    cy.does(room, new Action.Invite(plain.user()));
    otto.hears(cy);
    try (Host east = new Host(90)) {
      String member = "/rooms/" + room + "/state/m.room.member/" + plain.id();
      assertThat(east.reader.get(member).path("displayname").asText()).isEqualTo("Pat");

      otto.bansFromTheVenue(plain.user());
      otto.tells(east.node);
      assertThat(east.reader.get(member).path("displayname").asText()).isEqualTo("Banned person");

      east.node.receive(List.of(Badges.revocation(otto.user(), Cut.KEEPS_NOTHING)));
      assertThat(east.reader.get(member).path("displayname").asText()).isEqualTo("Pat");
    }
  }

  @Test
  void theDirectoryLeavesOutATopicOfSomeoneWhomTheReaderHasBlocked() {
    cy.does(room, new Action.Configure("topic", "an insult"));
    try (Host east = new Host(90)) {
      assertThat(east.reader.get("/publicRooms").toString()).contains("an insult");

      east.reader.put(
          "/user/@u20:harbor/account_data/m.ignored_user_list",
          "{'ignored_users': {'" + cy.id() + "': {}}}");

      assertThat(east.reader.get("/publicRooms").toString())
          .contains(room)
          .doesNotContain("insult");
    }
  }

  private static void act(Attendee organiser, Attendee subject, boolean erases, List<Act> acts) {
    if (acts.stream().anyMatch(act -> act.organiser() == organiser && act.subject() == subject))
      return;
    if (erases) organiser.erases(subject.user());
    else organiser.bansFromTheVenue(subject.user());
    acts.add(new Act(organiser, subject, erases ? "erased" : "banned"));
  }

  private void check(Host host) {
    Set<String> expected = new HashSet<>();
    Map<Attendee, String> names = new HashMap<>();
    for (Act act : host.inForce()) {
      expected.add(act.subject().id() + act.why());
      if (act.why().equals("erased")) names.put(act.subject(), "Erased person");
      else names.putIfAbsent(act.subject(), "Banned person");
    }
    assertThat(host.told()).isEqualTo(expected);
    for (Attendee each : people) {
      String answers = host.answersAbout(each);
      String[] theirs = {"chosen-" + each.user(), "words-" + each.user()};
      assertThat(answers).doesNotContain("ticket-");
      if (names.containsKey(each))
        assertThat(answers).contains(names.get(each)).doesNotContain(theirs);
      else assertThat(answers).contains(theirs);
    }
  }
}
