package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A client on the stream of syncs, which keeps its rooms as a {@link Follower} does. */
final class StreamReader {
  final Follower rooms;
  private final BufferedReader lines;
  private String cursor = "";

  StreamReader(Client client) {
    this(client, "");
  }

  StreamReader(Client client, String since) {
    var response = client.openStream(since);
    assertThat(response.statusCode()).isEqualTo(200);
    lines = new BufferedReader(new InputStreamReader(response.body(), UTF_8));
    rooms = Follower.lazy(client, 0);
  }

  String cursor() {
    return cursor;
  }

  /** Reads up to the first line with this text, and returns that. */
  JsonNode until(String text) {
    return linesUntil(text).getLast();
  }

  Deque<JsonNode> linesUntil(String text) {
    Deque<JsonNode> read = read(text);
    assertThat(String.valueOf(read.peekLast())).contains(text);
    return read;
  }

  /** Reads until the node ends the stream. */
  String rest() {
    return read(null).toString();
  }

  private Deque<JsonNode> read(@Nullable String until) {
    Deque<JsonNode> read = new ArrayDeque<>();
    long start = System.nanoTime();
    for (Iterator<String> each = lines.lines().iterator(); each.hasNext(); ) {
      assertThat(System.nanoTime() - start).as("awaiting %s", until).isLessThan(MINUTES.toNanos(1));
      String text = each.next();
      JsonNode line = rooms.take(Client.parse(text));
      cursor = line.path("next_batch").asText(cursor);
      read.add(line);
      if (until != null && text.contains(until)) break;
    }
    return read;
  }
}
