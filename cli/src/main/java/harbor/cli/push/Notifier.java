package harbor.cli.push;

import static java.util.Objects.requireNonNull;

import harbor.cli.words.Phrases;
import harbor.matrix.account.Mentions;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Names;
import harbor.matrix.view.RoomView;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Picks whom to tell of each new message and invitation. It runs on the node's thread. */
final class Notifier implements Listener {
  /** An announcement goes to everyone, and must not hold up the node's thread. */
  private static final int USERS_PER_TURN = 200;

  /** Each is read for everyone whom the message mentions, so later ones tell nobody. */
  private static final int EDITS_MAX = 16;

  private static final Executor SOON =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

  private static final Set<Kind> NEWS =
      Set.of(Kind.MESSAGE, Kind.INVITE, Kind.EDIT, Kind.REDACTION, Kind.SETTING);

  /** An urgent announcement is told of once for each pinning and each wording. */
  private record Edition(EventId pin, String text) {}

  private final Node node;
  private final Replica replica;
  private final Subscriptions subscriptions;
  private final PushQueue queue;
  private final Names names;
  private final Wording wording;
  private final LateNews late = new LateNews();
  private final Map<EventId, Edition> editions = new HashMap<>();

  Notifier(Node node, Replica replica, Subscriptions subscriptions, PushQueue queue) {
    this.node = node;
    this.replica = replica;
    this.subscriptions = subscriptions;
    this.queue = queue;
    this.names = new Names(replica);
    this.wording = new Wording(replica, names);
    replica.followers().followedByAll().forEach(this::recallAlarms);
  }

  /** Those that run at a start may or may not have been pushed. A browser drops a repeat. */
  private void recallAlarms(EventId announcements) {
    Room room = replica.room(announcements);
    if (room == null) return;
    for (UrgentAnnouncement each : UrgentAnnouncement.allIn(room, replica)) {
      editions.put(each.id(), new Edition(each.pin().id(), each.text()));
      wording.noteRaised(each.id());
      long ageMillis = ageOf(requireNonNull(replica.history().placed(each.edition())));
      if (ageMillis <= PushQueue.LIFETIME.toMillis())
        admit(new News(each.id(), announcements, true), Math.max(ageMillis, LateNews.LATE_MILLIS));
    }
  }

  private static long ageOf(Placed placed) {
    return System.currentTimeMillis() - Math.max(placed.event().clock(), placed.time());
  }

  @Override
  public void changed(Change change) {
    names.changed(change);
    if (change.withdraws()) consider(change.placed());
  }

  @Override
  public void placed(Placed placed) {
    names.placed(placed);
    consider(placed);
  }

  private void consider(Placed placed) {
    if (subscriptions.isEmpty() || !NEWS.contains(placed.kind())) return;
    long ageMillis = ageOf(placed);
    boolean isRecent = ageMillis <= PushQueue.LIFETIME.toMillis();
    Room room = isRecent || !editions.isEmpty() ? replica.room(placed.room()) : null;
    if (room == null) return;
    if (isRecent) announce(placed, room, ageMillis);
    takeBackEnded(room);
  }

  private void announce(Placed placed, Room room, long ageMillis) {
    UrgentAnnouncement urgent = UrgentAnnouncement.renewedBy(placed, room, replica);
    if (urgent != null) {
      Edition edition = new Edition(urgent.pin().id(), urgent.text());
      if (!edition.equals(editions.put(urgent.id(), edition)))
        admit(new News(urgent.id(), room.id(), true), ageMillis);
    } else if ((placed.kind() == Kind.MESSAGE || placed.kind() == Kind.INVITE)
        && room.entry(placed).verdict().isAccepted()) {
      admit(new News(placed.id(), room.id(), false), ageMillis);
    } else if (placed.kind() == Kind.EDIT && placed.target() != null && !tellsAll(room)) {
      admit(new News(placed.target(), room.id(), false, placed.id()), ageMillis);
    }
  }

  private void takeBackEnded(Room room) {
    if (editions.isEmpty() || !RoomView.isAnnouncements(room, replica)) return;
    for (EventId each : List.copyOf(editions.keySet())) {
      Placed message = replica.history().placed(each);
      if (message == null || !message.room().equals(room.id())) continue;
      if (UrgentAnnouncement.of(each, room, replica) != null) continue;
      editions.remove(each);
      tell(new News(each, room.id(), true));
    }
  }

  /** A date that lies ahead says nothing of an event's age, so that counts as late too. */
  private void admit(News news, long ageMillis) {
    if (Math.abs(ageMillis) < LateNews.LATE_MILLIS) {
      tell(news);
      return;
    }
    if (late.isEmpty()) reviewSoon();
    late.hold(news, Math.max(LateNews.LATE_MILLIS, ageMillis), Clock.SYSTEM.steadyMillis());
  }

