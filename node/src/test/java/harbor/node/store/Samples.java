package harbor.node.store;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Placed events for a store to hold. They are the same in every process. */
final class Samples {
  static final SigningKey ORGANISER = SigningKey.generate(new Random(1));
  static final Device ANA = device(1, 0);
  static final Device ANAS_TABLET = device(1, 1);
  static final Device BEN = device(2, 0);
  static final EventId HALL = new EventId(-7, 1, 1);

  /** It shares its hint, and more, with {@link #HALL}. */
  static final EventId TWIN_HALL = new EventId(-7, 1, 2);

  private Samples() {}

  static Device device(int user, int index) {
    PrintedBadge badge =
        PrintedBadge.issue(
            ORGANISER, new UserId(user), Role.ATTENDEE, "guest " + user, new Random(100 + user));
    return Device.enrol(badge, SigningKey.generate(new Random(1000L * user + index)));
  }

  static Placed message(int number) {
    return message(ANA, HALL, number, "Message " + number + " of a long day");
  }

  static Placed message(Device author, EventId room, long time, String text) {
    return event(author, room, time, null, new Body.Message(text));
  }

  static Placed event(Device author, EventId room, long time, @Nullable EventId target, Body body) {
    EventId previous = id("previous");
    EventId basis = author.enrolment().id();
    Citations citations =
        body.kind().isTalk() ? new Citations(null, basis, List.of()) : Citations.INHERITED;
    Draft draft = new Draft(room, 1, previous, time / 2, target, citations, List.of(), body);
    EventId power = time % 2 == 0 ? room : id("power");
    return new Placed(author.sign(draft), room, time, previous, target, power, id("membership"));
  }

  static Placed creation(Device author, long time) {
    Body body = new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    Event event =
        author.sign(
            new Draft(EventId.VENUE, 0, null, time, null, Citations.INHERITED, List.of(), body));
    return unlinked(event, event.id());
  }

  static Placed enrolment(Device device) {
    return unlinked(device.enrolment(), EventId.VENUE);
  }

  static Placed revocation(UserId user) {
    return unlinked(
        Revocation.ofBadge(ORGANISER, user, Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 9),
        EventId.VENUE);
  }

  private static Placed unlinked(Event event, EventId room) {
    return new Placed(event, room, event.clock(), null, null, room, null);
  }

  static EventId id(String name) {
    return EventId.hashOf(name.getBytes(StandardCharsets.UTF_8));
  }
}
