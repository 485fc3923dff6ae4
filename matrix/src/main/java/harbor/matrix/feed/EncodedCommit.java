package harbor.matrix.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.json.CompactItems;
import harbor.matrix.json.RemovalJson;
import harbor.matrix.json.StatusJson;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Removal;
import harbor.node.Status;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The news of one commit, in pieces that all streams share. A stream's line is the head, the parts
 * of its own rooms, and the tail. Any thread may read it.
 *
 * @param cursor null if it is only a count or a status, which moves no stream on and need not hurry
 * @param deliveries by sender, an item for her compact streams
 * @param notice a whole line for every stream
 */
record EncodedCommit(
    @Nullable Cursor cursor,
    byte[] head,
    List<Part> parts,
    Map<UserId, byte[]> deliveries,
    byte @Nullable [] notice) {
  static final byte[] COMMA = {','};
  static final byte[] TAIL = "}}}\n".getBytes(UTF_8);

  /** Each reader is written a copy of a part, so it has an eighth of a page at most. */
  static final int ROOMS_PER_PAGE = 8;

  /** A position in the {@link Feed}, and what a client resumes from there with. */
  record Cursor(long position, String token, byte[] item) {
    Cursor(long position, String token) {
      this(position, token, CompactItems.cursor(token));
    }

    Cursor orLater(@Nullable Cursor other) {
      return other != null && other.position > position ? other : this;
    }

    byte[] line() {
      return ("{\"next_batch\":\"" + token + "\"}\n").getBytes(UTF_8);
    }
  }

  /** One room's news. The first loop that needs its bytes makes them. */
  static final class Part {
    /** Null if a compact stream too is given it as JSON. */
    final @Nullable TalkRows rows;

    private final RoomBatch news;
    private volatile byte @Nullable [] bytes;
    private volatile byte @Nullable [] item;

    Part(RoomBatch news, @Nullable TalkRows rows) {
      this.news = news;
      this.rows = rows;
    }

    EventId room() {
      return news.id();
    }

    byte[] bytes(SyncJson json, Session anyReader) {
      byte[] made = bytes;
      return made != null ? made : makeBytes(json, anyReader);
    }

    private synchronized byte[] makeBytes(SyncJson json, Session anyReader) {
      if (bytes == null) {
        byte[] key = ("\"" + Ids.room(news.id()) + "\":").getBytes(UTF_8);
        bytes = join(key, json.writeShared(news, anyReader));
      }
      return bytes;
    }

    byte[] item(SyncJson json, Session anyReader) {
      byte[] made = item;
      if (made == null) {
        made = CompactItems.heldLine(join(headOf(null), join(bytes(json, anyReader), TAIL)));
        item = made;
      }
      return made;
    }

    private static byte[] join(byte[] first, byte[] second) {
      return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    }
  }

  static EncodedCommit ofNews(Cursor cursor, List<Part> parts, Map<UserId, byte[]> deliveries) {
    return new EncodedCommit(cursor, headOf(cursor), parts, deliveries, null);
  }

  static EncodedCommit ofCounts(Collection<RoomBatch> rooms) {
    List<Part> parts = new ArrayList<>();
    for (RoomBatch room : rooms) parts.add(new Part(room, null));
    return new EncodedCommit(null, headOf(null), parts, Map.of(), null);
  }

  private static byte[] headOf(@Nullable Cursor cursor) {
    String next = cursor == null ? "" : "\"next_batch\":\"" + cursor.token() + "\",";
    return ("{" + next + "\"rooms\":{\"join\":{").getBytes(UTF_8);
  }

  static byte[] itemOf(List<FeedItem> sendersNews) {
    ObjectNode line = Json.object();
    line.putObject("rooms");
    ObjectNode deliveries = line.putObject("chat.harbor.delivery");
    for (FeedItem each : sendersNews) {
      if (each instanceof FeedItem.Delivered news)
        deliveries.put(Ids.event(news.id()), Ids.word(news.delivery()));
    }
    return CompactItems.heldLine(Json.bytes(line));
  }

  static EncodedCommit ofStatus(Status status) {
    return new EncodedCommit(
        null, new byte[0], List.of(), Map.of(), line("chat.harbor.status", StatusJson.of(status)));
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
