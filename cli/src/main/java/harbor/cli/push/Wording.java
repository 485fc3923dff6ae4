package harbor.cli.push;

import harbor.cli.words.Phrases;
import harbor.matrix.account.Mentions;
import harbor.matrix.account.Multilingual;
import harbor.matrix.account.UrgentAnnouncement;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a push says, by the history as it is now. Only for the node's thread. */
final class Wording {
  private static final int LETTERS_MAX = 200;

  private final Replica replica;
  private final Names names;
  private final Set<EventId> raised = new HashSet<>();

  Wording(Replica replica, Names names) {
    this.replica = replica;
    this.names = names;
  }

  /** Its words may now be on lock screens, or wait for a phone at its push service. */
  void noteRaised(EventId announcement) {
    raised.add(announcement);
  }

  /** Null if it has been deleted or withdrawn, or is over, unless an alarm must be taken back. */
  @Nullable String payloadOf(News news, Phrases phrases) {
    Placed placed = replica.history().placed(news.event());
    Room room = replica.room(news.room());
    if (placed == null || room == null) return null;
    Entry entry = room.entry(placed);
    boolean stands = stands(news, entry, room);
    if (!stands && !(news.isUrgent() && raised.contains(news.event()))) return null;
    UserId sender = placed.roomEvent().sender();
    Person person = names.of(sender);
    String name = person == null ? sender.toString() : person.name();
    String place = Objects.toString(room.shownSetting(Body.Setting.NAME), "");
    return Json.object()
        .put("title", shortened(place.isEmpty() ? name : phrases.get("push.title", name, place)))
        .put("body", stands ? bodyOf(entry, room, phrases) : phrases.get("push.ended"))
        .put("route", "#/room/" + Ids.room(room.id()))
        .put("tag", news.tag())
        .put("id", Ids.event(news.event()))
        .put("edition", editionOf(news, room))
        .put("urgent", stands && news.isUrgent())
        .toString();
  }

  /** A restored server cannot know what it had pushed. By this the browser can tell a repeat. */
  private String editionOf(News news, Room room) {
    if (!news.isUrgent()) return "plain";
    UrgentAnnouncement urgent = UrgentAnnouncement.of(news.event(), room, replica);
    if (urgent == null) return "ended";
    Placed edit = urgent.message().edit();
    return urgent.pin().id() + (edit == null ? "" : " " + edit.id());
  }

  private boolean stands(News news, Entry entry, Room room) {
    if (news.isUrgent()) return UrgentAnnouncement.of(news.event(), room, replica) != null;
    if (entry.placed().roomEvent().body() instanceof Body.SetMembership invitation
        && room.membership(invitation.subject()) != Membership.INVITED) return false;
    return entry.verdict().isAccepted()
        && entry.redaction() == null
        && !UrgentAnnouncement.wasRaised(news.event(), room, replica);
  }

  private String bodyOf(Entry entry, Room room, Phrases phrases) {
    if (entry.placed().kind() == Kind.INVITE) return phrases.get("push.invitation");
    boolean isPublic = !room.isSealed() && room.joinRule() == JoinRule.PUBLIC;
    if (!isPublic) return phrases.get("push.private");
    String text = Mentions.textOf(entry);
    Locale reader = Locale.forLanguageTag(phrases.language());
    boolean isAnnouncement = RoomView.isAnnouncements(room, replica);
    return shortened(isAnnouncement ? Multilingual.versionFor(reader, text) : text);
  }

  private static String shortened(String text) {
    if (text.codePointCount(0, text.length()) <= LETTERS_MAX) return text;
    return text.substring(0, text.offsetByCodePoints(0, LETTERS_MAX)) + "…";
  }
}
