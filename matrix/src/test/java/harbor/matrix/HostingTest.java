package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Devices;
import harbor.matrix.session.Sessions;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Who gets a session with a badge, and on which device. */
class HostingTest {
  private static final String STALE = "403 CHAT.HARBOR_STALE_CHALLENGE";
  private static final String UNKNOWN = "401 M_UNKNOWN_TOKEN";
  private static final Cut NOTHING = new Cut(List.of());

  private final Phone gateway = Phone.gateway(2);
  private final Browser ana = new Browser(17, "Ana");
  private final Browser ben = new Browser(18, "Ben");

  @AfterEach
  void stop() {
    gateway.close();
  }

  private int held() {
    return gateway.owner().get(Client.HARBOR + "/status").path("events_held").asInt();
  }

  private DeviceId deviceOf(Browser browser) {
    UserId user = browser.badge().badge().user();
    List<DeviceId> all = gateway.node().ask(replica -> Devices.idsOf(replica, user)).join();
    return all.get(all.size() - 1);
  }

  private static String whoIs(Client client) {
    Client.Reply reply = client.call("GET", "/account/whoami", "");
    return reply.status() == 200 ? reply.json().path("user_id").asText() : reply.error();
  }

  private Client.Reply logIn(String user, String password) {
    String body = "{'type': 'm.login.password', 'user': '%s', 'password': '%s'}";
    return gateway.client(null).call("POST", "/login", body.formatted(user, password));
  }

  private static String passwordOf(Client client) {
    return client.post(Client.HARBOR + "/password", "").path("password").asText();
  }

  @Test
  void aGuestKeepsOneDeviceAndOneChainAcrossLoginsAndRestarts() {
    int before = held();
    Client first = ana.signIn(gateway);
    String room = first.createRoom();
    first.say(room, "one");
    gateway.restart();
    first.say(room, "two");
    gateway
        .client(logIn("u17", passwordOf(first)).ok().path("access_token").asText())
        .say(room, "three");

    List<RoomEvent> chain = new ArrayList<>();
    for (Event event : gateway.eventsIn(room)) if (event instanceof RoomEvent e) chain.add(e);
    assertThat(chain)
        .extracting(RoomEvent::sequence)
        .as("the creation, and then the talk")
        .containsExactly(0, 0, 1, 2);
    assertThat(chain).extracting(RoomEvent::device).containsOnly(deviceOf(ana));
    assertThat(held() - before).as("one enrolment, and the chain").isEqualTo(5);
    assertThat(first.get("/account/whoami").path("chat.harbor.hosted").asBoolean()).isTrue();
  }

  @Test
  void aSecondSignInWithTheBadgeCostsOneEnrolmentAndForksNoChain() {
    int before = held();
    Client first = ana.signIn(gateway);
    String room = first.createRoom();
    first.say(room, "one");
    gateway.restart();
    ana.signIn(gateway).say(room, "two");
    first.say(room, "three");

    List<String> places = new ArrayList<>();
    for (Event event : gateway.eventsIn(room))
      if (event instanceof RoomEvent e && e.isTalk()) places.add(e.device() + " " + e.sequence());
    assertThat(places).hasSize(3).doesNotHaveDuplicates();
    assertThat(first.history(room, "f", 100).toString())
        .containsSubsequence("\"one", "\"two", "\"three");
    assertThat(held() - before).as("two enrolments, and the room").isEqualTo(6);
  }

  @Test
  void signingInWithABadgeCannotFillTheDiskEither() {
    int before = held();
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i <= Sessions.PER_DEVICE_MAX; i++) clients.add(ana.signIn(gateway));

