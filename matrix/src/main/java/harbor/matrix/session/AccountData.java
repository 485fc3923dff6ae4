package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a user's clients keep on this node for themselves: settings, and how far they have read. It
 * is one note for each user, and never travels.
 */
public final class AccountData {
  /** For all but read markers. More is refused. */
  public static final int BYTES_MAX = 32 * 1024;

  /**
   * No call deletes a read marker, so beyond this the rooms that were read longest ago lose theirs.
   */
  private static final int MARKER_BYTES_MAX = 64 * 1024;

  private static final List<String> MARKERS = List.of(Receipts.TYPE, Receipts.FULLY_READ);

  /** Stands for a room, in what belongs to none. */
  public static final String GLOBAL = "";

  /** The content must not be changed. */
  public record Item(String room, String type, JsonNode content) {}

  /** Makes the items to store from all of the user's present ones. On the node's thread. */
  public interface Change {
    List<Item> apply(Replica replica, List<Item> items);
  }

  private final Node node;
  // Each write starts from what the one before it made durable.
  private final Map<UserId, CompletableFuture<List<Item>>> lastWrites = new ConcurrentHashMap<>();

  public AccountData(Node node) {
    this.node = node;
  }

  /** On the node's thread. */
  public static List<Item> of(Replica replica, UserId user) {
    List<Item> items = new ArrayList<>();
    for (Map.Entry<String, JsonNode> room : stored(replica, user).properties()) {
      for (Map.Entry<String, JsonNode> type : room.getValue().properties()) {
        items.add(new Item(room.getKey(), type.getKey(), type.getValue()));
      }
    }
    return items;
  }

  /** The content of one item; a missing node if there is none. */
  public static JsonNode find(List<Item> items, String room, String type) {
    for (Item item : items)
      if (item.room().equals(room) && item.type().equals(type)) return item.content();
    return MissingNode.getInstance();
  }

  /**
   * Stores the items that {@code change} makes from all of the user's present ones, with no other
   * write in between.
   *
   * @return those items, once they are durable
   */
  public synchronized CompletableFuture<List<Item>> update(UserId user, Change change) {
    CompletableFuture<@Nullable Void> durable = new CompletableFuture<>();
    CompletableFuture<List<Item>> written =
        lastWrites
            .getOrDefault(user, CompletableFuture.completedFuture(List.of()))
            .handle((done, failure) -> change)
            .thenCompose(
                next ->
                    node.ask(
                        replica ->
                            write(replica, user, next.apply(replica, of(replica, user)), durable)))
            .thenCompose(items -> durable.thenApply(done -> items));
    lastWrites.put(user, written);
    return written;
  }

  private static List<Item> write(
      Replica replica, UserId user, List<Item> items, CompletableFuture<@Nullable Void> durable) {
    ObjectNode all = stored(replica, user);
    for (Item item : items) {
      ObjectNode room = all.withObjectProperty(item.room()).set(item.type(), item.content());
      if (!MARKERS.contains(item.type())) continue;
      // Rooms are kept in the order in which they were read.
      all.remove(item.room());
      all.set(item.room(), room);
    }
    ObjectNode settings = all.deepCopy();
    for (String room : roomsIn(all)) dropMarkers(settings, room);
    int settingBytes = Json.bytes(settings).length;
    if (settingBytes > BYTES_MAX) throw MatrixError.tooLarge("There is too much account data.");
    int surplus = Json.bytes(all).length - settingBytes - MARKER_BYTES_MAX;
    for (String room : roomsIn(all)) if (surplus > 0) surplus -= dropMarkers(all, room);
    byte[] bytes = Json.bytes(all);
    // What is stored must be readable, and it now lies deeper than it did in the request.
    Json.parse(bytes);
    replica.putNote(
        noteFor(user),
        new String(bytes, UTF_8),
        refusal -> {
          if (refusal == null) durable.complete(null);
          else durable.completeExceptionally(refusal);
        });
    return items;
  }

  private static List<String> roomsIn(ObjectNode all) {
    List<String> rooms = new ArrayList<>();
    all.fieldNames().forEachRemaining(rooms::add);
    return rooms;
  }

  /** Returns at least how many bytes that saved. */
  private static int dropMarkers(ObjectNode all, String room) {
    ObjectNode types = all.withObjectProperty(room);
    int bytes = 0;
    for (String type : MARKERS) if (types.has(type)) bytes += Json.bytes(types.remove(type)).length;
    if (types.isEmpty()) all.remove(room);
    return bytes;
  }

  private static ObjectNode stored(Replica replica, UserId user) {
    String note = replica.note(noteFor(user));
    return note == null ? Json.object() : Json.parse(note.getBytes(UTF_8)).copy();
  }

  private static String noteFor(UserId user) {
    return "account/" + user;
  }
}