  private void reviewSoon() {
    SOON.execute(() -> node.tell(same -> review()));
  }

  private void review() {
    late.takeDue(Clock.SYSTEM.steadyMillis(), replica.status().catchingUp()).forEach(this::tell);
    if (!late.isEmpty()) reviewSoon();
  }

  private void tell(News news) {
    Placed placed = replica.history().placed(news.event());
    Room room = replica.room(news.room());
    if (placed == null || room == null) return;
    List<UserId> users = candidates(room.entry(placed), room);
    if (users.isEmpty() || wording.payloadOf(news, new Phrases("en")) == null) return;
    if (news.isUrgent()) wording.noteRaised(news.event());
    tellInTurns(news, users);
  }

  private List<UserId> candidates(Entry entry, Room room) {
    Placed placed = entry.placed();
    Set<UserId> users = new TreeSet<>();
    if (placed.roomEvent().body() instanceof Body.SetMembership invitation) {
      users.add(invitation.subject());
    } else if (RoomView.isAnnouncements(room, replica)) {
      return subscriptions.users();
    } else {
      if (room.isSealed() || Mentions.mayBeInText(entry))
        for (Member member : room.members()) users.add(member.user());
      if (placed.roomEvent().body() instanceof Body.Message body)
        users.addAll(body.options().mentions());
      if (placed.target() != null) users.add(placed.target().author());
    }
    users.removeIf(user -> !subscriptions.has(user));
    return new ArrayList<>(users);
  }

  private void tellInTurns(News news, List<UserId> users) {
    Placed placed = replica.history().placed(news.event());
    Room room = replica.room(news.room());
    if (placed == null || room == null) return;
    Entry entry = room.entry(placed);
    int count = Math.min(users.size(), USERS_PER_TURN);
    for (UserId user : users.subList(0, count))
      replica.readers().run(() -> tell(user, news, entry, room));
    if (count < users.size())
      node.tell(same -> tellInTurns(news, users.subList(count, users.size())));
  }

  private void tell(UserId user, News news, Entry entry, Room room) {
    UserId sender = entry.placed().roomEvent().sender();
    if (user.equals(sender) || !(news.isUrgent() || isFor(user, entry, room))) return;
    if (news.edit() != null && !isFirstMentionedBy(news.edit(), user, entry, room)) return;
    for (Subscription to : subscriptions.of(user))
      if (wants(to, news, sender)) queue.add(to, news, () -> node.ask(same -> payloadOf(news, to)));
  }

  private boolean wants(Subscription to, News news, UserId sender) {
    return news.isUrgent()
        || to.wants(news.room(), sender, AccountData.choicesOf(replica, to.device().user()));
  }

  /** For each attempt, which may be hours after she has blocked, muted, left or signed out. */
  private Optional<String> payloadOf(News news, Subscription queued) {
    Placed placed = replica.history().placed(news.event());
    Room room = replica.room(news.room());
    UserId user = queued.device().user();
    if (placed == null || room == null) return Optional.empty();
    if (!news.isUrgent() && !isFor(user, room.entry(placed), room)) return Optional.empty();
    return subscriptions.of(user).stream()
        .filter(to -> to.endpoint().equals(queued.endpoint()))
        .filter(to -> wants(to, news, placed.roomEvent().sender()))
        .findFirst()
        .map(to -> wording.payloadOf(news, to.phrases()));
  }

  /**
   * In a sealed room this server cannot see who is mentioned, so it tells everyone who may read.
   */
  private boolean isFor(UserId user, Entry entry, Room room) {
    Membership membership = replica.followers().membership(room, user);
    if (membership == Membership.INVITED)
      return room.isSealed() || entry.placed().kind() == Kind.INVITE;
    return membership == Membership.JOINED
        && (tellsAll(room) || Mentions.areFor(user, entry, room, names));
  }

  private boolean tellsAll(Room room) {
    return room.isSealed() || RoomView.isAnnouncements(room, replica);
  }

  /** So that nobody is told of one message twice, however often it is edited. */
  private boolean isFirstMentionedBy(EventId edit, UserId user, Entry message, Room room) {
    Placed wording = null;
    for (EventId next : room.editsOf(message.placed().id()).stream().limit(EDITS_MAX).toList()) {
      if (mentions(user, message, wording, room)) return false;
      wording = replica.history().placed(next);
      if (next.equals(edit)) return mentions(user, message, wording, room);
    }
    return false;
  }

  private boolean mentions(UserId user, Entry message, @Nullable Placed edit, Room room) {
    Entry version = new Entry(message.placed(), message.verdict(), edit, null);
    return Mentions.areFor(user, version, room, names);
  }
}
