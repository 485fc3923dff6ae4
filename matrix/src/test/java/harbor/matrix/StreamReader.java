package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.json.CompactReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A client on the stream of syncs, which keeps its rooms as a {@link Follower} does. */
final class StreamReader {
  final Follower rooms;
  private final InputStream body;
  private final Deque<JsonNode> lines = new ArrayDeque<>();
  private final CompactReader reader =
      new CompactReader(
          new CompactReader.Parsed(json -> Client.parse(new String(json, UTF_8))), lines::add);
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private String cursor = "";

  StreamReader(Client client) {
    this(client, "");
  }

  StreamReader(Client client, String since) {
    this(client, since, false);
  }

  StreamReader(Client client, String since, boolean isCompact) {
    var response = client.openStream(since, isCompact);
    assertThat(response.statusCode()).isEqualTo(200);
    body = response.body();
    rooms = Follower.lazy(client, 0);
  }

  /** All that it has read. */
  byte[] bytes() {
    return bytes.toByteArray();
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

  private boolean hasLine() {
    byte[] buffer = new byte[65_536];
    try {
      while (lines.isEmpty()) {
        int count = body.read(buffer);
        if (count < 0) return false;
        bytes.write(buffer, 0, count);
        reader.read(Arrays.copyOf(buffer, count));
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Deque<JsonNode> read(@Nullable String until) {
    Deque<JsonNode> read = new ArrayDeque<>();
    long start = System.nanoTime();
    while (hasLine()) {
      assertThat(System.nanoTime() - start).as("awaiting %s", until).isLessThan(MINUTES.toNanos(1));
      JsonNode line = rooms.take(lines.remove());
      cursor = line.path("next_batch").asText(cursor);
      read.add(line);
      if (until != null && line.toString().contains(until)) break;
    }
    return read;
  }
}
