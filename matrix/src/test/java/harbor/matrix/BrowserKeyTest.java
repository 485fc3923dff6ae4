package harbor.matrix;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.session.Secrets;
import harbor.matrix.view.Ids;
import harbor.node.commit.PooledNotary;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A browser that keeps its device's key, at two gateways that never meet. */
class BrowserKeyTest {
  private static final String SIGN = "428 CHAT.HARBOR_SIGNATURE_NEEDED";
  private static final String PUBLIC = "{'preset': 'public_chat'}";

  private final Phone east = Phone.gateway(2);
  private final Phone west = Phone.gateway(3);
  private final Device ana = Badges.device(17, "Ana");
  private final Device ben = Badges.device(18, "Ben");

  @AfterEach
  void stop() {
    east.close();
    west.close();
  }

  @Test
  void aRequestOfSeveralEventsIsSignedOneByOneAndTheSessionOutlivesARestart() {
    Client client = logIn(east, ana);
    String room = createRoom(client);
    east.restart();

    assertThat(client.get("/rooms/" + room + "/state/m.room.name").path("name").asText())
        .isEqualTo("Hall");
  }

  @Test
  void anUploadsSignatureIsNotCheckedOnTheNodesThread() {
    List<String> threads = new CopyOnWriteArrayList<>();
    Notary noting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
            threads.add(Thread.currentThread().getName());
            return event.isSignedBy(venue, key);
          }
        };
    east.restartWith(new PooledNotary(noting, Runnable::run, 1));
    Client client = logIn(east, ana);
    String room = createRoom(client);
    threads.clear();

    upload(client, draft(client, room, "one", 0), ana);

    assertThat(client.texts(room)).containsExactly("one");
    assertThat(threads).singleElement().isNotEqualTo("harbor-node");
  }

  @Test
  void onlyADevicesOwnProofEndsAllItsSessions() {
    List<Client> tabs = List.of(logIn(east, ana), logIn(east, ana));
    Client bens = logIn(east, ben);

    assertThat(logOut(ana, ben.key()).status()).isEqualTo(403);
    for (Client tab : tabs) tab.get("/account/whoami");
    for (int i = 0; i < 2; i++) logOut(ana, ana.key()).ok();

    for (Client tab : tabs)
      assertThat(tab.call("GET", "/account/whoami", "").status()).isEqualTo(401);
    bens.get("/account/whoami");
  }

  private Client.Reply logOut(Device device, SigningKey prover) {
    byte[] proof = prover.sign(device.venue().statement("login", "logout".getBytes(US_ASCII)));
    String body =
        "{'enrolment': '%s', 'proof': '%s'}"
            .formatted(Secrets.text(device.enrolment().bytes()), Secrets.text(proof));
    return east.client(null).call("POST", Client.HARBOR + "/device/logout", body);
  }

  @Test
  void aRoomWhoseMakingIsInterruptedIsNotLeftWithoutItsName() {
    Client client = logIn(east, ana);
    confirm(client, client.call("POST", "/createRoom", "{'name': 'Hall'}").json(), ana);
    east.restart();

    for (JsonNode room : client.get("/joined_rooms").path("joined_rooms")) {
      assertThat(client.call("GET", "/rooms/" + room.asText() + "/state/m.room.name", "").status())
          .isEqualTo(200);
    }
  }

  @Test
  void aMessageGivenToTwoHostsIsOneEventAndTheNextFollowsItWhereItIsNotHeld() {
    Client atEast = logIn(east, ana);
    Client atWest = logIn(west, ana);
    String room = createRoom(atEast);
    west.receive(east.eventsIn(room));
    long anHourAhead = System.currentTimeMillis() + 3_600_000;

    JsonNode one = draft(atEast, room, "one", anHourAhead);
    assertThat(atEast.texts(room)).isEmpty();
    assertThat(upload(atEast, one, ana).path("delivery").asText()).isEqualTo("only_on_this_device");
    upload(atWest, draft(atWest, room, "two", one.path("time").asLong() + 1), ana);
    assertThat(upload(atWest, one, ana)).isEqualTo(upload(atEast, one, ana));

    assertThat(atWest.texts(room)).containsExactly("one", "two");
  }

  @Test
  void aDraftThatIsNeverSignedHoldsNothingUp() {
    Client client = logIn(east, ana);
    String leave = "/rooms/" + createRoom(client) + "/leave";
    assertThat(client.call("POST", leave, "{}").error()).isEqualTo(SIGN);

    confirm(client, client.call("POST", leave, "{}").json(), ana).ok();
  }

  @Test
  void anEventWhoseNeedsAreMissingWaits() {
    Client atEast = logIn(east, ana);
    JsonNode draft = draft(atEast, createRoom(atEast), "early", 0);

    assertThat(upload(logIn(west, ana), draft, ana).path("verdict").asText()).isEqualTo("waiting");
  }

  @Test
  void aBrowserIsGivenAllThatMayBeLostWithItsHostAndBringsItToTheNext() {
    Client bens = logIn(east, ben);
    String room = createRoom(bens, ben, PUBLIC);
    String question = "";
    for (int i = 0; i < 150; i++)
      question = upload(bens, draft(bens, room, "talk" + i, 0), ben).path("event_id").asText();
    Client atEast = logIn(east, ana);
    JsonNode join = atEast.call("POST", "/join/" + room, "{}").json();
    confirm(atEast, join, ana).ok();
    String reaction = "{'m.relates_to': {'event_id': '" + question + "', 'key': '+'}}";
    JsonNode draft = atEast.call("PUT", "/rooms/" + room + "/send/m.reaction/t", reaction).json();

    Client atWest = logIn(west, ana);
    upload(atWest, join, ana);
    assertThat(upload(atWest, draft, ana).path("verdict").asText()).isEqualTo("waiting");
    carry(join, atEast, atWest);
    carry(draft, atEast, atWest);

    assertThat(upload(atWest, draft, ana).path("verdict").asText()).isEqualTo("accepted");
    assertThat(atWest.get("/rooms/" + room + "/event/" + question).at("/content/body").asText())
        .isEqualTo("talk149");
  }

  @Test
  void aBrowserBringsAlongALongTalkThatItsHostHadFromAnotherNode() {
    try (Phone north = Phone.gateway(4)) {
      Client bens = logIn(north, ben);
      String room = createRoom(bens, ben, PUBLIC);
      west.receive(north.eventsIn(room));
      String question = "";
      for (int i = 0; i < 70; i++)
        question = upload(bens, draft(bens, room, "talk" + i, 0), ben).path("event_id").asText();
      east.receive(north.eventsIn(room));
      Client atEast = logIn(east, ana);
      JsonNode join = atEast.call("POST", "/join/" + room, "{}").json();
      confirm(atEast, join, ana).ok();
      String reaction = "{'m.relates_to': {'event_id': '" + question + "', 'key': '+'}}";
      JsonNode draft = atEast.call("PUT", "/rooms/" + room + "/send/m.reaction/t", reaction).json();

      Client atWest = logIn(west, ana);
      carry(join, atEast, atWest);
      carry(draft, atEast, atWest);
      upload(atWest, join, ana);

      assertThat(upload(atWest, draft, ana).path("verdict").asText()).isEqualTo("accepted");
    }
  }

  @Test
  void aJoinBringsAlongADeletedTextThatItNeeds() {
    Attendee cy = new Attendee(19, "Cy");
    String room = cy.creates(JoinRule.INVITE);
    cy.does(room, new Action.Redact(Ids.parseEvent(cy.says(room, "a slip"))));
    cy.does(room, new Action.SetJoinRule(JoinRule.PUBLIC));
    cy.tells(east);
    Client atEast = logIn(east, ana);
    JsonNode join = atEast.call("POST", "/join/" + room, "{}").json();
    confirm(atEast, join, ana).ok();
    JsonNode hello = draft(atEast, room, "hello", 0);

    Client atWest = logIn(west, ana);
    carry(join, atEast, atWest);
    carry(hello, atEast, atWest);
    upload(atWest, join, ana);

    assertThat(upload(atWest, hello, ana).path("verdict").asText()).isEqualTo("accepted");
  }

  @Test
  void whatTheHomeServerHasAcknowledgedIsCarriedOnlyIfItIsNearAndNotDeleted() {
    Attendee cy = new Attendee(19, "Cy");
    String room = cy.creates(JoinRule.PUBLIC);
    String last = "";
    for (int i = 0; i < 300; i++) last = cy.says(room, "talk" + i);
    String secret = cy.says(room, "a secret");
    cy.does(room, new Action.Redact(Ids.parseEvent(secret)));
    String tip = cy.says(room, "sorry");
    cy.tells(east);
    Client client = logIn(east, ana);
    confirm(client, client.call("POST", "/join/" + room, "{}").json(), ana).ok();
    assertThat(needsOf(react(client, room, last), client)).hasSizeGreaterThan(300);

    acknowledge(east, List.of(Ids.parseEvent(tip)));
    assertThat(needsOf(react(client, room, secret), client)).doesNotContain(secret);
    east.restart();
    assertThat(needsOf(react(client, room, tip), client)).contains(tip).hasSizeLessThan(70);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "100, 100", "100, 98", "400, 398", "100, 0"})
  void aPostInAClosedRoomWaitsForNobodysInvitation(int invited, int atHome) {
    Attendee cy = new Attendee(19, "Cy");
    String room = cy.creates(JoinRule.INVITE);
    cy.does(room, new Action.Invite(ana.user()));
    cy.tells(east);
    Client atEast = logIn(east, ana);
    confirm(atEast, atEast.call("POST", "/join/" + room, "{}").json(), ana).ok();
    west.receive(east.eventsIn(room));
    List<String> invitations = new ArrayList<>();
    for (int i = 0; i < invited; i++) {
      invitations.add(cy.does(room, new Action.Invite(new UserId(100 + i))));
      if (i % 3 == 0) cy.does(room, new Action.Configure("topic", "take " + i));
    }
    cy.tells(east);
    if (atHome > 0) acknowledge(east, List.of(Ids.parseEvent(invitations.get(atHome - 1))));
    JsonNode post = draft(atEast, room, "hello", 0);
    Client atWest = logIn(west, ana);

    carry(post, atEast, atWest);

    assertThat(upload(atWest, post, ana).path("verdict").asText()).isEqualTo("accepted");
    // An invitation that could still be lost goes with the post, and no other costs it a byte.
    if (atHome < invited) assertThat(needsOf(post, atEast)).containsAll(invitations);
    else assertThat(needsOf(post, atEast)).doesNotContainAnyElementsOf(invitations);
  }

  @Test
  void theManyTipsOfABanDoNotCrowdOutWhatItWaitsFor() {
    Client client = logIn(east, ana);
    String room = createRoom(client, ana, PUBLIC);
    Client atWest = logIn(west, ana);
    west.receive(east.eventsIn(room));
    Client bens = logIn(east, ben);
    confirm(bens, bens.call("POST", "/join/" + room, "{}").json(), ben).ok();
    List<Event> beforeTalk = east.eventsIn(room);
    for (int i = 0; i < 120; i++) upload(bens, draft(bens, room, "talk" + i, 0), ben);
    try (Phone north = Phone.gateway(5)) {
      north.receive(east.eventsIn(room));
      acknowledge(north, east.eventsIn(room).stream().map(Event::id).toList());
      Client atNorth = logIn(north, ana);
      JsonNode ban =
          atNorth.call("POST", "/rooms/" + room + "/ban", "{'user_id': '@u18:harbor'}").json();

      carry(ban, atNorth, atWest);

      assertThat(upload(atWest, ban, ana).path("verdict").asText()).isEqualTo("accepted");
      Event firstOfBens = null;
      for (JsonNode need : ban.path("needs")) {
        Event event = Event.decode(Secrets.bytes(need.asText()));
        if (firstOfBens == null && event instanceof RoomEvent && ben.user().equals(event.author()))
          firstOfBens = event;
      }
      assertThat(firstOfBens).as("his join").isIn(beforeTalk);
    }
  }

  @Test
  void aBrowserBringsItsHostsListsAlongWithItsBanOfAHeavyTalker() {
    Client client = logIn(east, ana);
    String room = createRoom(client, ana, PUBLIC);
    Client atWest = logIn(west, ana);
    Client bens = logIn(east, ben);
    confirm(bens, bens.call("POST", "/join/" + room, "{}").json(), ben).ok();
    west.receive(east.eventsIn(room));
    for (int i = 0; i < 400; i++) upload(bens, draft(bens, room, "talk" + i, 0), ben);
    List<Event> talk = new ArrayList<>(east.eventsIn(room));
    talk.removeIf(each -> each.kind() != Kind.MESSAGE);
    JsonNode ban =
        client.call("POST", "/rooms/" + room + "/ban", "{'user_id': '@u18:harbor'}").json();

    List<Event> lists = new ArrayList<>();
    for (JsonNode need : ban.path("needs")) {
      Event event = Event.decode(Secrets.bytes(need.asText()));
      if (event.kind() == Kind.OPAQUE || event.kind() == Kind.ENROLMENT) lists.add(event);
    }
    west.receive(lists);

    assertThat(upload(atWest, ban, ana).path("verdict").asText()).isEqualTo("accepted");
    // Of so many in a row, the ban has no room to name all.
    for (Event each : talk.subList(0, 130)) {
      west.receive(List.of(each));
      JsonNode page = atWest.get("/rooms/" + room + "/messages?dir=b&limit=200");
      assertThat(page.path("chunk").findValuesAsText("body")).hasSize(talk.indexOf(each) + 1);
    }
  }

  @Test
  void aBrowserBringsAlongAllThatItsBanOfAHeavyTalkerKeeps() {
    Client client = logIn(east, ana);
    String room = createRoom(client, ana, PUBLIC);
    Client atWest = logIn(west, ana);
    Client bens = logIn(east, ben);
    confirm(bens, bens.call("POST", "/join/" + room, "{}").json(), ben).ok();
    west.receive(east.eventsIn(room));
    for (int i = 0; i < 400; i++) upload(bens, draft(bens, room, "talk" + i, 0), ben);
    JsonNode ban =
        client.call("POST", "/rooms/" + room + "/ban", "{'user_id': '@u18:harbor'}").json();

    carry(ban, client, atWest);

    assertThat(upload(atWest, ban, ana).path("verdict").asText()).isEqualTo("accepted");
    JsonNode page = atWest.get("/rooms/" + room + "/messages?dir=b&limit=1000");
    assertThat(page.path("chunk").findValuesAsText("body")).hasSize(400);
  }

  private static void acknowledge(Phone host, List<EventId> events) {
    Device home = Badges.device(4, Role.HOME, "Home");
    Body receipt =
        new Body.HomeReceipt(events.stream().map(EventId::high).distinct().sorted().toList());
    host.receive(
        List.of(
            home.enrolment(),
            home.sign(
                new Draft(
                    EventId.VENUE, 0, null, 1, null, Citations.INHERITED, List.of(), receipt))));
  }

  @Test
  void knowingAnIdIsNotEnoughToReadAnEventAmongNeeds() {
    Attendee cy = new Attendee(19, "Cy");
    String closed = cy.creates(JoinRule.INVITE);
    String secret = cy.says(closed, "a secret");
    cy.tells(east);
    Client client = logIn(east, ana);
    String room = createRoom(client);

    for (String cursor : List.of(secret, secret + ".AAAAAAAAAAAAAAAA")) {
      assertThat(
              client.call("POST", Client.HARBOR + "/needs", "{'ids': ['" + cursor + "']}").error())
          .isEqualTo("503 CHAT.HARBOR_UNKNOWN_DRAFT");
    }
    // Nor is citing it from another room, on a second device of the badge.
    Device other =
        Device.enrol(Badges.printed(17, Role.ATTENDEE, "Ana"), SigningKey.generate(new Random(99)));
    EventId roomId = Ids.parseRoom(room);
    Citations cited = new Citations(null, roomId, List.of(Ids.parseEvent(secret)));
    RoomEvent bait =
        other.sign(new Draft(roomId, 0, null, 5, null, cited, List.of(), new Body.Message("bait")));
    east.receive(List.of(other.enrolment(), bait));
    assertThat(needsOf(react(client, room, Ids.event(bait.id())), client))
        .contains(Ids.event(bait.id()))
        .doesNotContain(secret);
  }

  @Test
  void aMessageCanTakeAPlaceThatWasKeptBeforeLaterOnes() {
    Client client = logIn(east, ana);
    String room = createRoom(client);
    JsonNode one = draft(client, room, "one", 0);
    upload(client, one, ana);
    long kept = one.path("time").asLong() + 1;
    upload(client, draft(client, room, "three", kept + 1), ana);

    String path = "/rooms/" + room + "/send/m.room.message/t?chat.harbor.at=" + kept;
    upload(client, client.call("PUT", path, Client.text("two")).json(), ana);
    upload(client, draft(client, room, "four", 0), ana);

    assertThat(client.texts(room)).containsExactly("one", "two", "three", "four");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void aMessageWaitsBehindItsSendersLastAtAHostThatCannotPlaceThat(
      boolean isNamed, boolean restarts) {
    Client atEast = logIn(east, ana);
    String room = createRoom(atEast);
    west.receive(east.eventsIn(room));
    upload(atEast, draft(atEast, room, "one", 0), ana);
    JsonNode two = draft(atEast, room, "two", 0);
    upload(atEast, two, ana);
    Client atWest = logIn(west, ana);
    String last = upload(atWest, two, ana).path("event_id").asText();
    if (restarts) west.restart();

    JsonNode three = draftAfter(atWest, room, two, isNamed ? "&chat.harbor.previous=" + last : "");

    assertThat(upload(atWest, three, ana).path("verdict").asText()).isEqualTo("waiting");
    assertThat(atWest.texts(room)).isEmpty();
    west.receive(east.eventsIn(room));
    assertThat(atWest.texts(room)).containsExactly("one", "two", "three");
  }

  @Test
  void aDeletionWaitsBehindNoMessage() {
    Client atEast = logIn(east, ana);
    String room = createRoom(atEast);
    String first = upload(atEast, draft(atEast, room, "abuse", 0), ana).path("event_id").asText();
    west.receive(east.eventsIn(room));
    upload(atEast, draft(atEast, room, "one", 0), ana);
    JsonNode two = draft(atEast, room, "two", 0);
    Client atWest = logIn(west, ana);
    upload(atWest, two, ana);

    String path = "/rooms/" + room + "/redact/" + first + "/t?chat.harbor.not_before=";
    JsonNode deletion = atWest.call("PUT", path + (two.path("time").asLong() + 1), "{}").json();

    assertThat(upload(atWest, deletion, ana).path("verdict").asText()).isEqualTo("accepted");
    assertThat(atWest.texts(room)).doesNotContain("abuse");
  }

  @ParameterizedTest
  @CsvSource({
    "redact, message", "redact, nothing", "redact, other",
    "react, message", "react, nothing", "react, other"
  })
  void whatDoesNotWaitLetsNoMessageOvertake(String deed, String named) {
    Client atEast = logIn(east, ana);
    String room = createRoom(atEast);
    String first = upload(atEast, draft(atEast, room, "first", 0), ana).path("event_id").asText();
    west.receive(east.eventsIn(room));
    upload(atEast, draft(atEast, room, "one", 0), ana);
    JsonNode two = draft(atEast, room, "two", 0);
    upload(atEast, two, ana);
    Client atWest = logIn(west, ana);
    String message = upload(atWest, two, ana).path("event_id").asText();
    String after = "/t?chat.harbor.not_before=" + (two.path("time").asLong() + 1);
    String reaction = "{'m.relates_to': {'event_id': '" + first + "', 'key': '+'}}";
    JsonNode other =
        deed.equals("redact")
            ? atWest.call("PUT", "/rooms/" + room + "/redact/" + first + after, "{}").json()
            : atWest.call("PUT", "/rooms/" + room + "/send/m.reaction" + after, reaction).json();
    JsonNode outcome = upload(atWest, other, ana);
    assertThat(outcome.path("verdict").asText()).isEqualTo("accepted");

    String last = named.equals("message") ? message : outcome.path("event_id").asText();
    String query = named.equals("nothing") ? "" : "&chat.harbor.previous=" + last;
    JsonNode three = draftAfter(atWest, room, other, query);

    assertThat(upload(atWest, three, ana).path("verdict").asText()).isEqualTo("waiting");
    assertThat(atWest.texts(room)).doesNotContain("two", "three");
    west.receive(east.eventsIn(room));
    assertThat(atWest.texts(room)).endsWith("one", "two", "three");
  }

  @Test
  void butNotBehindOneThatTheBrowserHasGivenUp() {
    Client atEast = logIn(east, ana);
    String room = createRoom(atEast);
    west.receive(east.eventsIn(room));
    upload(atEast, draft(atEast, room, "one", 0), ana);
    JsonNode two = draft(atEast, room, "two", 0);
    Client atWest = logIn(west, ana);
    upload(atWest, two, ana);

    upload(atWest, draftAfter(atWest, room, two, "&chat.harbor.previous=none"), ana);

    assertThat(atWest.texts(room)).containsExactly("three");
  }

  private static JsonNode draftAfter(Client client, String room, JsonNode last, String query) {
    long time = last.path("time").asLong() + 1;
    String path = "/rooms/" + room + "/send/m.room.message/t?chat.harbor.not_before=" + time;
    return client.call("PUT", path + query, Client.text("three")).json();
  }

  @Test
  void aCutNamesWhatTheModeratorHasSeenThoughTheHostHoldsMore() {
    Client client = logIn(east, ana);
    String room = createRoom(client, ana, PUBLIC);
    Client bens = logIn(east, ben);
    confirm(bens, bens.call("POST", "/join/" + room, "{}").json(), ben).ok();
    String seen = upload(bens, draft(bens, room, "seen", 0), ben).path("event_id").asText();
    String later = upload(bens, draft(bens, room, "later", 0), ben).path("event_id").asText();
    assertThat(client.event(room, later).at("/unsigned/chat.harbor.previous").asText())
        .isEqualTo(seen);

    String ban = "{'user_id': '@u18:harbor', 'chat.harbor.seen': ['" + seen + "']}";
    JsonNode draft = client.call("POST", "/rooms/" + room + "/ban", ban).json();

    RoomEvent event = (RoomEvent) Event.decode(Secrets.bytes(draft.path("draft").asText()));
    assertThat(((Body.SetMembership) event.body()).cut().talkTips()).contains(Ids.parseEvent(seen));
    confirm(client, draft, ana).ok();
    assertThat(client.texts(room)).containsExactly("seen", "later");
  }

  @Test
  void aRoomThatTheAllowanceHasNoRoomForIsNotMadeInPart() {
    String request = "{'name': 'Hall', 'topic': '" + "x".repeat(8_000) + "'}";
    Client atWest = logIn(west, ana);
    List<JsonNode> drafts = new ArrayList<>();
    Client.Reply reply = atWest.call("POST", "/createRoom", request);
    for (; reply.status() == 428; reply = confirm(atWest, reply.json(), ana))
      drafts.add(reply.json());
    Client atEast = logIn(east, ana);
    // Such a room takes just over a tenth of what she may sign, nearly all of it for its topic.
    for (int i = 0; i < 9; i++) createRoom(atEast, ana, request);

    assertThat(atEast.call("POST", "/createRoom", request).error())
        .isEqualTo("403 CHAT.HARBOR_ALLOWANCE_SPENT");
    List<String> uploads = new ArrayList<>();
    for (JsonNode each : drafts) {
      uploads.add(
          "{'draft': '%s', 'signature': '%s'}"
              .formatted(each.path("draft").asText(), signature(each, ana)));
    }
    atEast.post(Client.HARBOR + "/events", "{'events': " + uploads + "}");
    assertThat(atEast.get("/joined_rooms").path("joined_rooms")).hasSize(9);
  }

  private static JsonNode react(Client client, String room, String target) {
    String reaction = "{'m.relates_to': {'event_id': '" + target + "', 'key': '+'}}";
    Client.Reply reply = client.call("PUT", "/rooms/" + room + "/send/m.reaction/t", reaction);
    assertThat(reply.error()).isEqualTo(SIGN);
    return reply.json();
  }

  private static List<String> needsOf(JsonNode draft, Client client) {
    List<String> ids = new ArrayList<>();
    for (JsonNode page = draft; ; ) {
      for (JsonNode need : page.path("needs"))
        ids.add(Ids.event(Event.decode(Secrets.bytes(need.asText())).id()));
      if (page.path("more_needs").isEmpty()) return ids;
      page = client.post(Client.HARBOR + "/needs", "{'ids': " + page.path("more_needs") + "}");
    }
  }

  @Test
  void aDraftOfNewLevelsListsThoseThatItReplaces() {
    Client client = logIn(east, ana);
    String path = "/rooms/" + createRoom(client) + "/state/m.room.power_levels";
    ObjectNode levels = (ObjectNode) client.get(path);
    levels.withObjectProperty("users").put("@u18:harbor", 50);

    JsonNode draft = client.call("PUT", path, levels.toString()).json();

    RoomEvent event = (RoomEvent) Event.decode(Secrets.bytes(draft.path("draft").asText()));
    assertThat(((Body.SetPower) event.body()).replaced()).isEqualTo(PowerLevels.USUAL);
    confirm(client, draft, ana).ok();
    assertThat(client.get(path)).isEqualTo(levels);
  }

  @Test
  void aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood() {
    Client atEast = logIn(east, ana);
    String room = createRoom(atEast, ana, PUBLIC);
    west.receive(east.eventsIn(room));
    Client bens = logIn(east, ben);
    confirm(bens, bens.call("POST", "/join/" + room, "{}").json(), ben).ok();
    String said = upload(bens, draft(bens, room, "hello", 0), ben).path("event_id").asText();
    String seen = "'chat.harbor.seen': ['" + said + "']}";
    String ban = "{'user_id': '@u18:harbor', " + seen;
    String message = "{'msgtype': 'm.text', 'body': 'again', " + seen;
    String send = "/rooms/" + room + "/send/m.room.message/t";

    assertThat(logIn(west, ana).call("POST", "/rooms/" + room + "/ban", ban).error())
        .isEqualTo("409 CHAT.HARBOR_BEHIND");
    assertThat(logIn(west, ben).call("PUT", send, message).error())
        .isEqualTo("409 CHAT.HARBOR_BEHIND");
    assertThat(atEast.call("POST", "/rooms/" + room + "/ban", ban).error()).isEqualTo(SIGN);
  }

  @Test
  void anEventThatCameFromAnotherNodeAndStillWaitsIsNotSaidToHaveLeft() {
    Client atEast = logIn(east, ana);
    JsonNode draft = draft(atEast, createRoom(atEast), "early", 0);
    Client atWest = logIn(west, ana);
    west.receive(
        List.of(
            Event.decode(Secrets.bytes(draft.path("draft").asText()))
                .withSignature(Secrets.bytes(signature(draft, ana)))));

    assertThat(upload(atWest, draft, ana).path("delivery").asText())
        .isEqualTo("only_on_this_device");
  }

  private static void carry(JsonNode draft, Client from, Client to) {
    List<JsonNode> wanted = new ArrayList<>();
    for (JsonNode page = draft; ; ) {
      to.post(Client.HARBOR + "/events", "{'needs': " + page.path("needs") + "}");
      page.path("more_needs").forEach(wanted::add);
      if (wanted.isEmpty()) return;
      List<JsonNode> ids = wanted.subList(0, Math.min(64, wanted.size()));
      page = from.post(Client.HARBOR + "/needs", "{'ids': " + ids + "}");
      ids.clear();
    }
  }

  @Test
  void nothingIsDoneWithoutTheDevicesKey() {
    Client client = logIn(east, ana);
    String room = createRoom(client);
    JsonNode draft = draft(client, room, "forged", 0);

    assertThat(tryToLogIn(east, ana, ben.key()).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(upload(client, draft, ben).path("verdict").asText()).isEqualTo("malformed");
    assertThat(tryToUpload(logIn(east, ben), draft, ana).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(client.call("POST", Client.HARBOR + "/password", "").status()).isEqualTo(403);
    JsonNode leave = client.call("POST", "/rooms/" + room + "/leave", "{}").json();
    assertThat(confirm(client, leave, ben).status()).isEqualTo(400);
    assertThat(client.texts(room)).isEmpty();
    assertThat(client.get("/joined_rooms").path("joined_rooms")).hasSize(1);
  }

  @Test
  void aRevocationEndsTheSessionAndTheNextLoginSaysWhy() {
    Client client = logIn(east, ana);
    east.receive(List.of(Badges.revocation(ana.user(), new Cut(List.of()))));

    assertThat(client.call("GET", "/account/whoami", "").status()).isEqualTo(401);
    assertThat(tryToLogIn(east, ana, ana.key()).error()).isEqualTo("403 CHAT.HARBOR_REVOKED");
  }

  @Test
  void aPhoneHostsNobody() {
    try (Phone phone = new Phone(19, "Cy")) {
      assertThat(tryToLogIn(phone, ana, ana.key()).error()).isEqualTo("403 CHAT.HARBOR_NOT_HOSTED");
    }
  }

  static Client logIn(Phone host, Device device) {
    return host.client(tryToLogIn(host, device, device.key()).ok().path("access_token").asText());
  }

  private static Client.Reply tryToLogIn(Phone host, Device device, SigningKey prover) {
    Client stranger = host.client(null);
    String enrolment = "'enrolment': '" + Secrets.text(device.enrolment().bytes()) + "'";
    JsonNode asked = stranger.post(Client.HARBOR + "/device/challenge", "{" + enrolment + "}");
    String challenge = asked.path("challenge").asText();
    byte[] proof = prover.sign(device.venue().statement("login", Secrets.bytes(challenge)));
    String body =
        "{%s, 'challenge': '%s', 'proof': '%s'}"
            .formatted(enrolment, challenge, Secrets.text(proof));
    return stranger.call("POST", Client.HARBOR + "/device/login", body);
  }

  private String createRoom(Client client) {
    return createRoom(
        client, ana, "{'name': 'Hall', 'creation_content': {'chat.harbor.sealed': false}}");
  }

  private static String createRoom(Client client, Device creator, String request) {
    Client.Reply reply = client.call("POST", "/createRoom", request);
    assertThat(reply.error()).isEqualTo(SIGN);
    while (reply.status() == 428) reply = confirm(client, reply.json(), creator);
    return reply.ok().path("room_id").asText();
  }

  private static JsonNode draft(Client client, String room, String text, long notBefore) {
    String path = "/rooms/%s/send/m.room.message/%s?chat.harbor.not_before=%d";
    Client.Reply reply =
        client.call("PUT", path.formatted(room, text, notBefore), Client.text(text));
    assertThat(reply.error()).isEqualTo(SIGN);
    return reply.json();
  }

  private static Client.Reply confirm(Client client, JsonNode draft, Device signer) {
    String path = Client.HARBOR + "/drafts/" + draft.path("draft_id").asText();
    return client.call("POST", path, "{'signature': '" + signature(draft, signer) + "'}");
  }

  private static JsonNode upload(Client client, JsonNode draft, Device signer) {
    return tryToUpload(client, draft, signer).ok().at("/events/0");
  }

  private static Client.Reply tryToUpload(Client client, JsonNode draft, Device signer) {
    String body =
        "{'events': [{'draft': '%s', 'signature': '%s'}]}"
            .formatted(draft.path("draft").asText(), signature(draft, signer));
    return client.call("POST", Client.HARBOR + "/events", body);
  }

  private static String signature(JsonNode draft, Device signer) {
    byte[] content = Secrets.bytes(draft.path("signed_content").asText());
    return Secrets.text(signer.key().sign(signer.venue().statement("event", content)));
  }
}
