package harbor.android.notice;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.android.Preferences;
import harbor.android.notice.MessageNotices.Importance;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.account.Mentions;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.own.Choices;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Picks the messages that are worth a notification, by the same rules as the web app. Each is read
 * from the history again at a start, and whenever it may have changed.
 */
public final class Mailbox implements harbor.node.Listener {
  private final Replica replica;
  private final Names names;
  private final UserId owner;
  private final Preferences preferences;
  private final MessageNotices notices;
  private final Map<EventId, Placed> untold = new LinkedHashMap<>();
  private final Set<EventId> told = new HashSet<>();
  private boolean mayBeStale;

  public Mailbox(Replica replica, Preferences preferences, MessageNotices notices) {
    this.replica = replica;
    this.names = new Names(replica);
    this.owner = replica.device().user();
    this.preferences = preferences;
    this.notices = notices;
    notices.revise(this::asItIsNow);
  }

  @Override
  public void placed(Placed placed) {
    names.placed(placed);
    untold.put(placed.id(), placed);
  }

  @Override
  public void changed(Change change) {
    names.changed(change);
    told.add(change.placed().id());
    heed(change);
  }

  private void heed(Change change) {
    Placed placed = change.placed();
    boolean isNew = change.shows() && change.before() == null;
    mayBeStale |= !isNew || placed.kind() != Kind.MESSAGE;
    Room room = isNew || change.withdraws() ? replica.room(placed.room()) : null;
    if (room == null) return;
    if (replica.history().isRestored(placed)) return;
    UrgentAnnouncement urgent = UrgentAnnouncement.renewedBy(placed, room, replica);
    if (urgent != null) tellUrgently(urgent, room);
    else if (isNew && (placed.kind() == Kind.MESSAGE || placed.kind() == Kind.INVITE))
      consider(placed, room);
  }

  @Override
  public void reset(EventId room) {
    mayBeStale = true;
  }

  @Override
  public void settled() {
    heedUntold();
    if (mayBeStale) notices.revise(this::asItIsNow);
    mayBeStale = false;
  }

  /** No change is told of a room that nobody has opened yet, or that is reset. */
  private void heedUntold() {
    untold.keySet().removeAll(told);
    List<Placed> events = new ArrayList<>(untold.values());
    untold.clear();
    told.clear();
    if (events.isEmpty()) return;
    List<EventId> own = replica.followers().roomsOf(owner);
    for (Placed each : events) {
      if (own.contains(each.room())) heed(new Change(each, null, replica.history().verdict(each)));
    }
  }

  /** Null if it is deleted, withdrawn or over. */
  private MessageNotices.@Nullable Message asItIsNow(MessageNotices.Message before) {
    Placed placed = replica.history().placed(before.id());
    Room room = placed == null ? null : replica.room(placed.room());
    if (placed == null || room == null) return null;
    Entry entry = opened(placed, room);
    boolean isOver =
        before.importance() == Importance.URGENT
            && UrgentAnnouncement.of(before.id(), room, replica) == null;
    return isOver || !entry.verdict().isAccepted() || entry.redaction() != null
        ? null
        : noticeOf(entry, room, before.importance());
  }

  private Entry opened(Placed placed, Room room) {
    return Sealing.of(replica.history()).opener.open(replica.device(), room, room.entry(placed));
  }

  /** Whatever the owner's choice of notifications, and anew for each wording. */
  private void tellUrgently(UrgentAnnouncement urgent, Room room) {
    Placed message = urgent.message().placed();
    notices.retract(message.id());
    if (message.roomEvent().sender().equals(owner)) return;
    tell(urgent.message(), room, Importance.URGENT);
    if (notices.showsUrgent())
      replica.showings().noteShown(urgent.edition(), replica.device().id(), refusal -> {});
  }

  private void consider(Placed placed, Room room) {
    UserId sender = placed.roomEvent().sender();
    String interest = preferences.interest();
    if (sender.equals(owner) || interest.equals("nothing") || !isNews(placed, room)) return;
    if (UrgentAnnouncement.wasRaised(placed.id(), room, replica)) return;
    if (IgnoreList.of(replica, owner).contains(Ids.user(sender)) || isMuted(room)) return;
    Entry message = opened(placed, room);
    boolean isDirect = room.isSealed() && room.setting(RoomView.DIRECT) != null;
    if (isDirect
        || room.membership(owner) == Membership.INVITED
        || Mentions.areFor(owner, message, room, names)
        || RoomView.isAnnouncements(room, replica)) {
      tell(message, room, Importance.MENTION);
    } else if (interest.equals("everything")) {
      tell(message, room, Importance.USUAL);
    }
  }

  private void tell(Entry message, Room room, Importance importance) {
    notices.tell(noticeOf(message, room, importance));
  }

  private MessageNotices.Message noticeOf(Entry message, Room room, Importance importance) {
    return new MessageNotices.Message(
        message.placed().id(),
        Ids.room(room.id()),
        Objects.toString(room.shownSetting(Body.Setting.NAME), ""),
        Mentions.nameOf(message.placed().roomEvent().sender(), names),
        message.placed().kind() == Kind.INVITE
            ? notices.wordsOfAnInvitation()
            : Mentions.textOf(message),
        importance);
  }

  private boolean isMuted(Room room) {
    JsonNode choices = AccountData.choicesOf(replica, owner);
    return Choices.chosen(choices, Choices.MUTE).contains(Ids.room(room.id()));
  }

  /** What was said before the owner joined, or first followed, is history, whenever it arrives. */
  private boolean isNews(Placed placed, Room room) {
    if (placed.kind() == Kind.INVITE && !owner.equals(placed.subject())) return false;
    if (replica.followers().onlyFollows(room, owner))
      return placed.event().clock() >= preferences.ownedSinceMillis();
    Member member = room.member(owner);
    if (member == null) return false;
    boolean isInvited = member.membership() == Membership.INVITED;
    if (placed.kind() == Kind.INVITE) return isInvited && member.since().id().equals(placed.id());
    return (member.membership() == Membership.JOINED || (isInvited && room.isSealed()))
        && placed.key().compareTo(member.since().key()) > 0;
  }
}
