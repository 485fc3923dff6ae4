package harbor.matrix;

import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.Issuance;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;

/** Someone on another device. Events pass to and from it only when a test carries them. */
final class Attendee {
  private final Device device;
  private final History history;
  private final List<Event> held = new ArrayList<>();
  private long clockMillis = System.currentTimeMillis();

  Attendee(int number, String name) {
    this(number, Role.ATTENDEE, name);
  }

  Attendee(int number, Role role, String name) {
    this(Badges.device(number, role, name));
  }

  Attendee(Device device) {
    this.device = device;
    history =
        new History(
            device.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    take(device.enrolment());
  }

  UserId user() {
    return device.user();
  }

  String id() {
    return Ids.user(user());
  }

  void setClock(long millis) {
    clockMillis = millis;
  }

  String creates(JoinRule rule) {
    return Ids.room(sign(EventId.VENUE, new Action.Create(rule, PowerLevels.USUAL)));
  }

  String does(String room, Action action) {
    return Ids.event(sign(Ids.parseRoom(room), action));
  }

  boolean may(String room, Action action) {
    try {
      history.compose(device, Ids.parseRoom(room), action, clockMillis);
      return true;
    } catch (Refused e) {
      return false;
    }
  }

  String says(String room, String text) {
    return does(room, new Action.Post(text, null));
  }

  /** Signs this in place of its next message, whether or not the rules allow it. */
  void forges(String room, Body body) {
    EventId id = Ids.parseRoom(room);
    try {
      RoomEvent honest = history.compose(device, id, new Action.Post("", null), clockMillis++);
      Draft draft =
          new Draft(
              id,
              honest.sequence(),
              honest.previous(),
              honest.clock(),
              null,
              honest.citations(),
              List.of(),
              body);
      take(device.sign(draft.advancedBy(honest.advance())));
    } catch (Refused e) {
      throw new AssertionError(e);
    }
  }

  void bansFromTheVenue(UserId user) {
    sign(EventId.VENUE, new Action.Ban(user));
  }

  void erases(UserId user) {
    sign(EventId.VENUE, new Action.Retire(user, Revocation.Reason.ERASED));
  }

  /** As the venue's folder does. This must be the venue's own badge. */
  void announces(UserId badge, UserId replaces) {
    Issuance.Claims claims = new Issuance.Claims(badge, replaces, 0);
    Issuance issuance = Issuance.sign(device.venue(), Badges.ORGANISER, null, claims);
    sign(EventId.VENUE, new Action.AnnounceBadge(issuance));
  }

  void renames(String name) {
    sign(EventId.VENUE, new Action.Rename(name));
  }

  private EventId sign(EventId room, Action action) {
    try {
      RoomEvent event = history.compose(device, room, action, clockMillis++);
      take(event);
      return event.id();
    } catch (Refused e) {
      throw new AssertionError(e);
    }
  }

  /** The organiser revokes the badge, and keeps all that it has done. */
  void isRevoked() {
    take(Badges.revocation(user(), history.cutOf(user())));
  }

  void hears(Attendee other) {
    other.held.forEach(this::take);
  }

  void hears(Phone phone, String room) {
    phone.eventsIn(room).forEach(this::take);
  }

  void tells(Phone phone) {
    phone.receive(held);
  }

  /** All that it holds but these events. */
  void tellsAllBut(Phone phone, List<String> ids) {
    phone.receive(held.stream().filter(each -> !ids.contains(Ids.event(each.id()))).toList());
  }

  /** The first of the events that it holds, as when a catch-up is cut short. */
  void tellsSome(Phone phone, double share) {
    phone.receive(held.subList(0, (int) (share * held.size())));
  }

  private void take(Event event) {
    if (history.add(event) == Admission.STORED) held.add(event);
  }
}
