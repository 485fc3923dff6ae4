package harbor.android.notice;

import harbor.android.Preferences;
import harbor.android.notice.MessageNotices.Importance;
import harbor.matrix.account.IgnoreList;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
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
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Picks the messages that are worth a notification, by the same rules as the web app. */
public final class Mailbox implements harbor.node.Listener {
  private static final String NO_LETTER_BEFORE = "(?<![\\p{L}\\p{N}])";
  private static final String NO_LETTER_AFTER = "(?![\\p{L}\\p{N}])";

  private static final Pattern PIN = Pattern.compile("pin\\.([0-9a-f]{40})");

  private final Replica replica;
  private final Names names;
  private final UserId owner;
  private final Preferences preferences;
  private final MessageNotices notices;

  public Mailbox(Replica replica, Preferences preferences, MessageNotices notices) {
    this.replica = replica;
    this.names = new Names(replica);
    this.owner = replica.device().user();
    this.preferences = preferences;
    this.notices = notices;
  }

  @Override
  public void placed(Placed placed) {
    names.placed(placed);
  }

  @Override
  public void changed(Change change) {
    names.changed(change);
    Placed placed = change.placed();
    if (change.withdraws()) notices.retract(placed.id());
    if (!change.shows() || change.before() != null) return;
    if (placed.kind() == Kind.REDACTION && placed.target() != null)
      notices.retract(placed.target());
    if (replica.history().isRestored(placed)) return;
    // Another organiser's pin can arrive before the message that it names.
    if (placed.kind() == Kind.MESSAGE && !considerPin(placed.room(), "pin." + placed.id()))
      consider(placed);
    if (placed.kind() == Kind.SETTING)
      considerPin(placed.room(), ((Body.Setting) placed.roomEvent().body()).key());
  }

  /**
   * An urgent announcement is told whatever the owner's choice of notifications. Returns whether
   * one was.
   */
  private boolean considerPin(EventId roomId, String key) {
    Matcher pin = PIN.matcher(key);
    Room room = replica.room(roomId);
    if (!pin.matches() || room == null || !RoomView.isAnnouncements(room, replica)) return false;
    Placed message = replica.history().placed(EventId.parse(pin.group(1)));
    if (message == null || message.kind() != Kind.MESSAGE || !message.room().equals(room.id())) {
      return false;
    }
    notices.retract(message.id());
    Entry entry = room.entry(message);
    boolean shown = entry.verdict().isAccepted() && entry.redaction() == null;
    if (shown
        && "urgent".equals(room.setting(key))
        && !message.roomEvent().sender().equals(owner)) {
      tell(message, room, Importance.URGENT);
      return true;
    }
    return false;
  }

  private void consider(Placed placed) {
    UserId sender = placed.roomEvent().sender();
    String interest = preferences.interest();
    Room room = replica.room(placed.room());
    if (room == null || sender.equals(owner) || interest.equals("nothing") || !isNews(placed, room))
      return;
    if (IgnoreList.of(replica, owner).contains(Ids.user(sender))) return;
    String text = ((Body.Message) placed.roomEvent().body()).text();
    if (isAnswer(placed) || mentionsOwner(text) || RoomView.isAnnouncements(room, replica)) {
      tell(placed, room, Importance.MENTION);
    } else if (interest.equals("everything")) {
      tell(placed, room, Importance.USUAL);
    }
  }

  private void tell(Placed message, Room room, Importance importance) {
    notices.tell(
        new MessageNotices.Message(
            message.id(),
            Ids.room(room.id()),
            Objects.toString(room.setting(Body.Setting.NAME), ""),
            nameOf(message.roomEvent().sender()),
            ((Body.Message) message.roomEvent().body()).text(),
            importance));
  }

  /** What was said before the owner joined is history, whenever it arrives. */
  private boolean isNews(Placed placed, Room room) {
    Member member = room.member(owner);
    return member != null
        && member.membership() == Membership.JOINED
        && placed.key().compareTo(member.since().key()) > 0;
  }

  private boolean isAnswer(Placed placed) {
    Placed target = placed.target() == null ? null : replica.history().placed(placed.target());
    // A void target may be any event, even an enrolment.
    return target != null && target.id().author().equals(owner);
  }

  private boolean mentionsOwner(String text) {
    if (!text.contains("@")) return false;
    String forms = Pattern.quote(Ids.user(owner)) + "|" + Pattern.quote("@" + nameOf(owner));
    int anyCase = Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE;
    return Pattern.compile(NO_LETTER_BEFORE + "(" + forms + ")" + NO_LETTER_AFTER, anyCase)
        .matcher(text)
        .find();
  }

  private String nameOf(UserId user) {
    Person person = names.of(user);
    return person == null ? Ids.user(user) : person.name();
  }
}