    assertThat(clients).filteredOn(each -> whoIs(each).equals(UNKNOWN)).hasSize(1);
    assertThat(held() - before).isEqualTo(Sessions.PER_DEVICE_MAX);
  }

  @Test
  void aLostDiskGivesANewDeviceWhichHasNoChainToFork() {
    Client client = ana.signIn(gateway);
    DeviceId lost = deviceOf(ana);
    gateway.wipe();

    assertThat(whoIs(client)).isEqualTo(UNKNOWN);
    ana.signIn(gateway);
    assertThat(deviceOf(ana)).isNotEqualTo(lost);
  }

  @Test
  void anOverheardSignInGivesNoSessionHereAgainOrElsewhere() {
    String answer = ana.answer(ana.askForChallenge(gateway).ok());
    try (Phone other = Phone.gateway(3)) {
      assertThat(Browser.present(other, answer).error()).isEqualTo(STALE);
    }
    Browser.present(gateway, answer).ok();

    assertThat(Browser.present(gateway, answer).error()).isEqualTo(STALE);
    gateway.restart();
    assertThat(Browser.present(gateway, answer).error()).isEqualTo(STALE);
  }

  @Test
  void aPublicEnrolmentIsNoUseWithoutItsBadge() {
    ana.signIn(gateway);
    JsonNode fresh = ana.askForChallenge(gateway).ok();
    String stolen = ana.answer(fresh, ana.enrolment(fresh), ben.badge().secret());

    assertThat(Browser.present(gateway, stolen).error()).isEqualTo("403 M_FORBIDDEN");
    Browser.present(gateway, ana.answer(fresh)).ok();
  }

  @Test
  void enrollingAnothersHostedKeyDoesNotGiveTheirDevice() {
    ana.signIn(gateway);
    String cuckoo = ben.answer(ana.askForChallenge(gateway).ok());

    assertThat(Browser.present(gateway, cuckoo).error()).isEqualTo(STALE);
  }

  @Test
  void challengesNeedNoDiskAndAFullDiskGivesNoToken() {
    int before = held();
    gateway.setDiskFull(true);
    JsonNode invitation = ana.askForChallenge(gateway).ok();

    assertThat(invitation.path("displayname").asText()).isEqualTo("Ana");
    assertThat(Browser.present(gateway, ana.answer(invitation)).error())
        .isEqualTo("507 CHAT.HARBOR_STORAGE_FULL");
    assertThat(held()).isEqualTo(before);
  }

  @Test
  void badgesOfOtherVenuesAndOfMachinesAreRefused() {
    Random random = new Random(1);
    Browser foreign =
        new Browser(
            PrintedBadge.issue(
                SigningKey.generate(random), new UserId(17), Role.ORGANISER, "Eve", random));
    JsonNode anas = ana.askForChallenge(gateway).ok();

    assertThat(foreign.askForChallenge(gateway).error()).isEqualTo("403 CHAT.HARBOR_OTHER_VENUE");
    assertThat(Browser.present(gateway, foreign.answer(anas)).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(new Browser(Badges.printed(1, Role.HOME, "Home")).askForChallenge(gateway).error())
        .isEqualTo("403 CHAT.HARBOR_NOT_HOSTED");
  }

  @Test
  void aPhoneTakesItsOwnBadgeAsItselfAndNoOther() {
    try (Phone phone = new Phone(17, "Ana")) {
      Client client = ana.signIn(phone);
      Enrolment signer = (Enrolment) phone.eventsIn(client.createRoom()).get(0);
      Device own = Badges.device(17, "Ana");

      assertThat(signer).isEqualTo(own.enrolment());
      assertThat(client.get("/account/whoami").path("chat.harbor.hosted").asBoolean()).isFalse();
      assertThat(ben.askForChallenge(phone).error()).isEqualTo("403 CHAT.HARBOR_NOT_HOSTED");
    }
  }

  @Test
  void aRevokedBadgeLosesItsSessionsItsPasswordAndItsOpenChallenge() {
    Client client = ana.signIn(gateway);
    Client bystander = ben.signIn(gateway);
    String password = passwordOf(client);
    String answer = ana.answer(ana.askForChallenge(gateway).ok());
    gateway.receive(List.of(Badges.revocation(new UserId(17), NOTHING)));

    assertThat(whoIs(client)).isEqualTo(UNKNOWN);
    assertThat(logIn("u17", password).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(Browser.present(gateway, answer).error()).isEqualTo("403 CHAT.HARBOR_REVOKED");
    assertThat(ana.askForChallenge(gateway).error()).isEqualTo("403 CHAT.HARBOR_REVOKED");
    assertThat(whoIs(bystander)).isEqualTo("@u18:harbor");
  }

  @Test
  void soDoesOneWhoseRevocationKeepsAnEventThatTheHostLacks() {
    Client client = ana.signIn(gateway);
    assertThat(whoIs(client)).isEqualTo("@u17:harbor");
    Cut elsewhere = Cut.at(List.of(new EventId(1, 2, 17)));
    gateway.receive(List.of(Badges.revocation(new UserId(17), elsewhere)));

    assertThat(whoIs(client)).isEqualTo(UNKNOWN);
    gateway.restart();
    assertThat(ana.askForChallenge(gateway).error()).isEqualTo("403 CHAT.HARBOR_REVOKED");
  }

  @Test
  void anOrganisersBanFromTheVenueEndsSessionsAndAnAttendeesIsRefused() {
    Client client = ana.signIn(gateway);
    Client bystander = ben.signIn(gateway);
    String ban = "{'user_id': '@u17:harbor'}";
    assertThat(bystander.call("POST", Client.HARBOR + "/ban", ban).status()).isEqualTo(403);
    assertThat(whoIs(client)).isEqualTo("@u17:harbor");

    Attendee olga = new Attendee(5, Role.ORGANISER, "Olga");
    olga.bansFromTheVenue(new UserId(17));
    olga.tells(gateway);
    assertThat(whoIs(client)).isEqualTo(UNKNOWN);
    assertThat(ana.askForChallenge(gateway).error()).isEqualTo("403 CHAT.HARBOR_REVOKED");
    assertThat(whoIs(bystander)).isEqualTo("@u18:harbor");
  }

  @Test
  void aRevokedDeviceIsReplacedByTheBadgeAndItsSecretsStayDead() {
    Client thief = ana.signIn(gateway);
    String password = passwordOf(thief);
    gateway.receive(List.of(Badges.revocation(deviceOf(ana), NOTHING)));
    ana.signIn(gateway).createRoom();

    assertThat(whoIs(thief)).isEqualTo(UNKNOWN);
    assertThat(logIn("u17", password).error()).isEqualTo("403 M_FORBIDDEN");
  }

  @Test
  void aDrawnPasswordLogsInItsOwnUserOnlyUntilItIsReplaced() {
    Client client = ana.signIn(gateway);
    ben.signIn(gateway);
    String password = passwordOf(client);
    gateway.restart();

    String token = logIn("u17", password).ok().path("access_token").asText();
    assertThat(whoIs(gateway.client(token))).isEqualTo("@u17:harbor");
    assertThat(whoIs(gateway.client(token.replaceFirst("u17", "u18")))).isEqualTo(UNKNOWN);
    assertThat(whoIs(gateway.client(password))).isEqualTo(UNKNOWN);
    assertThat(logIn("u18", password).status()).isEqualTo(403);
    assertThat(logIn("u2", password).status()).isEqualTo(403);
    assertThat(logIn("u17", Phone.PASSWORD).status()).isEqualTo(403);
    passwordOf(client);
    assertThat(logIn("u17", password).status()).isEqualTo(403);
  }

  @Test
  void oneSessionTooManyEndsTheOldest() {
    List<Client> clients = new ArrayList<>();
    // The session that draws the password is the first, and cannot be pushed out.
    String password = passwordOf(ana.signIn(gateway));
    for (int i = 0; i < Sessions.PER_DEVICE_MAX; i++) {
      clients.add(gateway.client(logIn("u17", password).ok().path("access_token").asText()));
      whoIs(clients.get(i));
    }

    assertThat(whoIs(clients.get(0))).isEqualTo(UNKNOWN);
    assertThat(whoIs(clients.get(1))).isEqualTo("@u17:harbor");
  }

  @Test
  void aHallBehindOneAddressSignsInWithBadgesAndThenWithPasswords() {
    for (int number = 100; number < 850; number++) {
      Client client = new Browser(number, "Guest").signIn(gateway);
      if (number < 200) logIn("u" + number, passwordOf(client)).ok();
    }
  }

  @Test
  void aRepeatAfterSigningInAgainAsTheSameClientIsNotDoubled() {
    String room = ana.signIn(gateway).createRoom();
    for (int i = 0; i < 2; i++) {
      String answer =
          ana.answer(ana.askForChallenge(gateway).ok()).replace("}", ", 'device_id': 'APP'}");
      Client app =
          gateway.client(Browser.present(gateway, answer).ok().path("access_token").asText());
      app.put("/rooms/" + room + "/send/m.room.message/1", Client.text("once"));
    }

    assertThat(ana.signIn(gateway).texts(room)).containsExactly("once");
  }

  @Test
  void aLogoutEndsThePasswordThatItsTokenDrewAndTheSessionsOfThatPassword() {
    Client stolen = ana.signIn(gateway);
    String password = passwordOf(stolen);
    Client thief = logInWith(password);
    for (int i = 0; i < Sessions.PER_DEVICE_MAX; i++) thief = logInWith(password);
    Client other = ana.signIn(gateway);
    assertThat(whoIs(thief)).isEqualTo("@u17:harbor");
    gateway.restart();

    stolen.post("/logout", "{}");

    assertThat(whoIs(thief)).isEqualTo(UNKNOWN);
    assertThat(logIn("u17", password).status()).isEqualTo(403);
    assertThat(whoIs(other)).isEqualTo("@u17:harbor");
  }

  @Test
  void aStockClientsTokenDrawsNoPasswordAndItsLogoutEndsNothingElse() {
    String password = passwordOf(ana.signIn(gateway));
    Client stock = logInWith(password);

    assertThat(stock.call("POST", Client.HARBOR + "/password", "").status()).isEqualTo(403);

    stock.post("/logout", "{}");
    assertThat(whoIs(logInWith(password))).isEqualTo("@u17:harbor");
  }

  @Test
  void aLongPollGivesNothingAfterItsSessionHasEnded() {
    Client owner = ana.signIn(gateway);
    String room = owner.createRoom();
    Client thief = ana.signIn(gateway);
    String since = thief.get("/sync").path("next_batch").asText();
    var poll = thief.begin("GET", "/sync?timeout=300000&since=" + since, "");
    thief.get("/sync");

    thief.post("/logout", "{}");
    owner.say(room, "A secret");

    // The node's status may have ended the poll before the logout.
    assertThat(poll.join().json().toString()).doesNotContain("A secret");
  }

  @Test
  void aStrangerAtTheSameAddressCannotUseUpAnyonesSignIns() {
    String password = passwordOf(ana.signIn(gateway));
    for (int i = 0; i < 2_500; i++)
      gateway.client(null).call("POST", Client.HARBOR + "/device/challenge", "{}");
    for (int i = 0; i < 30; i++) logIn("u18", "a guess");
    for (int i = 0; i < 100; i++) logIn("u17", "a guess");

    for (int i = 0; i < 20; i++) ben.signIn(gateway);
    logIn("u17", password).ok();
  }

  private Client logInWith(String password) {
    return gateway.client(logIn("u17", password).ok().path("access_token").asText());
  }
}
