package harbor.matrix;

import static harbor.matrix.Client.json;
import static harbor.matrix.Follower.joined;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.AccountData;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AccountTest {
  private static final String DATA = "/user/@u17:harbor/account_data/";

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Follower app = new Follower(ana, 5);

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void accountDataEndsALongPollAndOutlivesARestart() {
    ana.put(DATA + "old", "{}");
    app.sync();
    CompletableFuture<JsonNode> poll = app.poll();

    ana.put(DATA + "theme", "{'zoom': 1.5}");

    assertThat(poll.join().at("/account_data/events"))
        .containsExactly(json("{'type': 'theme', 'content': {'zoom': 1.5}}"));
    phone.restart();
    assertThat(ana.get(DATA + "theme")).isEqualTo(json("{'zoom': 1.5}"));
    assertThat(app.sync().at("/account_data/events")).hasSize(2);
  }

  @Test
  void readMarkersComeBackInTheirRoom() {
    String room = ana.createRoom();
    String id = ana.say(room, "hello");
    app.sync();

    ana.post(
        "/rooms/" + room + "/read_markers",
        "{'m.fully_read': '" + id + "', 'm.read': '" + id + "'}");

    JsonNode news = joined(app.sync(), room);
    assertThat(news.at("/account_data/events/0/content/event_id").asText()).isEqualTo(id);
    assertThat(news.at("/ephemeral/events/0/content/" + id + "/m.read").has(phone.id())).isTrue();
  }

  @Test
  void readMarkersMakeRoomForOneAnotherAndTakeNoneFromSettings() {
    String event = "$" + "e".repeat(40);
    String room = "";
    for (int i = 0; i < 60; i++) {
      room = "!%040x:harbor".formatted(i + 1);
      for (int thread = 0; thread < 6; thread++) {
        String root = "$%040x".formatted(thread);
        ana.post("/rooms/" + room + "/receipt/m.read/" + root, "{'thread_id': '" + root + "'}");
      }
      ana.post("/rooms/" + room + "/read_markers", "{'m.fully_read': '" + event + "'}");
    }

    ana.put(DATA + "large", "{'a': '" + "a".repeat(30_000) + "'}");
    String marker = "/user/@u17:harbor/rooms/%s/account_data/m.fully_read";
    assertThat(ana.get(marker.formatted(room)).path("event_id").asText()).isEqualTo(event);
    assertThat(ana.call("GET", marker.formatted("!%040x:harbor".formatted(1)), "").status())
        .isEqualTo(404);
  }

  @Test
  void aRestoreAddsWhatAnEarlierReleaseKeptAndReplacesNothing() {
    String large = "{'a': '" + "a".repeat(20_000) + "'}";
    ana.put(DATA + "one", large);
    String saved = json("{'': {'one': {}, 'two': " + large + "}}").toString();

    new AccountData(phone.node()).restore("account/u17", saved).join();

    assertThat(List.of(ana.get(DATA + "one"), ana.get(DATA + "two"))).containsOnly(json(large));
    // Together they are beyond the bound, which refuses only more.
    ana.post("/rooms/" + ana.createRoom() + "/read_markers", "{'m.fully_read': '$e'}");
    assertThat(ana.call("PUT", DATA + "three", "{}").error()).isEqualTo("413 M_TOO_LARGE");
  }

  @Test
  void writesAtTheSameTimeLoseNothing() {
    IntStream.range(0, 20)
        .mapToObj(i -> ana.begin("PUT", DATA + i, "{}"))
        .toList()
        .forEach(reply -> reply.join().ok());

    assertThat(app.sync().at("/account_data/events")).hasSize(20);
  }

  @Test
  void whatIsNotKeptIsRefused() {
    String large = "{'a': '" + "a".repeat(20_000) + "'}";
    String deep = "{'a': ".repeat(32) + "1" + "}".repeat(32);
    ana.put(DATA + "one", large);

    assertThat(ana.call("PUT", DATA + "two", large).error()).isEqualTo("413 M_TOO_LARGE");
    assertThat(ana.call("PUT", DATA + "two", deep).status()).isEqualTo(400);
    assertThat(ana.call("GET", "/user/@u3:harbor/account_data/one", "").error())
        .isEqualTo("403 M_FORBIDDEN");
    phone.setDiskFull(true);
    assertThat(ana.call("PUT", DATA + "two", "{}").status()).isEqualTo(507);
    assertThat(ana.call("GET", DATA + "two", "").error()).isEqualTo("404 M_NOT_FOUND");
  }
}
