package harbor.matrix.account;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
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

  public static final String FULLY_READ = "m.fully_read";

  /** The thread id of the events that are in no thread. */
  public static final String MAIN = "main";

  public static final String ARRIVAL = "chat.harbor.arrival";

  /** Account data is small, so only the threads that were read last are remembered. */
  private static final int THREADS_MAX = 16;

  /**
   * @param thread null if it holds for every thread
   * @param arrival the store's latest arrival when it was made. What came later is unread, wherever
   *     it is ordered
   */
  public record Receipt(
      String type, String event, @Nullable String thread, long millis, long arrival) {
    /** Null if the node does not hold the event. */
    public @Nullable OrderKey key(History history) {
      EventId id = Ids.eventBehind(event);
      Placed read = id == null ? null : history.placed(id);
      return read == null ? null : read.key();
    }

    /** A late message is the last on a client's screen, but a receipt never moves back. */
    Receipt replacing(Receipt old, History history) {
      OrderKey from = old.key(history);
      OrderKey to = key(history);
      boolean movesBack = from != null && to != null && to.compareTo(from) < 0;
      return movesBack ? new Receipt(type, old.event, thread, millis, arrival) : this;
    }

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
                  data.path("ts").asLong(),
                  data.path(ARRIVAL).asLong()));
        }
      }
    }
    receipts.sort(Comparator.comparingLong(Receipt::millis));
    return receipts;
  }

  /** The content, with each new receipt in place of any other of its type and thread. */
  public static ObjectNode with(
      JsonNode content, UserId user, List<Receipt> added, History history) {
    List<Receipt> receipts = in(content);
    for (Receipt next : added) {
      Receipt old =
          receipts.stream()
              .filter(each -> each.type().equals(next.type()))
              .filter(each -> Objects.equals(each.thread(), next.thread()))
              .findFirst()
              .orElse(null);
      receipts.remove(old);
      receipts.add(old == null ? next : next.replacing(old, history));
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
      // As text, since Matrix's integers have only 53 bits.
      data.put(ARRIVAL, Long.toString(receipt.arrival()));
      if (receipt.thread() != null) data.put("thread_id", receipt.thread());
    }
    return json;
  }
}
