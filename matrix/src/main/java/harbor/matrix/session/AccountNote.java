package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.Choices;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.AccountData.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Some items of one user's {@link Account}, as a row or a fragment has them: a line of JSON, by
 * room and then by type. {@link Choices} and {@link ReadMarks} merge by their own rules, and of any
 * other item the last write wins. The ignore list always says what the choices do.
 */
final class AccountNote {
  private static final List<String> MARKS =
      List.of(Receipts.TYPE, Receipts.FULLY_READ, ReadMarks.TYPE);

  /** No room has this id. */
  private static final String TIMES = "written";

  private final ObjectNode all;
  private final ObjectNode times;

  /** Throws if it is no JSON. */
  AccountNote(@Nullable String note) {
    all = note == null ? Json.object() : Json.parse(note.getBytes(UTF_8)).copy();
    times = all.remove(TIMES) instanceof ObjectNode stored ? stored : Json.object();
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  List<Item> items() {
    List<Item> items = new ArrayList<>();
    for (Map.Entry<String, JsonNode> room : all.properties()) items.addAll(itemsIn(room.getKey()));
    return items;
  }

  List<Item> itemsIn(String room) {
    List<Item> items = new ArrayList<>();
    for (Map.Entry<String, JsonNode> type : all.path(room).properties())
      items.add(new Item(room, type.getKey(), type.getValue()));
    return items;
  }

  /** The contents of a room's items, by type. */
  JsonNode contentsIn(String room) {
    return all.path(room);
  }

  /** A missing node if there is none. */
  JsonNode content(String room, String type) {
    return all.path(room).path(type);
  }

  /** When its item of that room and type was written: 0 by an earlier release, and -1 if never. */
  long timeOf(Item item) {
    if (!all.path(item.room()).has(item.type())) return -1;
    return times.path(item.room()).path(item.type()).asLong();
  }

  /** Replaces whatever is there. */
  void put(Item item, long millis) {
    times.withObjectProperty(item.room()).put(item.type(), millis);
    all.withObjectProperty(item.room()).set(item.type(), item.content());
  }

  void remove(String room, String type) {
    for (ObjectNode byRoom : List.of(all, times)) {
      ObjectNode byType = byRoom.withObjectProperty(room);
      byType.remove(type);
      if (byType.isEmpty()) byRoom.remove(room);
    }
  }

  /** With only the fields that its type has, if the node knows that. Throws if it is ill formed. */
  static Item checked(Item item) {
    if (!mergesByItself(item) || isChoices(item)) return item;
    return new Item(item.room(), item.type(), ReadMarks.merged(Json.object(), item.content()));
  }

  /** Returns the items that have changed. Throws if it is not well formed, and changes nothing. */
  List<Item> merge(Item item, long millis) {
    JsonNode before = content(item.room(), item.type());
    if (!mergesByItself(item)) {
      if (!beats(item, millis)) return List.of();
      put(item, millis);
      return List.of(item);
    }
    JsonNode merged =
        isChoices(item)
            ? Choices.merged(before, item.content())
            : mergedMarks(before, item.content());
    if (!before.isMissingNode() && Arrays.equals(Json.bytes(merged), Json.bytes(before)))
      return List.of();
    List<Item> changed = new ArrayList<>(List.of(new Item(item.room(), item.type(), merged)));
    put(changed.get(0), Math.max(millis, timeOf(item)));
    if (isChoices(item)) changed.addAll(alignIgnoreList(millis));
    return changed;
  }

  /** Before the type had a meaning, a client could store anything under its name. */
  private static JsonNode mergedMarks(JsonNode stored, JsonNode more) {
    try {
      return ReadMarks.merged(stored, more);
    } catch (MatrixError eitherIsIllFormed) {
      return ReadMarks.merged(Json.object(), more);
    }
  }

  private boolean beats(Item item, long millis) {
    if (millis != timeOf(item)) return millis > timeOf(item);
    Item own = new Item(item.room(), item.type(), content(item.room(), item.type()));
    return new String(sharedBytes(item), UTF_8).compareTo(new String(sharedBytes(own), UTF_8)) > 0;
  }

  /** Returns it, if it had to change. */
  List<Item> alignIgnoreList(long millis) {
    Set<String> blocked = Choices.chosen(content(AccountData.GLOBAL, Choices.TYPE), Choices.BLOCK);
    if (blocked.equals(Choices.ignoredIn(content(AccountData.GLOBAL, IgnoreList.TYPE))))
      return List.of();
    Item list = ignoreListOf(blocked);
    put(list, Math.max(millis, timeOf(list)));
    return List.of(list);
  }

  /** The same on each node that has this version of the item. */
  int digestOf(Item item) {
    CRC32 digest = new CRC32();
    long millis = mergesByItself(item) ? 0 : timeOf(item);
    digest.update(Json.bytes(Json.array().add(item.room()).add(item.type()).add(millis)));
    digest.update(sharedBytes(item));
    return (int) digest.getValue();
  }

  private static byte[] sharedBytes(Item item) {
    boolean isReceipt = item.type().equals(Receipts.TYPE);
    return Json.bytes(isReceipt ? receiptsMadeAt(item.content(), 0) : item.content());
  }

  /** About how many bytes the item would add, in the place of that which is there. */
  int growthBy(Item item) {
    JsonNode before = content(item.room(), item.type());
    if (!before.isMissingNode())
      return Json.bytes(item.content()).length - Json.bytes(before).length;
    int names = item.type().length() + (all.has(item.room()) ? 0 : item.room().length());
    return names + "\"\":,".length() + Json.bytes(item.content()).length;
  }

  byte[] toBytes() {
    ObjectNode whole = Json.object().setAll(all);
    return Json.bytes(whole.set(TIMES, times));
  }

  static Item ignoreListOf(Set<String> users) {
    ObjectNode list = Json.object();
    users.forEach(list.putObject("ignored_users")::putObject);
    return new Item(AccountData.GLOBAL, IgnoreList.TYPE, list);
  }

  /** A copy of the receipts, as if each had been made at that arrival. */
  static JsonNode receiptsMadeAt(JsonNode content, long arrival) {
    JsonNode copy = content.deepCopy();
    for (JsonNode receipt : copy.findParents("ts"))
      ((ObjectNode) receipt).put(Receipts.ARRIVAL, Long.toString(arrival));
    return copy;
  }

  static boolean isIgnoreList(Item item) {
    return item.room().equals(AccountData.GLOBAL) && item.type().equals(IgnoreList.TYPE);
  }

  /** Each node works these out for itself, so they are never sent. */
  static boolean isLocal(Item item) {
    return isIgnoreList(item) || item.room().equals(EarlierAccounts.SCOPE);
  }

  static boolean mergesByItself(Item item) {
    return isChoices(item) || (isMark(item) && item.type().equals(ReadMarks.TYPE));
  }

  static boolean isChoices(Item item) {
    return item.room().equals(AccountData.GLOBAL) && item.type().equals(Choices.TYPE);
  }

  static boolean isMark(Item item) {
    return isMark(item.room(), item.type());
  }

  static boolean isMark(String room, String type) {
    return MARKS.contains(type) && AccountData.isRoom(room);
  }
}
