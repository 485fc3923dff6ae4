package harbor.matrix.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.Relations;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a stream, compact or not, into its lines, as the app does. It is for clients in Java, such
 * as the benchmarks' crowds. No line that it gives may be changed.
 */
public final class CompactReader {
  private record Row(String order, JsonNode event, @Nullable JsonNode member) {}

  /** What the readers on one thread have parsed. Most of it is the same for a whole room. */
  public static final class Parsed {
    private static final int KEPT_MAX = 4_096;

    private final Function<byte[], JsonNode> parser;
    private final Map<ByteBuffer, JsonNode> lines = new HashMap<>();
    private final Map<ByteBuffer, Row> rows = new HashMap<>();

    public Parsed(Function<byte[], JsonNode> parser) {
      this.parser = parser;
    }

    private JsonNode line(byte[] json) {
      if (lines.size() > KEPT_MAX / 4) lines.clear();
      return lines.computeIfAbsent(ByteBuffer.wrap(json), same -> parser.apply(json));
    }
  }

  private static final byte[] NOTHING = {};

  private final Parsed parsed;
  private final Consumer<JsonNode> consumer;
  private final List<ObjectNode> held = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private byte[] unread = NOTHING;
  private String cursorStart = "";
  private String room = "";
  private JsonNode summary = Json.object();

  public CompactReader(Parsed parsed, Consumer<JsonNode> consumer) {
    this.parsed = parsed;
    this.consumer = consumer;
  }

  /** Takes the next bytes, wherever they end. */
  public void read(byte[] more) {
    int scanned = unread.length;
    byte[] bytes = more;
    if (scanned > 0) {
      bytes = Arrays.copyOf(unread, scanned + more.length);
      System.arraycopy(more, 0, bytes, scanned, more.length);
    }
    int at = 0;
    while (at < bytes.length) {
      int end = bytes[at] == '{' ? readLine(bytes, at, scanned) : readItem(bytes, at);
      if (end < 0) break;
      at = end;
    }
    unread = at == bytes.length ? NOTHING : Arrays.copyOfRange(bytes, at, bytes.length);
  }

  // These two return where the next begins, or -1 if this one is not whole yet.

  private int readLine(byte[] bytes, int from, int scanned) {
    int end = Math.max(from, scanned);
    while (end < bytes.length && bytes[end] != '\n') end++;
    if (end == bytes.length) return -1;
    JsonNode line = parsed.line(Arrays.copyOfRange(bytes, from, end));
    String cursor = line.path("next_batch").textValue();
    if (cursor != null) cursorStart = cursor.substring(0, cursor.indexOf('_') + 1);
    consumer.accept(line);
    return end + 1;
  }

  private int readItem(byte[] bytes, int from) {
    int start = from + 1;
    while (start < bytes.length && bytes[start] < 0) start++;
    if (start++ >= bytes.length) return -1;
    int end = start + new WireReader(bytes, from + 1, start).varint();
    if (end > bytes.length) return -1;
    int tag = bytes[from] & 0xff;
    WireReader in = new WireReader(bytes, start, end);
    switch (tag) {
      case CompactItems.CURSOR -> release(in);
      case CompactItems.ROOM -> {
        holdRows();
        room = Ids.room(EventId.read(in));
        summary =
            Json.object()
                .put("m.joined_member_count", in.varint())
                .put("chat.harbor.official", in.bool());
      }
      case CompactItems.HELD_LINE -> {
        holdRows();
        held.add(Json.object().setAll((ObjectNode) parsed.line(in.bytes(in.remaining()))));
      }
      default -> {
        if (parsed.rows.size() > Parsed.KEPT_MAX) parsed.rows.clear();
        ByteBuffer key = ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, end));
        rows.add(parsed.rows.computeIfAbsent(key, same -> row(tag, in)));
      }
    }
    return end;
  }

  private void release(WireReader cursor) {
    StringBuilder token = new StringBuilder(cursorStart);
    while (cursor.remaining() > 0) {
      int pair = cursor.u8();
      for (int digit : new int[] {pair >> 4, pair & 15}) {
        if (digit < 10) token.append(digit);
        else if (digit == 10) token.append(".n");
      }
    }
    holdRows();
    if (held.isEmpty()) held.add(Json.object());
    held.get(held.size() - 1).put("next_batch", token.toString());
    held.forEach(consumer);
    held.clear();
  }

  private void holdRows() {
    if (rows.isEmpty()) return;
    ObjectNode line = Json.object();
    ObjectNode part = line.putObject("rooms").putObject("join").putObject(room);
    ArrayNode state = part.putObject("state").put("chat.harbor.whole", false).putArray("events");
    ArrayNode timeline = part.putObject("timeline").put("limited", false).putArray("events");
    part.set("summary", summary);
    for (Row row : rows) if (row.member() != null) state.add(row.member());
    rows.sort(Comparator.comparing(Row::order));
    for (Row row : rows) timeline.add(row.event());
    rows.clear();
    held.add(line);
  }

  private Row row(int tag, WireReader in) {
    EventId id = EventId.read(in);
    long clock = in.fixed(CompactItems.CLOCK_BYTES);
    String order = PageTokens.orderKey(new OrderKey(clock + in.varlong(), id));
    ObjectNode event =
        Json.object()
            .put("type", "m.room.message")
            .put("event_id", Ids.event(id))
            .put("room_id", room)
            .put("sender", Ids.user(id.author()))
            .put("origin_server_ts", clock);
    ObjectNode content = event.putObject("content");
    ObjectNode unsigned = event.putObject("unsigned").put("chat.harbor.order", order);
    if ((tag & CompactItems.IS_TALK) != 0) unsigned.put("chat.harbor.talk", true);
    if ((tag & CompactItems.HAS_PREVIOUS) != 0)
      unsigned.put("chat.harbor.previous", Ids.event(EventId.read(in)));
    String name = (tag & CompactItems.HAS_NAME) == 0 ? null : in.text(in.varint());
    if ((tag & CompactItems.HAS_TEXT) != 0)
      content.put("msgtype", "m.text").put("body", in.text(in.varint()));
    if ((tag & CompactItems.IS_REACTION) != 0) {
      event.put("type", "m.reaction");
      content
          .putObject("m.relates_to")
          .put("rel_type", Relations.REACTION)
          .put("event_id", Ids.event(EventId.read(in)))
          .put("key", in.text(in.varint()));
    }
    if (in.remaining() > 0) {
      for (var field : parsed.parser.apply(in.bytes(in.remaining())).properties()) {
        if (event.get(field.getKey()) instanceof ObjectNode inner)
          inner.setAll((ObjectNode) field.getValue());
        else event.set(field.getKey(), field.getValue());
      }
    }
    if (name == null) return new Row(order, event, null);
    String sender = requireNonNull(event.path("sender").textValue());
    ObjectNode member =
        Json.object().put("type", "m.room.member").put("state_key", sender).put("sender", sender);
    member.set("content", CompactItems.joinOf(name, tag));
    return new Row(order, event, member);
  }
}
