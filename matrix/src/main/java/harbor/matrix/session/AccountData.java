package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a user's clients keep on this node for themselves: settings, and how far they have read. It
 * is one note for each user, and never travels.
 */
public final class AccountData {
  public static final int BYTES_MAX = 32 * 1024;

  /** Stands for a room, in what belongs to none. */
  public static final String GLOBAL = "";

  /** The content must not be changed. */
  public record Item(String room, String type, JsonNode content) {}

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
  public synchronized CompletableFuture<List<Item>> update(
      UserId user, UnaryOperator<List<Item>> change) {
    CompletableFuture<@Nullable Void> durable = new CompletableFuture<>();
    CompletableFuture<List<Item>> written =
        lastWrites
            .getOrDefault(user, CompletableFuture.completedFuture(List.of()))
            .handle((done, failure) -> change)
            .thenCompose(
                next ->
                    node.ask(
                        replica -> write(replica, user, next.apply(of(replica, user)), durable)))
            .thenCompose(items -> durable.thenApply(done -> items));
    lastWrites.put(user, written);
    return written;
  }

  private static List<Item> write(
      Replica replica, UserId user, List<Item> items, CompletableFuture<@Nullable Void> durable) {
    ObjectNode all = stored(replica, user);
    for (Item item : items) all.withObjectProperty(item.room()).set(item.type(), item.content());
    byte[] bytes = Json.bytes(all);
    if (bytes.length > BYTES_MAX) throw MatrixError.tooLarge("There is too much account data.");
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

  private static ObjectNode stored(Replica replica, UserId user) {
    String note = replica.note(noteFor(user));
    return note == null ? Json.object() : Json.parse(note.getBytes(UTF_8)).copy();
  }

  private static String noteFor(UserId user) {
    return "account/" + user;
  }
}
