package harbor.matrix.feed;

import harbor.matrix.session.AccountData;
import harbor.node.Status;
import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import java.util.List;
import java.util.Map;

/**
 * The answer to a sync. Immutable, so it can leave the node's thread.
 *
 * @param afresh it does not go on from the client's token, and lists all of the user's rooms
 * @param unread by room and thread
 */
public record Batch(
    String next,
    boolean afresh,
    List<RoomBatch> rooms,
    Map<EventId, Delivery> deliveries,
    Status status,
    boolean statusChanged,
    List<AccountData.Item> accountData,
    List<SyntheticEvent> synthetics,
    Map<EventId, Map<String, UnreadCounter.Counts>> unread) {
  public static Batch ofOnly(List<RoomBatch> rooms, Status status) {
    return new Batch("", false, rooms, Map.of(), status, false, List.of(), List.of(), Map.of());
  }

  public Batch withRooms(List<RoomBatch> rooms) {
    return new Batch(
        next, afresh, rooms, deliveries, status, statusChanged, accountData, synthetics, unread);
  }

  public Batch withSynthetics(String next, List<SyntheticEvent> synthetics) {
    return new Batch(
        next, afresh, rooms, deliveries, status, statusChanged, accountData, synthetics, unread);
  }

  Batch withUnread(Map<EventId, Map<String, UnreadCounter.Counts>> unread) {
    return new Batch(
        next, afresh, rooms, deliveries, status, statusChanged, accountData, synthetics, unread);
  }

  boolean isEmpty() {
    return !afresh
        && rooms.isEmpty()
        && deliveries.isEmpty()
        && !statusChanged
        && accountData.isEmpty()
        && synthetics.isEmpty();
  }
}
