package harbor.matrix.account;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A user's read receipts in one room: the content of an {@code m.receipt}, kept as account data.
 */
public final class Receipts {
  public static final String TYPE = "m.receipt";

  /** The thread id of the events that are in no thread. */
  public static final String MAIN = "main";

  /** Account data is small, so only the threads that were read last are remembered. */
  private static final int THREADS_MAX = 16;

  /**
   * @param thread null if it holds for every thread
   */
  public record Receipt(String type, String event, @Nullable String thread, long millis) {
    boolean isInThread() {
      return thread != null && !thread.equals(MAIN);
    }
  }

  private Receipts() {}

  /** The oldest first. */
  public static List<Receipt> in(JsonNode content) {
    List<Receipt> receipts = new ArrayList<>();
    for (Map.Entry<String, JsonNode> event : content.properties()) {
      for (Map.Entry<String, JsonNode> type : event.getValue().properties()) {
        for (JsonNode data : type.getValue()) {
          receipts.add(
              new Receipt(
                  type.getKey(),
                  event.getKey(),
                  data.path("thread_id").textValue(),
                  data.path("ts").asLong()));
        }
      }
    }
    receipts.sort(Comparator.comparingLong(Receipt::millis));
    return receipts;
  }

  /** The content, with each new receipt in place of any other of its type and thread. */
  public static ObjectNode with(JsonNode content, UserId user, List<Receipt> added) {
    List<Receipt> receipts = in(content);
    for (Receipt next : added) {
      receipts.removeIf(
          old -> old.type().equals(next.type()) && Objects.equals(old.thread(), next.thread()));
      receipts.add(next);
    }
    long surplus = receipts.stream().filter(Receipt::isInThread).count() - THREADS_MAX;
    ObjectNode json = Json.object();
    for (Receipt receipt : receipts) {
      if (receipt.isInThread() && surplus-- > 0) continue;
      ObjectNode ofType =
          json.withObjectProperty(receipt.event()).withObjectProperty(receipt.type());
      // There is room for one receipt here, and an unthreaded one says more than any other.
      JsonNode there = ofType.get(Ids.user(user));
      if (there != null && !there.has("thread_id")) continue;
      ObjectNode data = ofType.putObject(Ids.user(user)).put("ts", receipt.millis());
      if (receipt.thread() != null) data.put("thread_id", receipt.thread());
    }
    return json;
  }
}
