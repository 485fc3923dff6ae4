package harbor.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A text in a timeline.
 *
 * @param answered null unless it is a reply
 * @param delivery null unless it was made on the node that shows it
 */
public record Message(
    EventId room,
    EventId id,
    UserId sender,
    String text,
    @Nullable EventId answered,
    @Nullable Delivery delivery) {

  /** Events of other types are passed over. */
  static List<Message> among(Iterable<JsonNode> events) {
    List<Message> messages = new ArrayList<>();
    for (JsonNode event : events) {
      if (!event.path("type").asText().equals("m.room.message")) continue;
      JsonNode answered = event.at("/content/m.relates_to/m.in_reply_to/event_id");
      Message message =
          new Message(
              Ids.parseRoom(event.path("room_id").asText()),
              Ids.parseEvent(event.path("event_id").asText()),
              Ids.parseUser(event.path("sender").asText()),
              event.path("content").path("body").asText(),
              answered.isTextual() ? Ids.parseEvent(answered.asText()) : null,
              null);
      JsonNode delivery = event.path("unsigned").path("chat.harbor.delivery");
      messages.add(delivery.isTextual() ? message.withDelivery(delivery.asText()) : message);
    }
    return messages;
  }

  public boolean hasLeft() {
    return delivery != null && delivery != Delivery.ONLY_ON_THIS_DEVICE;
  }

  Message withDelivery(String word) {
    return new Message(
        room, id, sender, text, answered, Delivery.valueOf(word.toUpperCase(Locale.ROOT)));
  }
}
