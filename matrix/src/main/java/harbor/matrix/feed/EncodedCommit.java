package harbor.matrix.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Json;
import harbor.matrix.json.RemovalJson;
import harbor.matrix.json.StatusJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Removal;
import harbor.node.Status;
import harbor.room.event.EventId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The news of one commit, in pieces of JSON that all streams share. A stream's line is the head,
 * the parts of its own rooms, and the tail. Any thread may read it.
 *
 * @param cursor null if it is only a count or a status, which moves no stream on and need not hurry
 * @param notice a whole line for every stream
 */
record EncodedCommit(
    @Nullable Cursor cursor, byte[] head, List<Part> parts, byte @Nullable [] notice) {
  static final byte[] COMMA = {','};
  static final byte[] TAIL = "}}}\n".getBytes(UTF_8);

  /** Each reader is written a copy of a part, so it has an eighth of a page at most. */
  static final int ROOMS_PER_PAGE = 8;

  /** A position in the {@link Feed}, and what a client resumes from there with. */
  record Cursor(long position, String token) {
    Cursor orLater(@Nullable Cursor other) {
      return other != null && other.position > position ? other : this;
    }

    byte[] line() {
      return ("{\"next_batch\":\"" + token + "\"}\n").getBytes(UTF_8);
    }
  }

  /** One room's news. The first loop that needs its bytes makes them. */
  static final class Part {
    private final RoomBatch news;
    private byte @Nullable [] bytes;

    private Part(RoomBatch news) {
      this.news = news;
    }

    EventId room() {
      return news.id();
    }

    synchronized byte[] bytes(SyncJson json, Session anyReader) {
      if (bytes == null) {
        byte[] key = ("\"" + Ids.room(news.id()) + "\":").getBytes(UTF_8);
        byte[] value = json.writeShared(news, anyReader);
        bytes = ByteBuffer.allocate(key.length + value.length).put(key).put(value).array();
      }
      return bytes;
    }
  }

  static EncodedCommit ofRooms(@Nullable Cursor cursor, Collection<RoomBatch> rooms) {
    List<Part> parts = new ArrayList<>();
    for (RoomBatch room : rooms) parts.add(new Part(room));
    String next = cursor == null ? "" : "\"next_batch\":\"" + cursor.token() + "\",";
    return new EncodedCommit(
        cursor, ("{" + next + "\"rooms\":{\"join\":{").getBytes(UTF_8), parts, null);
  }

  static EncodedCommit ofStatus(Status status) {
    return new EncodedCommit(
        null, new byte[0], List.of(), line("chat.harbor.status", StatusJson.of(status)));
  }

  static byte[] line(List<Removal> removals) {
    return line(RemovalJson.FIELD, RemovalJson.of(removals));
  }

  static byte[] line(String key, JsonNode value) {
    return line(Json.bytes(Json.object().set(key, value)));
  }

  static byte[] line(byte[] json) {
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }
}
