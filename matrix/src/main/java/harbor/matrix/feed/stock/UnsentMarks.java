package harbor.matrix.feed.stock;

import harbor.matrix.feed.LateLines;
import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.view.ClientEvent;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Shows a stock client which of its user's messages are only on this device, by a reaction. */
final class UnsentMarks {
  private final StockSync sync;
  private final Set<String> marked;
  private final List<EventId> owedMarks = new ArrayList<>();
  private final Set<EventId> unmarkedIn = new HashSet<>();
  private @Nullable Set<EventId> roomsWithUnsent;

  UnsentMarks(StockSync sync) {
    this.sync = sync;
    this.marked = new TreeSet<>(sync.token.marked());
  }

  /** For the next sync. Hydrogen does not show a reaction that comes together with its message. */
  List<EventId> owed() {
    return owedMarks;
  }

  boolean isMarked(EventId room) {
    return SyncToken.names(marked, room);
  }

  boolean mayHoldAMark(Room room) {
    boolean isUnfinished =
        sync.token.behind().of(room.id()) != null || sync.token.searching().of(room.id()) != null;
    return hasUnsent(room) || (isUnfinished && isMarked(room.id()) && hasOldEvents(room));
  }

  void unmarkDelivered(Set<EventId> delivered) {
    for (EventId id : delivered) {
      Placed placed = sync.placed(id);
      if (placed.kind() == Kind.MESSAGE && sync.isJoined(sync.room(placed.room())))
        sync.synthetics.add(new SyntheticEvent.Sent(placed));
    }
    unmarkInFormerRooms(delivered);
  }

  void searchHasEnded(Room room) {
    if (marked.contains(SyncToken.nameOf(room.id())) && hasOldEvents(room))
      unmarkedIn.add(room.id());
  }

  /** The token comes from the client, so it may name anything. */
  void addOwedMarks() {
    for (EventId id : sync.token.owedMarks()) {
      Placed message = sync.history.placed(id);
      if (message == null || !isOwnMessage(message) || !isUnsent(message)) continue;
      if (sync.isJoined(sync.room(message.room())))
        sync.synthetics.add(new SyntheticEvent.Unsent(message));
    }
  }

  /**
   * @param afterGap the client may have missed the mark of any recent message, or its removal
   */
  void markOwnMessages(RoomBatch news, boolean afterGap) {
    Set<EventId> appended = new HashSet<>();
    for (ClientEvent line : news.limited() ? List.<ClientEvent>of() : news.timeline()) {
      if (!isOwnMessage(line.placed())) continue;
      // A message that was marked on a lost disk has come back from another node.
      if (!afterGap && sync.cursor.followedOtherDisk() && line.own() == null)
        sync.synthetics.add(new SyntheticEvent.Sent(line.placed()));
      if (!isUnsent(line.placed())) continue;
      appended.add(line.id());
      if (owedMarks.size() < SyncToken.OWED_MARKS_MAX) owedMarks.add(line.id());
      else sync.synthetics.add(new SyntheticEvent.Unsent(line.placed()));
    }
    if (!afterGap) return;
    // Even if no removal is given: the marked message may have been lost with a disk.
    unmarkedIn.add(news.id());
    Room room = sync.room(news.id());
    // Where the token knows of no mark, only the room's end is worth a removal for each message.
    boolean mayHoldOldMark = mayHoldOldMark(room.id());
    if ((mayHoldOldMark || hasUnsent(room)) && hasOldEvents(room))
      sync.toSearch.put(room.id(), ArrivalOrder.START);
    List<Entry> end = sync.view(room).page(true, null, LateLines.RECENT);
    OrderKey endBegins = end.get(end.size() - 1).placed().key();
    for (Placed message : recentOwnMessages(room)) {
      if (appended.contains(message.id())) continue;
      if (isUnsent(message)) sync.synthetics.add(new SyntheticEvent.Unsent(message));
      else if (sync.query.since() != null
          && (mayHoldOldMark || message.key().compareTo(endBegins) >= 0))
        sync.synthetics.add(new SyntheticEvent.Sent(message));
    }
  }

  /** For the part of a search's page that {@link #markOwnMessages} does not look at. */
  void markOldMessages(Room room, List<Placed> own) {
    if (own.isEmpty() || !hasOldEvents(room)) return;
    Set<EventId> recent = new HashSet<>();
    for (Placed message : recentOwnMessages(room)) recent.add(message.id());
    for (Placed message : own) {
      if (recent.contains(message.id())) continue;
      if (isUnsent(message)) sync.synthetics.add(new SyntheticEvent.Unsent(message));
      else if (mayHoldOldMark(room.id())) sync.synthetics.add(new SyntheticEvent.Sent(message));
    }
  }

