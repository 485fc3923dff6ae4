package harbor.cli.push;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.Mentions;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
import harbor.matrix.view.RoomView;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Picks whom to tell of each new message, and in which words. It runs on the node's thread. */
final class Notifier implements Listener {
  private static final int LETTERS_MAX = 200;

  /** An announcement goes to everyone, and must not hold up the node's thread. */
  private static final int USERS_PER_TURN = 200;

  private final Node node;
  private final Replica replica;
  private final Subscriptions subscriptions;
  private final PushQueue queue;
  private final Names names;

  Notifier(Node node, Replica replica, Subscriptions subscriptions, PushQueue queue) {
    this.node = node;
    this.replica = replica;
    this.subscriptions = subscriptions;
    this.queue = queue;
    this.names = new Names(replica);
  }

  @Override
  public void changed(Change change) {
    names.changed(change);
    if (change.withdraws()) queue.withdraw(change.placed().id());
  }

  @Override
  public void placed(Placed placed) {
    names.placed(placed);
    EventId id = subscriptions.isEmpty() ? null : messageConcernedBy(placed);
    long ageMillis = System.currentTimeMillis() - Math.max(placed.event().clock(), placed.time());
    if (id == null || ageMillis > PushQueue.LIFETIME.toMillis()) return;
    Room room = replica.room(placed.room());
    if (room == null || !room.entry(placed).verdict().isAccepted()) return;
    if (placed.kind() == Kind.REDACTION) {
      Placed target = replica.history().placed(id);
      if (target != null && room.entry(target).redaction() != null) queue.withdraw(id);
      return;
    }
    UrgentAnnouncement urgent = UrgentAnnouncement.of(id, room, replica);
    if (urgent != null) tell(subscriptions.users(), urgent.message(), room, true);
    else if (placed.kind() == Kind.MESSAGE)
      tell(addressees(placed, room), room.entry(placed), room, false);
    else if (placed.roomEvent().body() instanceof Body.Setting pin && pin.value().isEmpty())
      queue.withdraw(id);
  }

  /** An announcement is told of again when it is pinned as urgent, and for each new wording. */
  private static @Nullable EventId messageConcernedBy(Placed placed) {
    return switch (placed.kind()) {
      case MESSAGE -> placed.id();
      case EDIT, REDACTION -> placed.target();
      case SETTING -> UrgentAnnouncement.pinnedBy(((Body.Setting) placed.roomEvent().body()).key());
      default -> null;
    };
  }

  /** In a sealed room this server cannot see who is mentioned, so it tells every member. */
  private List<UserId> addressees(Placed message, Room room) {
    if (RoomView.isAnnouncements(room, replica)) return subscriptions.users();
    Set<UserId> users = new TreeSet<>();
    if (room.isSealed()) {
      for (Member member : room.members()) users.add(member.user());
    } else if (message.roomEvent().body() instanceof Body.Message body) {
      users.addAll(body.options().mentions());
      if (message.target() != null) users.add(message.target().author());
    }
    users.removeIf(user -> !subscriptions.has(user));
    return new ArrayList<>(users);
  }

  private void tell(List<UserId> users, Entry message, Room room, boolean isUrgent) {
    if (users.isEmpty() || message.redaction() != null) return;
    UserId sender = message.placed().roomEvent().sender();
    String topic = isUrgent ? Ids.event(message.placed().id()) : Ids.room(room.id());
    String payload = wordsFor(message, room).put("tag", topic).put("urgent", isUrgent).toString();
    inTurns(
        users,
        to -> {
          UserId user = to.device().user();
          boolean reads = replica.followers().membership(room, user) == Membership.JOINED;
          if (!user.equals(sender) && (isUrgent || (reads && to.wants(room.id(), sender))))
            queue.add(to, topic, message.placed().id(), payload);
        });
  }

  private void inTurns(List<UserId> users, Consumer<Subscription> action) {
    int count = Math.min(users.size(), USERS_PER_TURN);
    for (UserId user : users.subList(0, count)) subscriptions.of(user).forEach(action);
    if (count < users.size())
      node.tell(same -> inTurns(users.subList(count, users.size()), action));
  }

  private ObjectNode wordsFor(Entry message, Room room) {
    UserId sender = message.placed().roomEvent().sender();
    Person person = names.of(sender);
    String name = person == null ? sender.toString() : person.name();
    String place = Objects.toString(room.shownSetting(Body.Setting.NAME), "");
    boolean isPublic = !room.isSealed() && room.joinRule() == JoinRule.PUBLIC;
    return Json.object()
        .put("title", shortened(place.isEmpty() ? name : name + " in " + place))
        .put("body", isPublic ? shortened(Mentions.textOf(message)) : "A private message")
        .put("route", "#/room/" + Ids.room(room.id()));
  }

  private static String shortened(String text) {
    if (text.codePointCount(0, text.length()) <= LETTERS_MAX) return text;
    return text.substring(0, text.offsetByCodePoints(0, LETTERS_MAX)) + "…";
  }
}
