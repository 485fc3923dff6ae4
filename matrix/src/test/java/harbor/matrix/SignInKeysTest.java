package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.DeviceLedger;
import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.event.Cut;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host opens sealed talk for a sign-in, and not for all who have its user's badge. */
class SignInKeysTest {
  private static final String NO_KEY = "🔒 This message was not encrypted for this device.";

  private final Phone gateway = Phone.gateway(90);
  private final Browser badge = new Browser(17, "Ana");
  private final Client ana = badge.signIn(gateway);
  private final Client ben = new Browser(18, "Ben").signIn(gateway);
  private final String room =
      ben.post("/createRoom", "{'invite': ['@u17:harbor']}").path("room_id").asText();

  @BeforeEach
  void talk() {
    ana.post("/join/" + room, "");
    ben.say(room, "walrus");
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  private int deviceCount() {
    return deviceCountFor(ben);
  }

  private int deviceCountFor(Client member) {
    return member
        .post(Client.HARBOR + "/rooms/" + room + "/audience", "{}")
        .path("enrolments")
        .size();
  }

  @Test
  void aCopiedBadgeIsANewDeviceThatReadsNothingEarlier() {
    Client copy = badge.signIn(gateway);
    ben.say(room, "later");

    assertThat(copy.texts(room)).containsExactly(NO_KEY, "later");
    assertThat(copy.get("/sync").toString()).doesNotContain("walrus");
    assertThat(ana.texts(room)).containsExactly("walrus", "later");
    assertThat(deviceCount()).isEqualTo(3);
  }

  @Test
  void aBadgeReadsNothingOfADeviceThatHasSignedOut() {
    ana.post("/logout", "");
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "its store", "the newest of its store", "its ledger"})
  void afterAStartHerTokenAndPasswordReadOnAndACopyThatComesFirstReadsNothing(String lost) {
    MemoryStore older = gateway.backUp();
    List<Event> elsewhere = gateway.eventsIn(room);
    String password = drawPassword();
    switch (lost) {
      case "nothing" -> gateway.restart();
      case "its store" -> gateway.wipe();
      case "the newest of its store" -> gateway.restore(older);
      default -> gateway.restartWithoutItsLedger();
    }
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
    ana.say(room, "still here");
    assertThat(ana.texts(room)).containsExactly("walrus", "still here");
    assertThat(clientOf(logIn(password).ok()).texts(room)).containsExactly("walrus", "still here");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterTheHostsNewPasswordHerBadgeWithHerLastSecretOpensTheSameDevice(boolean byPassword) {
    String password = drawPassword();
    String secret = byPassword ? password : ana.token();
    gateway.restartWithAnotherPassword();
    assertThat(statusOf(ana)).isEqualTo(401);
    assertThat(logIn(password).status()).isEqualTo(403);
    assertThat(badge.resume(gateway, "a guess").error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(new Browser(18, "Ben").resume(gateway, secret).status()).isEqualTo(403);

    Client again = clientOf(badge.resume(gateway, secret).ok());

    assertThat(again.texts(room)).containsExactly("walrus");
    assertThat(deviceCountFor(again)).isEqualTo(2);
    assertThat(badge.resume(gateway, secret).status()).isEqualTo(403);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void aResumeWhoseAnswerWasLostCanBeRepeatedUntilItsTokenIsUsed() {
    String password = drawPassword();
    gateway.restartWithAnotherPassword();
    badge.resume(gateway, password).ok();
    assertThat(logIn(password).status()).isEqualTo(403);
    assertThat(logIn("resume " + password).status()).isEqualTo(403);

    assertThat(clientOf(badge.resume(gateway, password).ok()).texts(room))
        .containsExactly("walrus");

    assertThat(badge.resume(gateway, password).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void herLastPasswordResumesUntilTheNextHasLoggedIn(boolean hasLapsed) {
    String last = drawPassword();
    if (hasLapsed) gateway.restartWithAnotherPassword();
    String next = "";
    for (int lostAnswers = 0; lostAnswers < 40; lostAnswers++) {
      Client app = clientOf(badge.resume(gateway, last).ok());
      next = app.post(Client.HARBOR + "/password", "").path("password").asText();
      if (lostAnswers == 1) gateway.restart();
    }
    assertThat(logIn(last).status()).isEqualTo(403);

    assertThat(clientOf(logIn(next).ok()).texts(room)).containsExactly("walrus");

    assertThat(badge.resume(gateway, last).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatIsGivenAgainReadsNothingOfARoomThatSheEnteredBeyondASplit(boolean joinsToo) {
    Browser cleo = new Browser(19, "Cleo");
    for (int i = 0; i < 32; i++) cleo.signIn(gateway);
    try (Phone far = Phone.gateway(91)) {
      far.receive(gateway.node().ask(it -> enrolmentsOf(19, it)).join());
      Client dan = new Browser(20, "Dan").signIn(far);
      Client owner = cleo.signIn(far);
      String chat = dan.post("/createRoom", "{'invite': ['@u19:harbor']}").path("room_id").asText();
      gateway.receive(far.eventsIn(chat));
      owner.post("/join/" + chat, "");
      dan.say(chat, "for Cleo");
      Client copy = cleo.signIn(gateway);
      if (joinsToo) copy.post("/join/" + chat, "");

      gateway.receive(far.eventsIn(chat));

      assertThat(owner.texts(chat)).containsExactly("for Cleo");
      assertThat(copy.texts(chat)).containsExactly(NO_KEY);
      gateway.restart();
      assertThat(copy.texts(chat)).containsExactly(NO_KEY);
      String own = copy.post("/createRoom", "{}").path("room_id").asText();
      copy.say(own, "its own");
      assertThat(copy.texts(own)).containsExactly("its own");
    }
  }

  private static List<Event> enrolmentsOf(int user, Replica replica) {
    return List.copyOf(replica.history().enrolmentsOf(new UserId(user)));
  }

  @Test
  void aTokenWaitsForItsLostEnrolmentWhichHerBadgeCanBringAgain() {
    String password = drawPassword();
    gateway.wipe();

    Client.Reply early = ana.call("GET", "/account/whoami", "");
    assertThat(early.error()).isEqualTo("401 M_UNKNOWN_TOKEN");
    assertThat(early.json().path("soft_logout").asBoolean()).isTrue();
    assertThat(logIn(password).error()).isEqualTo("503 CHAT.HARBOR_CATCHING_UP");
    badge.resume(gateway, password).ok();

    assertThat(ana.createRoom()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreUndoesNeitherALoginNorALogout(boolean isOutInTheEnd) {
    String password = drawPassword();
    Client stock = clientOf(logIn(password).ok());
    if (!isOutInTheEnd) stock.post("/logout", "");
    String saved = noteOfHerDevices();
    if (isOutInTheEnd) stock.post("/logout", "");
    else stock = clientOf(logIn(password).ok());
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    gateway.restoreNote("guest/u17", saved);

    assertThat(statusOf(stock)).isEqualTo(isOutInTheEnd ? 401 : 200);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void aRestoreBringsHerTokenBackThoughSheHasSignedInMeanwhile() {
    Runnable restore = loseTheStore();
    Client meanwhile = badge.signIn(gateway);
    assertThat(statusOf(ana)).isEqualTo(401);

    restore.run();

    assertThat(ana.texts(room)).containsExactly("walrus");
    assertThat(meanwhile.texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void anOlderStoreBringsBackNoTokenOfABrowser() {
    Client browser = badge.signInWithOwnKey(gateway);
    MemoryStore older = gateway.backUp();
    browser.post("/logout", "");

    gateway.restore(older);

    assertThat(statusOf(browser)).isEqualTo(401);
  }

  @Test
  void aBackupOfTheNewStoreHasTheKeysOfAGuestWhoIsNotBackYet() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    gateway.restartWithoutItsLedger();

    assertThat(ana.texts(room)).containsExactly("walrus");
  }

  @Test
  void aStolenBadgeAndTokenOpenNothingAtAStoreThatHasLostItsRevocation() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.receive(List.of(Badges.revocation(new UserId(17), Cut.KEEPS_NOTHING)));
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(statusOf(ana)).isEqualTo(401);
    assertThat(badge.resume(gateway, ana.token()).status()).isEqualTo(403);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  private String noteOfHerDevices() {
    return gateway.node().ask(replica -> String.valueOf(replica.note("guest/u17"))).join();
  }

  @Test
  void anOlderCopyOfTheStoreDoesNotUndoASignOut() {
    var older = gateway.backUp();
    ana.post("/logout", "");
    gateway.restore(older);
    assertThat(statusOf(ana)).isEqualTo(401);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
    gateway.restartWithoutItsLedger();
    assertThat(statusOf(ana)).isEqualTo(401);
  }

  @Test
  void norDoesItUndoALogin() {
    String password = drawPassword();
    clientOf(logIn(password).ok()).post("/logout", "");
    var older = gateway.backUp();
    Client stock = clientOf(logIn(password).ok());
    gateway.restore(older);
    assertThat(stock.texts(room)).containsExactly("walrus");
    assertThat(clientOf(logIn(password).ok()).texts(room)).containsExactly("walrus");
  }

  @Test
  void itBringsBackNoTokenOrPasswordThatHadEndedAndKeepsTheOthers() {
    String password = drawPassword();
    Client gone = clientOf(logIn(password).ok());
    Client staying = clientOf(logIn(password).ok());
    var older = gateway.backUp();
    gone.post("/logout", "");
    drawPassword();
    gateway.restore(older);
    for (int start = 0; start < 2; start++) {
      assertThat(statusOf(gone)).isEqualTo(401);
      assertThat(logIn(password).status()).isEqualTo(403);
      assertThat(staying.texts(room)).containsExactly("walrus");
      gateway.restart();
    }
  }

  @Test
  void norDoesItUndoARevocation() {
    var older = gateway.backUp();
    gateway.receive(List.of(Badges.revocation(new UserId(17), Cut.KEEPS_NOTHING)));
    gateway.restore(older);
    gateway.receive(List.of(Badges.revocation(new UserId(19), Cut.KEEPS_NOTHING)));
    assertThat(statusOf(ana)).isEqualTo(401);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  private String drawPassword() {
    return ana.post(Client.HARBOR + "/password", "").path("password").asText();
  }

  private static int statusOf(Client client) {
    return client.call("GET", "/account/whoami", "").status();
  }

  @Test
  void aLostStoreDoesNotUndoASignOut() {
    ana.post("/logout", "");
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void aGuestReadsOnAfterALostLedgerAndTwoLostStores() {
    gateway.restartWithoutItsLedger();
    for (String text : List.of("one", "two")) {
      ana.say(room, text);
      List<Event> elsewhere = gateway.eventsIn(room);
      gateway.wipe();
      gateway.receive(elsewhere);
    }

    assertThat(ana.texts(room)).containsExactly("walrus", "one", "two");
  }

  /** Returns what restores Ana's devices. */
  private Runnable loseTheStore() {
    List<Event> elsewhere = gateway.eventsIn(room);
    String saved = noteOfHerDevices();
    gateway.restartWith(new MemoryStore(), new DeviceLedger());
    gateway.receive(elsewhere);
    return () -> gateway.restoreNote("guest/u17", saved);
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void aRestoredDeviceGrantsWhatItOwes() throws InterruptedException {
    ana.post("/rooms/" + room + "/invite", "{'user_id': '@u19:harbor'}");
    ana.say(room, "for Cleo");
    loseTheStore().run();
    ana.get("/sync");
    Client cleo = new Browser(19, "Cleo").signIn(gateway);
    cleo.post("/join/" + room, "");

    while (cleo.texts(room).toString().contains("Waiting")) Thread.sleep(50);

    assertThat(cleo.texts(room)).containsExactly(NO_KEY, "for Cleo");
  }

  @Test
  void noTwoSignInsShareADeviceHoweverOftenTheBadgeHasSignedIn() {
    Browser cleo = new Browser(19, "Cleo");
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 40; i++) clients.add(cleo.signIn(gateway));
    ben.post("/rooms/" + room + "/invite", "{'user_id': '@u19:harbor'}");

    assertThat(clients)
        .filteredOn(each -> each.call("GET", "/account/whoami", "").status() == 200)
        .containsAll(clients.subList(9, 40))
        .hasSize(deviceCount() - 2);
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void devicesThatWereKeptForLaterSignInsEndOncePrivateTalkBegins() throws InterruptedException {
    Browser cleo = new Browser(19, "Cleo");
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 32; i++) clients.add(cleo.signIn(gateway));
    for (Client each : clients) each.post("/logout", "");
    ben.post("/rooms/" + room + "/invite", "{'user_id': '@u19:harbor'}");
    Client last = cleo.signIn(gateway);
    last.post("/join/" + room, "");

    while (deviceCount() > 3) Thread.sleep(50);

    ben.say(room, "welcome");
    assertThat(last.texts(room)).containsExactly(NO_KEY, "welcome");
  }

  @Test
  void aNewPasswordReplacesThatOfAnEarlierSignInAndOpensItsOwnDevice() {
    String old = ana.post(Client.HARBOR + "/password", "").path("password").asText();
    String drawn =
        badge.signIn(gateway).post(Client.HARBOR + "/password", "").path("password").asText();

    assertThat(logIn(old).error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(clientOf(logIn(drawn).ok()).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void aTransactionIdHoldsAcrossSignIns() {
    for (int tries = 0; tries < 2; tries++) {
      String answer = badge.answer(badge.askForChallenge(gateway).ok());
      clientOf(Browser.present(gateway, "{'device_id': 'APP', " + answer.substring(1)).ok())
          .put("/rooms/" + room + "/send/m.room.message/same", Client.text("once"));
    }

    assertThat(ben.texts(room)).containsExactly("walrus", "once");
  }

  @Test
  void aBotWithNoPrivateTalkCanSignInWithoutEnd() {
    Browser bot = new Browser(19, "Bot");
    ben.post("/createRoom", "{'invite': ['@u19:harbor']}");
    for (int i = 0; i < 200; i++) bot.signIn(gateway);

    assertThat(bot.signIn(gateway).createRoom()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneInAPrivateRoomIsRefusedInTheEndAndSharesNoDevice(boolean logsOut) {
    String password = drawPassword();
    for (int run = 1; run < 64; run++) {
      Client script = badge.signIn(gateway);
      script.say(room, "run " + run);
      JsonNode last = script.get("/rooms/" + room + "/messages?dir=b&limit=20");
      assertThat(last.findValuesAsText("body")).containsOnly("run " + run, NO_KEY);
      if (logsOut) script.post("/logout", "");
    }

    Client.Reply refusal = badge.askForChallenge(gateway);
    assertThat(refusal.error()).isEqualTo("403 CHAT.HARBOR_TOO_MANY_DEVICES");
    assertThat(refusal.json().path("error").asText()).contains("password");
    assertThat(deviceCount()).isEqualTo(logsOut ? 2 : 65);
    Client stock = clientOf(logIn(password).ok());
    stock.say(room, "by password");
    assertThat(stock.texts(room)).hasSize(65).doesNotContain(NO_KEY);
    assertThat(clientOf(badge.resume(gateway, password).ok()).texts(room)).doesNotContain(NO_KEY);
  }

  @Test
  void aHostThatHasLostHerJoinGivesNoDeviceAgainThatHadPrivateTalk() {
    for (int run = 0; run < 40; run++) badge.signIn(gateway);
    ben.say(room, "for all of them");
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    List<Client> copies = new ArrayList<>();
    for (int run = 0; run < 10; run++) copies.add(badge.signIn(gateway));

    gateway.receive(elsewhere);

    assertThat(copies.subList(6, 10))
        .allSatisfy(each -> assertThat(each.texts(room)).containsExactly(NO_KEY, NO_KEY));
  }

  @Test
  void aBrowsersTokenFindsNoSealedTextBySearch() {
    String search = "{'search_categories': {'room_events': {'search_term': 'walrus'}}}";

    assertThat(ana.post("/search", search).findValues("result")).hasSize(1);
    assertThat(badge.signInWithOwnKey(gateway).post("/search", search).findValues("result"))
        .isEmpty();
  }

  @Test
  void aBrowsersTokenFindsNoSealedTextByAPushRule() {
    Client browser = badge.signInWithOwnKey(gateway);
    browser.put(
        "/pushrules/global/content/guess",
        "{'pattern': 'walrus', 'actions': ['notify', {'set_tweak': 'highlight'}]}");

    assertThat(highlights(ana)).containsExactly("1");
    assertThat(highlights(browser)).containsExactly("0");
  }

  @Test
  void aHostedDeviceCannotPassForABrowser() {
    JsonNode offer = badge.askForChallenge(gateway).ok();
    Enrolment disguised =
        Enrolment.sign(
            badge.badge(),
            badge.enrolment(offer).deviceKey(),
            EncryptionKey.of(new SigningKey(new byte[32])));

    assertThat(
            Browser.present(gateway, badge.answer(offer, disguised, badge.badge().secret()))
                .error())
        .isEqualTo("400 M_INVALID_PARAM");
  }

  @Test
  void aDeviceThatHasSignedOutIsGivenNoNewKey() {
    ana.post("/logout", "");

    assertThat(deviceCount()).isOne();
  }

  @Test
  void aSignOutIsNoChangeOfName() {
    String since = ben.get("/sync").path("next_batch").asText();
    ana.post("/logout", "");

    assertThat(ben.get("/sync?since=" + since).findValues("displayname")).isEmpty();
    assertThat(ben.get("/profile/@u17:harbor").path("displayname").asText()).isEqualTo("Ana");
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void aHostStillGrantsWhatADeviceOwedWhenItSignedOut() throws InterruptedException {
    String chat = ana.post("/createRoom", "{'invite': ['@u19:harbor']}").path("room_id").asText();
    ana.say(chat, "for Cleo");
    ana.post("/logout", "");
    Client cleo = new Browser(19, "Cleo").signIn(gateway);
    cleo.post("/join/" + chat, "");

    while (cleo.texts(chat).toString().contains("Waiting")) Thread.sleep(50);

    assertThat(cleo.texts(chat)).containsExactly("for Cleo");
  }

  private static List<String> highlights(Client client) {
    return client.get("/sync").findValuesAsText("highlight_count");
  }

  private Client.Reply logIn(String password) {
    String body = "{'type': 'm.login.password', 'user': 'u17', 'password': '" + password + "'}";
    return gateway.client(null).call("POST", "/login", body);
  }

  private Client clientOf(JsonNode grant) {
    return gateway.client(grant.path("access_token").asText());
  }
}
