package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A real ./harbor process, seen only through what it prints and through its client API. */
public final class RunningNode {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Shell shell;
  private final Path log;
  private final Process process;

  RunningNode(Shell shell, String arguments) throws Exception {
    this.shell = shell;
    log = Files.createTempFile(shell.folder(), "node", ".log");
    process =
        shell
            .builder(
                Shell.harbor(
                    arguments.contains("--api-port") ? arguments : arguments + " --api-port 0"))
            .redirectOutput(log.toFile())
            .start();
  }

  String output() throws Exception {
    return Files.readString(log);
  }

  /** Waits until the node has said that it is up, and picks something out of that line. */
  public String said(String pattern) throws Exception {
    Shell.await(
        "a node is up", () -> !process.isAlive() || output().matches("(?s).*log in .*\n.*"));
    Matcher found = Pattern.compile(pattern).matcher(output());
    assertThat(found.find()).as(output()).isTrue();
    return found.group(1);
  }

  public String url() throws Exception {
    return said("(https?://[^; ]+)");
  }

  public String password() throws Exception {
    return Files.readString(shell.folder().resolve(said("password in (\\S+)"))).strip();
  }

  public JsonNode status() throws Exception {
    return call("GET", "unstable/chat.harbor/status", "");
  }

  public void join(String room) throws Exception {
    Shell.await("a node may join", () -> call("POST", "v3/join/" + id(room), "{}").has("room_id"));
  }

  /** Returns the answer, which may be a refusal. */
  JsonNode tryToSay(String room, String text) throws Exception {
    String path = "v3/rooms/" + id(room) + "/send/m.room.message/" + UUID.randomUUID();
    return call("PUT", path, "{\"msgtype\": \"m.text\", \"body\": \"" + text + "\"}");
  }

  public void say(String room, String text) throws Exception {
    JsonNode answer = tryToSay(room, text);
    assertThat(answer.has("event_id")).as(answer.toString()).isTrue();
  }

  public List<String> texts(String room) throws Exception {
    List<String> texts = new ArrayList<>();
    String path = "v3/rooms/" + id(room) + "/messages?dir=f&limit=1000&from=";
    String from = "";
    do {
      JsonNode page = call("GET", path + from, "");
      for (JsonNode event : page.path("chunk")) {
        if (event.path("content").has("body")) texts.add(event.at("/content/body").asText());
      }
      from = page.path("end").asText();
    } while (!from.isEmpty());
    return texts;
  }

  public void awaitTexts(String room, String... texts) throws Exception {
    Shell.await("a node shows " + List.of(texts), () -> texts(room).equals(List.of(texts)));
  }

  /** By SIGTERM. Returns the exit code. */
  int stop() throws Exception {
    process.destroy();
    return exitCode();
  }

  public long pid() {
    return process.pid();
  }

  int exitCode() throws Exception {
    Shell.await("a node has ended", () -> !process.isAlive());
    return process.exitValue();
  }

  public void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  public JsonNode call(String method, String path, String body) throws Exception {
    return callAs(password(), method, path, body);
  }

  public JsonNode callAs(String accessToken, String method, String path, String body)
      throws Exception {
    String url = url() + "/_matrix/client/" + path;
    String token = "Authorization: Bearer " + accessToken;
    return JSON.readTree(
        shell.run("curl", "-sS", "--noproxy", "*", "-X", method, "-H", token, "-d", body, url));
  }

  public static String id(String room) {
    return "!" + room + ":harbor";
  }
}
