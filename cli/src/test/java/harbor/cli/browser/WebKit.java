package harbor.cli.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.cli.role.Shell;
import harbor.lab.process.ReservedPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One window of WebKitGTK, which has Safari's engine, driven by WebDriver. */
final class WebKit implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String session;

  WebKit(Path home) throws IOException {
    int port = ReservedPorts.next();
    ProcessBuilder command =
        new ProcessBuilder("xvfb-run", "-a", "WebKitWebDriver", "--port=" + port);
    command.environment().put("HOME", home.toString());
    driver =
        command
            .redirectErrorStream(true)
            .redirectOutput(home.resolve("webkit.log").toFile())
            .start();
    session = "http://127.0.0.1:" + port + "/session";
  }

  void open(String url) throws Exception {
    JsonNode made = patiently("", Map.of("capabilities", Map.of()));
    session += "/" + made.path("sessionId").asText();
    patiently("/url", Map.of("url", url));
  }

  void reload() throws Exception {
    patiently("/refresh", Map.of());
  }

  /** Waits for an element, and returns its path in the session. */
  String find(String xpath) throws Exception {
    JsonNode found = patiently("/element", Map.of("using", "xpath", "value", xpath));
    return "/element/" + found.elements().next().asText();
  }

  void press(String xpath) throws Exception {
    patiently(find(xpath) + "/click", Map.of());
  }

  void type(String xpath, String text) throws Exception {
    patiently(find(xpath) + "/value", Map.of("text", text));
  }

  private JsonNode patiently(String path, Map<String, ?> body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(session + path))
            .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
            .build();
    List<String> answers = new ArrayList<>();
    Shell.await(
        "WebKit does " + path + " " + body,
        () -> {
          try {
            HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
            return answer.statusCode() == 200 && answers.add(answer.body());
          } catch (IOException notUpYet) {
            return false;
          }
        });
    return JSON.readTree(answers.get(0)).path("value");
  }

  @Override
  public void close() {
    driver.descendants().forEach(ProcessHandle::destroy);
    driver.destroy();
  }
}
