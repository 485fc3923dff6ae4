package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoginTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client stranger = phone.client(null);

  @AfterEach
  void stop() {
    phone.close();
  }

  private Client.Reply logIn(String user, String password) {
    String identifier = "'identifier': {'type': 'm.id.user', 'user': '" + user + "'}";
    return stranger.call(
        "POST",
        "/login",
        "{'type': 'm.login.password', " + identifier + ", 'password': '" + password + "'}");
  }

  private String token() {
    return logIn("u17", Phone.PASSWORD).ok().path("access_token").asText();
  }

  @Test
  void aSessionOutlivesARestartButNotALogout() {
    Client client = phone.client(token());
    Client other = phone.client(token());
    phone.restart();
    assertThat(client.get("/account/whoami").path("user_id").asText()).isEqualTo("@u17:harbor");

    client.post("/logout", "");
    assertThat(client.call("GET", "/account/whoami", "").error()).isEqualTo("401 M_UNKNOWN_TOKEN");
    phone.restart();
    assertThat(client.call("GET", "/account/whoami", "").error()).isEqualTo("401 M_UNKNOWN_TOKEN");
    other.get("/account/whoami");
  }

  @Test
  void onlyTheNodesOwnUserWithItsPasswordGetsIn() {
    assertThat(logIn("u17", "a guess").error()).isEqualTo("403 M_FORBIDDEN");
    assertThat(logIn("u18", Phone.PASSWORD).error()).isEqualTo("403 M_FORBIDDEN");
    logIn("@u17:harbor", Phone.PASSWORD).ok();
  }

  @Test
  void whoeverKeepsGuessingIsToldToWait() {
    Client.Reply reply = logIn("u17", "a guess");
    for (int i = 0; i < 100 && reply.status() == 403; i++) reply = logIn("u17", "a guess");

    assertThat(reply.error()).isEqualTo("429 M_LIMIT_EXCEEDED");
    assertThat(reply.headers().firstValue("Retry-After")).isPresent();
    phone.owner().get("/account/whoami");
  }

  @Test
  void thePasswordIsATokenThatNeedsNoDisk() {
    Client client = phone.client(token());
    phone.wipe();
    phone.setDiskFull(true);

    assertThat(client.call("GET", "/account/whoami", "").error()).isEqualTo("401 M_UNKNOWN_TOKEN");
    assertThat(logIn("u17", Phone.PASSWORD).error()).isEqualTo("507 CHAT.HARBOR_STORAGE_FULL");
    phone.owner().get("/sync");
  }

  @Test
  void onlyVersionsAndLoginAreOpen() {
    String room = phone.owner().createRoom();
    stranger.get("/_matrix/client/versions");
    stranger.get("/login");

    for (Requests.Sample sample : Requests.samples(room, "$" + "0".repeat(40))) {
      if (sample.path().endsWith("/login") || sample.path().endsWith("/challenge")) continue;
      assertThat(stranger.call(sample.method(), sample.path(), sample.body()).error())
          .as(sample.path())
          .isEqualTo("401 M_MISSING_TOKEN");
      assertThat(phone.client("wrong").call(sample.method(), sample.path(), sample.body()).error())
          .as(sample.path())
          .isEqualTo("401 M_UNKNOWN_TOKEN");
    }
  }

  @Test
  void oldClientsUseR0AndPutTheTokenInTheQuery() {
    stranger.get("/_matrix/client/r0/account/whoami?access_token=" + token());
  }

  @Test
  void aPageOfAnyOriginMayCallAndHearsWhatIsUnsupported() {
    Client.Reply preflight = stranger.call("OPTIONS", "/sync", "");
    Client.Reply unknown = phone.owner().call("POST", "/keys/signatures/upload", "{}");

    assertThat(preflight.status()).isEqualTo(200);
    assertThat(preflight.headers().firstValue("Access-Control-Allow-Headers").orElseThrow())
        .contains("Authorization");
    assertThat(unknown.error()).isEqualTo("404 M_UNRECOGNIZED");
    assertThat(unknown.headers().firstValue("Access-Control-Allow-Origin")).contains("*");
    assertThat(phone.owner().call("DELETE", "/sync", "").error()).isEqualTo("405 M_UNRECOGNIZED");
  }
}
