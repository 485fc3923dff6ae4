package harbor.cli.role;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.Organiser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each kind of node is backed up amid talk, files and walk-ins, and is then destroyed and restored.
 * It never meets another node, so all that it shows afterwards comes from the backup.
 */
class EveryBackupIT {
  private static final String HOME = "home --badge home.badge --listen 127.0.0.1:0";
  private static final String DESK = "fest/setup/gateway-front/";

  /** A public and a private message of this text, a file in each room, and at a desk a walk-in. */
  private record Round(String text, String publicFile, String privateFile) {}

  @TempDir Path folder;
  private final List<RunningNode> started = new CopyOnWriteArrayList<>();
  private Shell shell;
  private String lobby;
  private String privateRoom = "";
  private boolean isDesk;

  @BeforeEach
  void makeTheVenue() throws Exception {
    shell = new Shell(folder);
    Organiser organiser = new Organiser(folder);
    organiser.make(
        0,
        "name = Fest\ngateways = Hall\ndesks = Front\n[room Lobby]",
        organiser.write("list.csv", "name\nAna"));
    organiser.write("ana.badge", organiser.badges().get(0).code());
    Files.copy(
        Path.of(organiser.venue(0, "badge", "--role", "home", "Home")),
        folder.resolve("home.badge"));
    lobby = requireNonNull(organiser.rooms().get("Lobby")).id().toString();
  }

  @AfterEach
  void killAll() throws Exception {
    for (RunningNode each : started) each.kill();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HOME,
        "phone --badge ana.badge",
        "gateway --badge fest/setup/gateway-hall/badge",
        "gateway --badge " + DESK + "badge --desk " + DESK + "desk"
      })
  void itHasAllThatItHadConfirmed(String role) throws Exception {
    isDesk = role.contains("--desk");
    open(role);
    List<Round> confirmed = confirmedBefore(() -> shell.runHarbor("backup data saved.zip"));
    destroy();

    shell.runHarbor("restore saved.zip data");
    start(role);

    assertHas(confirmed);
  }

  @Test
  void soHasAHomeServerOnPostgres() throws Exception {
    List<Round> confirmed;
    try (ScratchDatabase database = new ScratchDatabase(folder)) {
      shell = database.shell;
      open(HOME + " --database " + database.url());
      Files.createDirectory(folder.resolve("saved"));
      confirmed =
          confirmedBefore(
              () -> {
                shell.run("pg_dump", "--format=custom", "--file=harbor.dump", database.url());
                // It fails if a draft goes away meanwhile, and has copied all else then.
                return shell.attempt(List.of("cp", "-a", "data/keys", "data/files", "saved"));
              });
      destroy();
    }

    try (ScratchDatabase database = new ScratchDatabase(folder)) {
      shell.run(
          "pg_restore",
          "--single-transaction",
          "--no-owner",
          "--dbname=" + database.url(),
          "harbor.dump");
      Files.move(folder.resolve("saved"), folder.resolve("data"));
      start(HOME + " --database " + database.url());

      assertHas(confirmed);
    }
  }

  private void start(String role) throws Exception {
    started.add(new RunningNode(shell, role + " --data data --import fest/venue.events --no-lan"));
  }

  private RunningNode node() {
    return started.get(started.size() - 1);
  }

  private void open(String role) throws Exception {
    start(role);
    Shell.await(
        "it has stopped looking for others",
        () -> !node().status().path("catching_up").asBoolean(true));
    node().join(lobby);
    privateRoom =
        node()
            .call("POST", "v3/createRoom", "{\"preset\": \"private_chat\"}")
            .required("room_id")
            .asText()
            .replaceAll("^!|:harbor$", "");
  }

  private List<Round> confirmedBefore(Callable<?> backup) throws Exception {
    List<Round> confirmed = new CopyOnWriteArrayList<>();
    AtomicBoolean isOver = new AtomicBoolean();
    FutureTask<Boolean> load =
        new FutureTask<>(
            () -> {
              while (!isOver.get()) confirmed.add(round("round-" + confirmed.size() + "-"));
              return true;
            });
    new Thread(load).start();
    List<Round> before;
    try {
      Shell.await("some is confirmed", () -> load.isDone() || confirmed.size() >= 10);
      before = List.copyOf(confirmed);
      backup.call();
    } finally {
      isOver.set(true);
    }
    load.get();
    return before;
  }

  private Round round(String text) throws Exception {
    node().say(lobby, text);
    node().say(privateRoom, "secret " + text);
    if (isDesk) atTheDesk("issue", "{\"name\": \"" + text + "\"}").required("badge");
    return new Round(
        text, files().send(lobby, text + "map"), files().send(privateRoom, text + "plan"));
  }

  private void destroy() throws Exception {
    node().kill();
    shell.run("rm", "-r", "data");
  }

  private void assertHas(List<Round> confirmed) throws Exception {
    assertThat(node().texts(lobby))
        .containsSubsequence(confirmed.stream().map(Round::text).toList());
    assertThat(node().texts(privateRoom))
        .containsSubsequence(confirmed.stream().map(each -> "secret " + each.text()).toList());
    for (Round each : confirmed) {
      assertThat(files().fetch(each.publicFile())).isEqualTo(each.text() + "map");
      assertThat(files().fetch(each.privateFile())).isEqualTo(each.text() + "plan");
      if (isDesk)
        assertThat(atTheDesk("find", "{\"term\": \"" + each.text() + "\"}").path("people"))
            .hasSize(1);
    }
  }

  private Attachments files() throws Exception {
    return new Attachments(shell, node(), node().password());
  }

  private JsonNode atTheDesk(String job, String body) throws Exception {
    String password = Files.readString(folder.resolve(DESK + "desk-password")).strip();
    return node().callAs(password, "POST", "unstable/chat.harbor/desk/" + job, body);
  }
}
