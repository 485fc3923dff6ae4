package harbor.lab.sim;

import harbor.lab.drive.RoomSight;
import harbor.lab.drive.Screen;
import harbor.node.Listener;
import harbor.node.Replica;
import harbor.node.partial.Gap;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The chat app on a simulated node. It knows only what a replica tells any client, and shows the
 * rooms that its user is in.
 */
final class Client implements Listener {
  private static final int PAGE_EVENTS = 1_000;

  private final Replica replica;
  private final Screen screen;
  private final Outbox outbox;
  private final Audit audit;
  private final Set<EventId> watched;
  private final Set<EventId> joined = new LinkedHashSet<>();
  private boolean stale = true;

  /** The set of rooms outlives this client, as a user's memory of them does. */
  Client(Replica replica, Screen screen, Outbox outbox, Audit audit, Set<EventId> watched) {
    this.audit = audit;
    this.replica = replica;
    this.screen = screen;
    this.outbox = outbox;
    this.watched = watched;
  }

  void watch(EventId room) {
    stale |= watched.add(room);
  }

  @Override
  public void changed(Change change) {
    Placed placed = change.placed();
    if (placed.kind() != Kind.MESSAGE) stale = true;
    else if (joined.contains(placed.room())) display(placed, change.now().shows(placed.kind()));
  }

  @Override
  public void reset(EventId room) {
    joined.remove(room);
    stale = true;
  }

  @Override
  public void followed(UserId user) {
    stale = true;
  }

  @Override
  public void gapChanged(EventId room) {
    if (joined.contains(room)) displayGap(Objects.requireNonNull(replica.room(room)));
  }

  private void displayGap(Room room) {
    Gap gap = replica.backfill().gap(room.id());
    Placed first = gap == null ? null : gap.firstMessageAfter(room);
    if (gap != null && first == null) return;
    String text = first == null ? null : textOf(first);
    EventId id = room.id();
    outbox.execute(() -> screen.showsWholeFrom(id, text));
  }

  @Override
  public void delivered(EventId id, Delivery delivery) {
    Placed placed = Objects.requireNonNull(replica.history().placed(id));
    if (placed.kind() == Kind.MESSAGE) display(placed, delivery);
  }

  /** Notices the rooms that the user is now in, or out of. Call it after each advance. */
  void refresh() {
    if (!stale) return;
    stale = false;
    for (EventId id : watched) {
      Room room = replica.room(id);
      // No listener hears of a room until it is open, so a missing one is asked for again.
      if (room == null) stale = true;
      else if (replica.followers().membership(room, replica.device().user()) != Membership.JOINED)
        joined.remove(id);
      else if (joined.add(id)) display(room);
    }
  }

  List<RoomSight> look() {
    return joined.stream().map(id -> sightOf(Objects.requireNonNull(replica.room(id)))).toList();
  }

  private void display(Room room) {
    messagesOf(room).forEach(this::display);
    displayGap(room);
  }

  private void display(Entry entry) {
    display(entry.placed(), entry.isShown());
    OwnEvent own = replica.own(entry.placed().id());
    if (own != null) display(entry.placed(), own.delivery());
  }

  private void display(Placed message, boolean isShown) {
    outbox.execute(() -> audit.tellsOf(message.id()));
    String text = textOf(message);
    if (isShown) outbox.execute(() -> screen.shows(text, message.id()));
    else outbox.execute(() -> screen.withdraws(text));
  }

  private void display(Placed message, Delivery delivery) {
    if (delivery == Delivery.ONLY_ON_THIS_DEVICE) return;
    outbox.execute(() -> audit.showsLeft(message.id()));
    String text = textOf(message);
    outbox.execute(() -> screen.showsLeft(text));
  }

  private RoomSight sightOf(Room room) {
    return new RoomSight(
        room.id(),
        messagesOf(room).stream()
            .filter(Entry::isShown)
            .map(entry -> textOf(entry.placed()))
            .toList(),
        room.joinedCount(),
        room.members().stream()
            .filter(member -> member.membership() == Membership.BANNED)
            .map(Member::user)
            .toList(),
        room.setting(Body.Setting.TOPIC),
        room.stateDigest().toString());
  }

  private static List<Entry> messagesOf(Room room) {
    List<Entry> messages = new ArrayList<>();
    List<Entry> page = room.pageAfter(null, PAGE_EVENTS);
    while (!page.isEmpty()) {
      for (Entry entry : page) if (entry.placed().kind() == Kind.MESSAGE) messages.add(entry);
      page = room.pageAfter(page.get(page.size() - 1).placed().key(), PAGE_EVENTS);
    }
    return messages;
  }

  private String textOf(Placed message) {
    Room sealed = replica.history().sealedRoom(message.room());
    Placed opened =
        sealed == null
            ? message
            : Sealing.of(replica.history()).opener.open(replica.device(), sealed, message);
    return ((Body.Message) opened.roomEvent().body()).text();
  }
}
