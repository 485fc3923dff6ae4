package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.session.AccountData.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of one user's {@link AccountData}: a line of JSON, by room and then by type. */
final class AccountNote {
  /**
   * No call deletes a read marker, so beyond this the rooms that were read longest ago lose theirs.
   */
  private static final int MARKER_BYTES_MAX = 64 * 1024;

  private static final List<String> MARKERS = List.of(Receipts.TYPE, Receipts.FULLY_READ);

  /** No room has this id. */
  private static final String TIMES = "written";

  private final ObjectNode all;
  private final ObjectNode times;

  AccountNote(@Nullable String note) {
    all = note == null ? Json.object() : Json.parse(note.getBytes(UTF_8)).copy();
    times = all.remove(TIMES) instanceof ObjectNode stored ? stored : Json.object();
  }

  List<Item> items() {
    List<Item> items = new ArrayList<>();
    for (Map.Entry<String, JsonNode> room : all.properties()) {
      for (Map.Entry<String, JsonNode> type : room.getValue().properties()) {
        items.add(new Item(room.getKey(), type.getKey(), type.getValue()));
      }
    }
    return items;
  }

  /** When its item of that room and type was written: 0 by an earlier release, and -1 if never. */
  long timeOf(Item item) {
    if (!all.path(item.room()).has(item.type())) return -1;
    return times.path(item.room()).path(item.type()).asLong();
  }

  void put(Item item, long millis) {
    times.withObjectProperty(item.room()).put(item.type(), millis);
    ObjectNode room = all.withObjectProperty(item.room()).set(item.type(), item.content());
    if (!MARKERS.contains(item.type())) return;
    // Rooms are kept in the order in which they were read.
    all.remove(item.room());
    all.set(item.room(), room);
  }

  /** Of all but read markers. */
  int settingBytes() {
    ObjectNode settings = all.deepCopy();
    for (String room : rooms()) dropMarkers(settings, room);
    return Json.bytes(settings).length;
  }

  /** Drops the read markers for which there is no room. */
  String trimmedText() {
    int surplus = Json.bytes(all).length - settingBytes() - MARKER_BYTES_MAX;
    for (String room : rooms()) {
      if (surplus <= 0) break;
      surplus -= dropMarkers(all, room);
      dropMarkers(times, room);
    }
    ObjectNode whole = Json.object().setAll(all);
    byte[] bytes = Json.bytes(whole.set(TIMES, times));
    // What is stored must be readable, and it now lies deeper than it did in the request.
    Json.parse(bytes);
    return new String(bytes, UTF_8);
  }

  private List<String> rooms() {
    List<String> rooms = new ArrayList<>();
    all.fieldNames().forEachRemaining(rooms::add);
    return rooms;
  }

  /** Returns at least how many bytes that saved. */
  private static int dropMarkers(ObjectNode byRoom, String room) {
    ObjectNode types = byRoom.withObjectProperty(room);
    int bytes = 0;
    for (String type : MARKERS) if (types.has(type)) bytes += Json.bytes(types.remove(type)).length;
    if (types.isEmpty()) byRoom.remove(room);
    return bytes;
  }
}
