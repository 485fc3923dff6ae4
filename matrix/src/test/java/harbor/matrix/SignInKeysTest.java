package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Devices;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void nobodyInheritsFromADeviceThatHasSignedOut() {
    ana.post("/logout", "");
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void whoeverComesBackAfterAStartWithOnlyHerBadgeReadsOnAndNoLaterCopyDoes() {
    for (int start = 0; start < 2; start++) {
      gateway.restart();
      // The answer to this sign-in is lost.
      badge.signIn(gateway);

      assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
      assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
    }
  }

  @Test
  @ExpectedToFail("for ten minutes after a start, her own badge must be enough to read on")
  void aCopyThatComesFirstAfterAStartReadsNothingEarlier() {
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  void aGuestReadsOnAfterHerHostHasLostItsStoreWithNoBackup() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
  }

  @Test
  void aCopyThatComesLaterAfterAPlainStartReadsNothingEarlier() {
    ana.post(Client.HARBOR + "/password", "");
    gateway.restart();
    gateway.passMinutes(11);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
    assertThat(ana.texts(room)).containsExactly("walrus");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a new password", "an older store", "no store", "an upgrade"})
  void whoeverMayHaveLostHerTokenReadsOnHoweverLateSheComes(String cause) {
    MemoryStore older = gateway.backUp();
    List<Event> elsewhere = gateway.eventsIn(room);
    ana.post(Client.HARBOR + "/password", "");
    switch (cause) {
      case "a new password" -> gateway.restartWithAnotherPassword();
      case "an older store" -> gateway.restore(older);
      case "no store" -> gateway.wipe();
      default -> gateway.restartWithoutItsLedger();
    }
    gateway.receive(elsewhere);
    gateway.restart();
    gateway.passMinutes(11);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirsSignOutEndsWhatOnlyItCouldRead(boolean losesTheStore) {
    List<Event> elsewhere = gateway.eventsIn(room);
    if (losesTheStore) gateway.wipe();
    else gateway.restartWithAnotherPassword();
    gateway.receive(elsewhere);

    badge.signIn(gateway).post("/logout", "");

    Client copy = badge.signIn(gateway);
    assertThat(copy.texts(room)).containsExactly(NO_KEY);
    if (losesTheStore) assertThat(deviceCountFor(copy)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreUndoesNeitherALoginNorALogout(boolean isOutInTheEnd) {
    String password = ana.post(Client.HARBOR + "/password", "").path("password").asText();
    Client stock = clientOf(logIn(password).ok());
    if (!isOutInTheEnd) stock.post("/logout", "");
    String saved = noteOfHerDevices();
    if (isOutInTheEnd) stock.post("/logout", "");
    else logIn(password).ok();
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    Devices.restore(gateway.node(), "hosted/u17", saved).join();

    assertThat(badge.signIn(gateway).texts(room))
        .containsExactly(isOutInTheEnd ? NO_KEY : "walrus");
  }

  @Test
  void aBackupOfTheNewStoreHasTheKeysOfAGuestWhoIsNotBackYet() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    gateway.restartWithoutItsLedger();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
  }

  @Test
  void aGuestOfAnEarlierReleaseReadsOnThoughSheHadNotCalledBeforeTheLoss() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.restartWithoutItsLedger();
    gateway.receive(elsewhere);
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
  }

  @Test
  void aStolenBadgeInheritsNothingAtAStoreThatHasLostItsRevocation() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.receive(List.of(Badges.revocation(new UserId(17), Cut.KEEPS_NOTHING)));
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  private String noteOfHerDevices() {
    return gateway.node().ask(replica -> String.valueOf(replica.note("hosted/u17"))).join();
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
    logIn(password).ok();
    gateway.restore(older);
    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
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
  void aGuestOfAnEarlierReleaseReadsOnAfterTwoLostStores() {
    gateway.restartWithoutItsLedger();
    Client now = ana;
    for (String text : List.of("one", "two")) {
      now.say(room, text);
      List<Event> elsewhere = gateway.eventsIn(room);
      gateway.wipe();
      gateway.receive(elsewhere);
      now = badge.signIn(gateway);
    }

    assertThat(now.texts(room)).containsExactly("walrus", "one", "two");
  }

  @Test
  void anHeirThatSignsOutDoesNotTakeHerKeysAlong() {
    gateway.restart();
    badge.signIn(gateway).post("/logout", "");
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStockClientsLogoutCountsUntilItLogsInAgain(boolean returns) {
    String password = ana.post(Client.HARBOR + "/password", "").path("password").asText();
    clientOf(logIn(password).ok()).post("/logout", "");
    if (returns) logIn(password).ok();
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(returns ? "walrus" : NO_KEY);
  }

  /** Returns what restores Ana's devices. */
  private Runnable loseTheStore() {
    List<Event> elsewhere = gateway.eventsIn(room);
    String saved = noteOfHerDevices();
    gateway.restartWithoutItsLedger();
    gateway.wipe();
    gateway.receive(elsewhere);
    return () -> Devices.restore(gateway.node(), "hosted/u17", saved).join();
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void anHeirGrantsWhatARestoredDeviceOwes() throws InterruptedException {
    ana.post("/rooms/" + room + "/invite", "{'user_id': '@u19:harbor'}");
    ana.say(room, "for Cleo");
    loseTheStore().run();
    badge.signIn(gateway).get("/sync");
    Client cleo = new Browser(19, "Cleo").signIn(gateway);
    cleo.post("/join/" + room, "");

    while (cleo.texts(room).toString().contains("Waiting")) Thread.sleep(50);

    assertThat(cleo.texts(room)).containsExactly(NO_KEY, "for Cleo");
  }

  @Test
  void aRestoreHasAClientThatIsSyncingReadTheRoomAgain() {
    Runnable restore = loseTheStore();
    Client early = badge.signIn(gateway);
    String sync = "/sync?chat.harbor.extensions=true";
    String since = early.get(sync).path("next_batch").asText();

    restore.run();

    assertThat(early.get(sync + "&since=" + since).toString()).contains("walrus");
  }

  @Test
  void aBotThatWasSyncingIsGivenAllThatARestoreHasOpened() {
    List<String> said = new ArrayList<>(List.of("walrus"));
    for (int i = 0; i < 60; i++) said.add("message " + i);
    for (String each : said.subList(1, said.size())) ben.say(room, each);
    Runnable restore = loseTheStore();
    Client bot = badge.signIn(gateway);
    JsonNode sync = bot.get("/sync");

    restore.run();

    List<String> given = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      sync = bot.get("/sync?since=" + sync.path("next_batch").asText());
      given.addAll(sync.findValuesAsText("body"));
    }
    assertThat(given).containsAll(said);
    assertThat(sync.findValuesAsText("body")).isEmpty();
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
  void soCanOneInAPrivateRoomAndNoRunReadsAnEarlierOnesTalk(boolean logsOut) {
    Client stock = badge.signIn(gateway);
    stock.post(Client.HARBOR + "/password", "");
    Client listener = badge.signIn(gateway);
    for (int run = 0; run < 200; run++) {
      Client script = badge.signIn(gateway);
      script.say(room, "run " + run);
      ben.say(room, "answer " + run);
      JsonNode last = script.get("/rooms/" + room + "/messages?dir=b&limit=20");
      assertThat(last.findValuesAsText("body")).containsOnly("answer " + run, "run " + run, NO_KEY);
      assertThat(statusOf(listener)).isEqualTo(200);
      if (logsOut) script.post("/logout", "");
    }

    assertThat(badge.signIn(gateway).get("/sync").toString()).doesNotContain("answer 199");
    for (Client each : List.of(ana, stock, listener, ben))
      assertThat(each.get("/sync").toString()).contains("run 199");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHeirOfADeviceThatWasTakenOverReadsNoMoreThanThatDid(boolean losesTheStore) {
    ana.post("/logout", "");
    for (int run = 0; run < 120; run++) badge.signIn(gateway).post("/logout", "");
    ben.say(room, "before");
    badge.signIn(gateway);
    long takenOverBy = System.currentTimeMillis();
    while (System.currentTimeMillis() <= takenOverBy) Thread.onSpinWait();
    ben.say(room, "after");
    List<Event> elsewhere = gateway.eventsIn(room);

    if (losesTheStore) gateway.wipe();
    else gateway.restart();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY, NO_KEY, "after");
  }

  @Test
  void aHalfSpentBadgeStillInherits() {
    for (int run = 0; run < 100; run++) statusOf(badge.signIn(gateway));

    gateway.restartWithAnotherPassword();
    Client heir = badge.signIn(gateway);

    assertThat(heir.texts(room)).containsExactly("walrus");
    for (int run = 0; run < 100; run++) statusOf(badge.signIn(gateway));
    assertThat(heir.texts(room)).containsExactly("walrus");
  }

  @Test
  void andStillSignsOut() {
    for (int run = 0; run < 90; run++) badge.signIn(gateway).post("/logout", "");

    assertThat(deviceCount()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("the next sign-in would need a device that the badge cannot pay for without end")
  void soDoesOneThatIsThreeQuartersSpent() {
    for (int run = 0; run < 120; run++) badge.signIn(gateway).post("/logout", "");

    assertThat(deviceCount()).isEqualTo(2);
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
