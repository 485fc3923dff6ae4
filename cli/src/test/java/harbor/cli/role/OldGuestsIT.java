package harbor.cli.role;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The sign-ins that earlier releases stored open whole. The story is {@code sign_guests_in} in
 * src/test/releases/record.
 */
class OldGuestsIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String ARCHIVE = "7a7a5428-guests";
  private static final List<String> ALL = List.of("one", "two", "three", "four");

  @TempDir Path folder;
  private final List<RunningNode> started = new ArrayList<>();
  private Shell shell;
  private JsonNode record = JSON.missingNode();
  private String room = "";

  @BeforeEach
  void openShell() {
    shell = new Shell(folder);
  }

  @AfterEach
  void killAll() throws Exception {
    for (RunningNode node : started) node.kill();
  }

  @Test
  void tokensPasswordsAndHeirsGoOnAndThenOutlastALostStore() throws Exception {
    unpack(ARCHIVE);
    start("home --data home");

    for (String name : List.of("Ana", "Ben", "Chen", "Dev", "Eve"))
      assertThat(readBy(signIn(name))).as("the badge of " + name).isEmpty();
    assertThatAllIsAsItWas();
    for (String name : List.of("owner", "browser")) assertThat(errorOf(token(name))).isEmpty();
    assertThat(errorOf(record.path("taken_over").asText())).isEqualTo("M_UNKNOWN_TOKEN");
    String fay = signIn("Fay");
    assertThat(readBy(fay)).as("who awaited her keys").isEqualTo(ALL);
    assertThat(readBy(signIn("Fay"))).isEmpty();

    shell.runHarbor("backup home new.zip");
    host().kill();
    // Only the events come back, as they would from other nodes.
    shell.runHarbor("restore new.zip home");
    Files.move(folder.resolve("home/store"), folder.resolve("lost"));
    Files.delete(folder.resolve("home/restored-devices"));
    start("home --data home");
    awaitTheImport();

    assertThatAllIsAsItWas();
    assertThat(readBy(fay)).isEqualTo(ALL);
  }

  @Test
  void aNewPasswordOfTheHostAfterTheUpgradeLeavesHerOldPasswordToResumeWith() throws Exception {
    unpack(ARCHIVE);
    start("home --data home");
    assertThat(errorOf(token("Ana"))).isEmpty();
    host().kill();
    Files.writeString(folder.resolve("home/keys/password"), "the third password of this server");
    start("home --data home");

    assertThat(errorOf(token("Ana"))).isEqualTo("M_UNKNOWN_TOKEN");
    assertThat(readBy(signIn("Ana"))).isEmpty();
    assertThat(readBy(Guest.tokenOn(host(), badgeOf("Ana"), record.path("password").asText())))
        .isEqualTo(ALL.subList(1, 4));
  }

  @Test
  void anOlderStoreBesideTheOldFileBringsNoEndedSecretBack() throws Exception {
    unpack(ARCHIVE);
    Files.move(folder.resolve("home/store"), folder.resolve("newer-store"));
    Files.move(folder.resolve("older-store"), folder.resolve("home/store"));
    start("home --data home");

    assertThatTheEndedStayEnded();
    assertThat(readBy(token("Chen"))).containsExactly("one", "two");
    assertThat(readBy(token("Ana's client"))).containsExactly("two");
    for (String name : List.of("Ben", "Dev")) assertThat(readBy(signIn(name))).isEmpty();
  }

  @Test
  void anOldBackupOpensWholeInANewFolder() throws Exception {
    unpack(ARCHIVE);
    shell.runHarbor("restore home.zip new-home");
    start("home --data new-home");

    assertThatAllIsAsItWas();
    assertThat(readBy(signIn("Fay"))).isEqualTo(ALL);
    for (String name : List.of("Chen", "Fay", "Dev")) assertThat(readBy(signIn(name))).isEmpty();
  }

  @Test
  void anOldBackupBringsANewStoreNoTokensAndSoEachBadgeClaimsItsKeysOnce() throws Exception {
    unpack(ARCHIVE);
    Files.move(folder.resolve("home/store"), folder.resolve("lost"));
    Files.delete(folder.resolve("home/hosted-devices"));
    start("home --data home");
    shell.runHarbor("restore home.zip home");
    awaitTheImport();

    assertThat(readBy(signIn("Chen"))).isEqualTo(ALL);
    for (String name : List.of("Chen", "Dev", "Eve")) assertThat(readBy(signIn(name))).isEmpty();
  }

  @Test
  void anOldBackupThatIsRestoredFirstGivesWayToANewOneWithTheTokens() throws Exception {
    unpack(ARCHIVE);
    start("home --data home");
    assertThat(errorOf(token("Chen"))).isEmpty();
    shell.runHarbor("backup home new.zip");
    host().kill();
    Files.move(folder.resolve("home/store"), folder.resolve("lost"));
    Files.delete(folder.resolve("home/hosted-devices"));
    start("home --data home");

    for (String backup : List.of("home.zip", "new.zip")) {
      shell.runHarbor("restore " + backup + " home");
      awaitTheImport();
    }

    assertThat(readBy(signIn("Chen"))).isEmpty();
    assertThatAllIsAsItWas();
  }

  @Test
  void aCallAtAHostThatIsFullSinceTheUpgradeLeavesNothingToTheBadge() throws Exception {
    unpack("06b0d33a");
    room = record.at("/rooms/private").asText();
    Path quota = Files.writeString(folder.resolve("gateway/quota"), "1");
    start("gateway --data gateway");
    assertThat(readBy(token("Ben"))).contains("Before the kick");

    Files.delete(quota);
    Shell.await("it has room", () -> !signIn("Chen").isEmpty());

    assertThat(readBy(signIn("Ben"))).isEmpty();
  }

  @Test
  void aDeviceOf06b0d33aIsClaimedOnceByItsBadgeUnlessItsClientHasCalled() throws Exception {
    unpack("06b0d33a");
    room = record.at("/rooms/private").asText();
    start("gateway --data gateway");

    assertThat(readBy(signIn("Chen"))).contains("Before the kick");
    assertThat(readBy(signIn("Chen"))).isEmpty();
    assertThat(readBy(token("Chen"))).contains("Before the kick");
    assertThat(readBy(token("Ben"))).contains("Before the kick");
    assertThat(readBy(signIn("Ben"))).isEmpty();
  }

  private void assertThatAllIsAsItWas() throws Exception {
    assertThat(record.path("shown")).hasSize(4);
    for (Map.Entry<String, JsonNode> each : record.path("shown").properties())
      assertThat(JSON.<JsonNode>valueToTree(textsFor(token(each.getKey()))))
          .as(each.getKey())
          .isEqualTo(each.getValue());
    assertThat(readBy(logIn("password").path("access_token").asText()))
        .isEqualTo(ALL.subList(1, 4));
    assertThatTheEndedStayEnded();
  }

  private void assertThatTheEndedStayEnded() throws Exception {
    assertThat(record.path("ended")).hasSize(3);
    for (JsonNode each : record.path("ended"))
      assertThat(errorOf(each.asText())).isEqualTo("M_UNKNOWN_TOKEN");
    assertThat(logIn("replaced_password").path("errcode").asText()).isEqualTo("M_FORBIDDEN");
  }

  private void unpack(String name) throws Exception {
    Path archive = Path.of("src/test/releases", name + ".tar.xz").toAbsolutePath();
    shell.run("tar", "--no-same-owner", "-xJf", archive.toString());
    record = JSON.readTree(folder.resolve("shown.json").toFile());
    room = record.path("room").asText();
  }

  private void start(String arguments) throws Exception {
    String listening = arguments.startsWith("home") ? " --listen 127.0.0.1:0" : "";
    started.add(new RunningNode(shell, arguments + listening + " --no-lan"));
    host().url();
  }

  private RunningNode host() {
    return started.get(started.size() - 1);
  }

  private void awaitTheImport() throws Exception {
    for (String file :
        List.of("home/restored.events", "home/restored-unsent.events", "home/restored-devices"))
      Shell.await("it is taken in", () -> !Files.exists(folder.resolve(file)));
  }

  private String token(String name) {
    return record.path("tokens").path(name).asText();
  }

  private PrintedBadge badgeOf(String name) throws Exception {
    return requireNonNull(BadgeLink.find(Files.readString(folder.resolve(name + ".badge"))))
        .printed();
  }

  private String signIn(String name) throws Exception {
    return Guest.tokenOn(host(), badgeOf(name));
  }

  private JsonNode logIn(String field) throws Exception {
    Map<String, String> body =
        Map.of(
            "type", "m.login.password",
            "user", record.at("/users/Ana").asText(),
            "password", record.path(field).asText());
    return host().call("POST", "v3/login", JSON.writeValueAsString(body));
  }

  private String errorOf(String token) throws Exception {
    return host().callAs(token, "GET", "v3/account/whoami", "").path("errcode").asText();
  }

  private List<String> textsFor(String token) throws Exception {
    JsonNode page =
        host().callAs(token, "GET", "v3/rooms/" + room + "/messages?dir=f&limit=999", "");
    assertThat(page.has("chunk")).as("%s", page).isTrue();
    return page.findValuesAsText("body");
  }

  private List<String> readBy(String token) throws Exception {
    return textsFor(token).stream().filter(text -> !text.startsWith("🔒")).toList();
  }
}
