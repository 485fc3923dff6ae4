package harbor.cli.browser;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Request;
import harbor.cli.role.RunningNode;
import harbor.cli.role.Shell;
import harbor.lab.bench.clients.AppPage;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.MessageOptions;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The load test's pages ask what Chromium asks. Both are Ana's, and see the same. */
class AppPageIT extends CrowdTest {
  private static final String API = "/_matrix/client";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** More than a page loads, and fewer than it asks about in one request for mentions. */
  private static final int MISSED = 900;

  @Test
  void aPageUploadsTheSameMarksAndOpensWithTheSameRequestsAfterANight() throws Exception {
    venue.addOrganiser("Olga");
    venue.addAnnouncements();
    Crowd.Person speaker = crowd.member("Speaker");
    speaker.says("Before she came");
    crowd.publish();
    Host home = startHome(Crowd.IMPORT);
    Tab tab = browsers.open(linkOf(home, "u3"));
    tab.button("Start chatting").click();
    tab.page().waitForCondition(() -> tab.page().url().contains("#/room/"));
    tab.page().evaluate("location.hash = '#/browse'");
    tab.button("Join Main stage").click();
    composer(tab).waitFor();
    EventId greeting = speaker.says("Good evening");
    crowd.publish();
    String token = requireNonNull(awaitUpload(tab, greeting).headerValue("authorization"));
    String room = RunningNode.id(crowd.room.toString());

    try (Model evening = new Model(home, token)) {
      evening.runUntil(evening.page.counted::isDone);
      evening.page.show(room);
      EventId farewell = speaker.says("Good night");
      crowd.publish();
      evening.runUntil(() -> !evening.uploads.isEmpty());
      Request real = awaitUpload(tab, farewell);
      assertThat(evening.uploads).containsExactly(lineOf(real) + " " + real.postData());
    }

    tab.page().navigate("about:blank");
    List<UserId> ana = List.of(new UserId(3));
    MessageOptions mention = new MessageOptions(MessageOptions.Type.TEXT, null, ana, false);
    speaker.does(new Action.Post("Breakfast?", null, mention));
    for (int i = 1; i < MISSED; i++) speaker.says("Remark " + i + ".");
    EventId last = speaker.says("Remark " + MISSED + ".");
    crowd.publish();
    try (Model morning = new Model(home, token)) {
      String end = "/v3/rooms/" + room + "/messages?dir=b&limit=2";
      Shell.await("the night is over", () -> morning.call("GET", end, "").contains(MISSED + ".\""));
      morning.runUntil(morning.page.counted::isDone);
      assertThat(morning.page.mentions()).isOne();
      morning.page.show(room);
      morning.runUntil(morning::isIdle);

      tab.requests().clear();
      tab.page().navigate(home.publicAddress());
      tab.page().waitForCondition(() -> hasAsked(tab, "/mentions") && hasAsked(tab, "/restorable"));
      tab.page()
          .waitForCondition(() -> hasAsked(tab, "/erased") && tab.storage().contains("found"));
      tab.page().evaluate("room => { location.hash = `#/room/${room}` }", room);
      awaitUpload(tab, last);
      assertThat(besideTheStream(tab)).hasSameElementsAs(morning.asked);
    }
  }

  /** Of marks that end at that message, once the host has taken it. */
  private static Request awaitUpload(Tab tab, EventId last) {
    List<Request> found = new ArrayList<>();
    tab.page()
        .waitForCondition(
            () -> {
              for (Request each : List.copyOf(tab.requests())) {
                if (!each.url().endsWith("chat.harbor.read")
                    || !each.postData().contains(last + "\",\"skipped")) continue;
                if (each.response() != null && each.response().ok()) found.add(each);
              }
              return !found.isEmpty();
            });
    return found.get(0);
  }

  private static boolean hasAsked(Tab tab, String part) {
    return tab.requests().stream().anyMatch(each -> each.url().contains(part));
  }

  /** A page that a busy machine holds up calls its host anew, which is the crowd's Roaming. */
  private static List<String> besideTheStream(Tab tab) {
    return tab.requests().stream()
        .filter(each -> each.url().contains(API))
        .map(AppPageIT::lineOf)
        .filter(line -> !line.matches(".*/(sync\\?.*|events|fitness|chat.harbor.read)"))
        .toList();
  }

  private static String lineOf(Request request) {
    return request.method() + " " + request.url().split(API, 2)[1];
  }

  /** Runs a page on the test's thread, with no waits. Its marks are noted, and not sent. */
  private static final class Model implements AppPage.Browser, AutoCloseable {
    final AppPage page = new AppPage("@u3:harbor", this);
    final List<String> asked = new ArrayList<>();
    final List<String> uploads = new ArrayList<>();
    private final HttpClient http =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    private final Deque<Callable<?>> tasks = new ArrayDeque<>();
    private final String api;
    private final String token;
    private Stream<String> stream = Stream.empty();
    private Iterator<String> lines = List.<String>of().iterator();

    Model(Host host, String token) throws Exception {
      this.api = host.node().url() + API;
      this.token = token;
      page.open(() -> tasks.add(this::follow));
    }

    private boolean follow() throws IOException, InterruptedException {
      HttpRequest request = request("GET", "/unstable/chat.harbor/sync", "");
      stream = http.send(request, HttpResponse.BodyHandlers.ofLines()).body();
      lines = stream.iterator();
      return true;
    }

    boolean isIdle() {
      return tasks.isEmpty();
    }

    void runUntil(Callable<Boolean> isDone) throws Exception {
      while (!isDone.call()) {
        if (tasks.isEmpty()) page.take(JSON.readTree(lines.next()));
        else tasks.remove().call();
      }
    }

    private HttpRequest request(String method, String path, String body) {
      return HttpRequest.newBuilder(URI.create(api + path))
          .header("Authorization", token)
          .method(method, HttpRequest.BodyPublishers.ofString(body))
          .build();
    }

    String call(String method, String path, String body) throws IOException, InterruptedException {
      HttpResponse<String> response =
          http.send(request(method, path, body), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return response.body();
    }

    @Override
    public void ask(AppPage.Request request, Consumer<JsonNode> answered, Runnable refused) {
      String line = request.method() + " " + request.path();
      if (request.method().equals("PUT")) {
        uploads.add(line + " " + request.body());
        return;
      }
      asked.add(line);
      tasks.add(
          () -> {
            answered.accept(JSON.readTree(call(request.method(), request.path(), request.body())));
            return true;
          });
    }

    @Override
    public void after(long millis, Runnable task) {
      tasks.add(Executors.callable(task));
    }

    @Override
    public void loaded(String room, JsonNode events) {}

    @Override
    public void close() {
      stream.close();
    }
  }
}
