package harbor.matrix.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Person;
import harbor.room.event.EventId;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the items of the compact stream, which docs/compact-stream.md describes. {@link
 * CompactReader} and the app's compactStream.ts read them.
 */
public final class CompactItems {
  static final int CURSOR = 1;
  static final int ROOM = 2;
  static final int HELD_LINE = 3;

  /** A row's tag is this, with the flags below. */
  static final int ROW = 0x80;

  static final int HAS_PREVIOUS = 1;
  static final int HAS_NAME = 2;
  static final int HAS_TEXT = 4;
  static final int IS_TALK = 8;
  static final int IS_STAFF = 16;
  static final int IS_VISITOR = 32;
  static final int IS_REACTION = 64;

  static final int CLOCK_BYTES = 6;

  private CompactItems() {}

  /** Only the end of a stream's token: digits, and {@code .n} between its numbers. */
  public static byte[] cursor(String token) {
    String digits = token.substring(token.indexOf('_') + 1).replace(".n", "a") + "f";
    WireWriter out = new WireWriter();
    for (int at = 0; at + 1 < digits.length(); at += 2)
      out.u8(Integer.parseInt(digits.substring(at, at + 2), 16));
    return item(CURSOR, out.toBytes());
  }

  public static byte[] room(EventId id, int joinedCount, boolean isOfficial) {
    return item(
        ROOM, new WireWriter().bytes(id.toBytes()).varint(joinedCount).bool(isOfficial).toBytes());
  }

  public static byte[] heldLine(byte[] json) {
    return item(HELD_LINE, json);
  }

  public static boolean fitsRow(ClientEvent line) {
    long clock = line.placed().event().clock();
    long time = line.placed().key().time();
    return line.slot() == null && 0 <= clock && clock <= time && time >>> 8 * CLOCK_BYTES == 0;
  }

  /** Whether a row's name says all that is in the content of this member's event. */
  public static boolean fitsName(ClientEvent member) {
    Person person = member.subject() == null ? null : member.subject().person();
    return person != null && ContentJson.of(member).equals(joinOf(person.name(), flagsOf(person)));
  }

  private static int flagsOf(Person person) {
    return (person.staff() ? IS_STAFF : 0) | (person.visitor() ? IS_VISITOR : 0);
  }

  static ObjectNode joinOf(String name, int tag) {
    ObjectNode content = Json.object().put("membership", "join").put("displayname", name);
    if ((tag & IS_STAFF) != 0) content.put("chat.harbor.staff", true);
    if ((tag & IS_VISITOR) != 0) content.put("chat.harbor.visitor", true);
    return content;
  }

  /**
   * Takes the event's JSON apart, and leaves as JSON what has no column. So nothing is lost.
   *
   * @param sender null if the reader needs no name
   */
  public static byte[] row(ClientEvent line, @Nullable Person sender, Session reader) {
    ObjectNode rest = EventJson.of(line, reader);
    ObjectNode unsigned = rest.withObjectProperty("unsigned");
    ObjectNode content = rest.withObjectProperty("content");
    long clock = line.placed().event().clock();
    WireWriter out = new WireWriter();
    line.id().write(out);
    out.fixed(CLOCK_BYTES, clock).varlong(line.placed().key().time() - clock);
    rest.remove(List.of("event_id", "room_id", "origin_server_ts"));
    unsigned.remove("chat.harbor.order");
    removeIfUsual(rest, "sender", Ids.user(line.id().author()));
    removeIfUsual(rest, "type", "m.room.message");
    int tag = unsigned.remove("chat.harbor.talk") == null ? ROW : ROW | IS_TALK;
    EventId previous = line.placed().previous();
    if (previous != null) {
      tag |= HAS_PREVIOUS;
      previous.write(out);
      unsigned.remove("chat.harbor.previous");
    }
    if (sender != null) {
      tag |= HAS_NAME | flagsOf(sender);
      out.sizedText(sender.name());
    }
    if (content.has("body") && removeIfUsual(content, "msgtype", "m.text")) {
      tag |= HAS_TEXT;
      out.sizedText(content.remove("body").textValue());
    }
    JsonNode key = content.path("m.relates_to").path("key");
    if (key.isTextual() && removeIfUsual(rest, "type", "m.reaction")) {
      tag |= IS_REACTION;
      requireNonNull(line.placed().target()).write(out);
      out.sizedText(key.textValue());
      content.remove("m.relates_to");
    }
    if (content.isEmpty()) rest.remove("content");
    if (unsigned.isEmpty()) rest.remove("unsigned");
    if (!rest.isEmpty()) out.bytes(Json.bytes(rest));
    return item(tag, out.toBytes());
  }

  private static boolean removeIfUsual(ObjectNode json, String field, String usual) {
    JsonNode value = json.path(field);
    return usual.equals(value.textValue()) && json.remove(field) != null;
  }

  private static byte[] item(int tag, byte[] body) {
    return new WireWriter().u8(tag).varint(body.length).bytes(body).toBytes();
  }
}
