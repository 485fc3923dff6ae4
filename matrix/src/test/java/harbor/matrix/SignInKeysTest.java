package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Devices;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.SigningKey;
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
    return ben.post(Client.HARBOR + "/rooms/" + room + "/audience", "{}").path("enrolments").size();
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
  @ExpectedToFail("a host that has started cannot tell whether a guest still has her token")
  void aCopyThatComesFirstAfterAStartReadsNothingEarlier() {
    gateway.restart();

    assertThat(badge.signIn(gateway).texts(room)).containsExactly(NO_KEY);
  }

  @Test
  @ExpectedToFail("a hosted key's salt is only in the store")
  void aGuestReadsOnAfterHerHostHasLostItsStoreWithNoBackup() {
    List<Event> elsewhere = gateway.eventsIn(room);
    gateway.wipe();
    gateway.receive(elsewhere);

    assertThat(badge.signIn(gateway).texts(room)).containsExactly("walrus");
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
    String saved = gateway.node().ask(replica -> String.valueOf(replica.note("hosted/u17"))).join();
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
  @ExpectedToFail("after 32 sign-ins, someone with no private talk gets the last device again")
  void aCopyIsANewDeviceHoweverOftenTheBadgeHasSignedIn() {
    Browser cleo = new Browser(19, "Cleo");
    for (int i = 0; i < 33; i++) cleo.signIn(gateway);
    ben.post("/rooms/" + room + "/invite", "{'user_id': '@u19:harbor'}");

    assertThat(deviceCount()).isEqualTo(2 + 33);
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
  @ExpectedToFail("only the venue's key can revoke a device")
  void aDeviceThatHasSignedOutIsGivenNoNewKey() {
    ana.post("/logout", "");

    assertThat(deviceCount()).isOne();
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