  private boolean mayHoldOldMark(EventId room) {
    return isMarked(room) || sync.cursor.followedOtherDisk();
  }

  /** A client can still show a room that its user is out of, with the marks that it has there. */
  private void unmarkInFormerRooms(Set<EventId> delivered) {
    if (marked.isEmpty()) return;
    Set<EventId> listed = new LinkedHashSet<>();
    for (RoomBatch news : sync.given) listed.add(news.id());
    Map<EventId, Set<Placed>> messages = byRoom(delivered);
    for (EventId id : listed) messages.putIfAbsent(id, new LinkedHashSet<>());
    messages.forEach(
        (id, sent) -> {
          Membership membership = sync.membershipIn(sync.room(id));
          boolean isOut = membership != Membership.JOINED && membership != Membership.INVITED;
          if (!isOut || !isMarked(id) || !sync.query.filter().rooms().passesRoom(id)) return;
          if (listed.contains(id)) sent.addAll(recentOwnMessages(sync.room(id)));
          else if (sync.staysBehind(id)) return;
          else sync.given.add(RoomBatch.empty(id, membership));
          for (Placed message : sent)
            if (!isUnsent(message)) sync.synthetics.add(new SyntheticEvent.Sent(message));
        });
  }

  private Map<EventId, Set<Placed>> byRoom(Set<EventId> ids) {
    Map<EventId, Set<Placed>> messages = new TreeMap<>();
    for (EventId id : ids) {
      Placed placed = sync.placed(id);
      if (isOwnMessage(placed))
        messages.computeIfAbsent(placed.room(), room -> new LinkedHashSet<>()).add(placed);
    }
    return messages;
  }

  /** The rooms in which the client holds a mark once it has this sync. */
  Set<String> markedAfterwards() {
    // The rooms are found again, unless the client may hold marks that this disk knows nothing of.
    if (!sync.cursor.followedOtherDisk() && marked.remove(SyncToken.ANY_ROOM)) {
      for (Room room : sync.joinedRooms(id -> true)) {
        String name = SyncToken.nameOf(room.id());
        if (sync.staysBehind(room.id()) || keepsMark(room)) marked.add(name);
      }
    }
    for (SyntheticEvent synthetic : sync.synthetics)
      if (synthetic instanceof SyntheticEvent.Sent) unmarkedIn.add(synthetic.about().room());
    for (EventId id : unmarkedIn)
      if (isMarked(id) && !keepsMark(sync.room(id))) marked.remove(SyncToken.nameOf(id));
    for (SyntheticEvent synthetic : sync.synthetics)
      if (synthetic instanceof SyntheticEvent.Unsent)
        marked.add(SyncToken.nameOf(synthetic.about().room()));
    return marked;
  }

  /** A room stays marked until the search has come to the last of its old messages. */
  private boolean keepsMark(Room room) {
    return hasUnsent(room)
        || (sync.searching.containsKey(SyncToken.nameOf(room.id())) && hasOldEvents(room));
  }

  private boolean hasUnsent(Room room) {
    if (recentOwnMessages(room).stream().anyMatch(this::isUnsent)) return true;
    if (!hasOldEvents(room)) return false;
    if (roomsWithUnsent == null) {
      roomsWithUnsent = new HashSet<>();
      for (Placed each : sync.replica.listMessagesOnlyHere()) {
        if (isOwnMessage(each) && mayBeShown(each)) roomsWithUnsent.add(each.room());
      }
    }
    return roomsWithUnsent.contains(room.id());
  }

  /** Whether the user has more events there than the recent ones. */
  private boolean hasOldEvents(Room room) {
    return sync.history.lastOfSender(room.id(), sync.query.user(), LateLines.RECENT + 1).size()
        > LateLines.RECENT;
  }

  private List<Placed> recentOwnMessages(Room room) {
    List<Placed> own = new ArrayList<>();
    for (Placed each : sync.history.lastOfSender(room.id(), sync.query.user(), LateLines.RECENT)) {
      if (isOwnMessage(each) && mayBeShown(each)) own.add(each);
    }
    return own;
  }

  /** A client is told of withdrawals only in the rooms that its user is in. */
  private boolean mayBeShown(Placed message) {
    return sync.history.verdict(message).shows(message.kind())
        || !sync.isJoined(sync.room(message.room()));
  }

  boolean isOwnMessage(Placed placed) {
    return placed.kind() == Kind.MESSAGE && placed.roomEvent().sender().equals(sync.query.user());
  }

  private boolean isUnsent(Placed message) {
    OwnEvent own = sync.replica.own(message.id());
    return own != null && own.delivery() == Delivery.ONLY_ON_THIS_DEVICE;
  }
}
