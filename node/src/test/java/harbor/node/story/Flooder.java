package harbor.node.story;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One badge that signs whatever it likes, and stands so near its victim that no link slows it. */
final class Flooder {
  private final Conference conference;
  private final PrintedBadge badge;
  private final Peer victim;
  private final Device device;
  private final RawEvents raw;
  private final RoomEvent join;
  private RoomEvent last;

  /** A new device of the badge, which joins the room. */
  Flooder(Conference conference, PrintedBadge badge, Peer victim) {
    this.conference = conference;
    this.badge = badge;
    this.victim = victim;
    raw = new RawEvents(conference.creation.id());
    device = newDevice();
    join = sign(null, new Body.Join(null));
    last = join;
    push(device.enrolment());
    push(last);
  }

  Flooder(Conference conference, Peer victim) {
    this(conference, conference.print("flooder", Role.ATTENDEE), victim);
  }

  /** Returns at once; the events go out as time passes. */
  void flood(int perSecond, int count, Supplier<Event> events) {
    for (long i = 0; i < count; i++) {
      conference.after(i * 1_000 / perSecond, () -> push(events.get()));
    }
  }

  RoomEvent push(RoomEvent event) {
    push((Event) event);
    return event;
  }

  RoomEvent message() {
    last = next(new Body.Message("Buy now! Buy now! Buy now! Buy now! Buy now!"));
    return last;
  }

  /** A fork, a message that waits for ever, a ban without the right, a room or an enrolment. */
  Event mischief() {
    Body spam = new Body.Message("Buy now!");
    return switch (conference.random.nextInt(5)) {
      case 0 -> next(spam);
      case 1 -> dangling(spam);
      case 2 ->
          next(new Body.SetMembership(Kind.BAN, victim.device.user(), null, Cut.KEEPS_NOTHING));
      case 3 ->
          new RawEvents(EventId.VENUE)
              .sign(
                  device,
                  null,
                  conference.wallMillis(),
                  0,
                  new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
      default -> newDevice().enrolment();
    };
  }

  /** Each links to another event that does not exist, for which the victim then asks. */
  private RoomEvent dangling(Body body) {
    EventId nothing = new EventId(conference.random.nextLong(), 1, device.user().number());
    Citations joined = new Citations(null, join.id(), List.of());
    long clock = conference.wallMillis() + 1;
    return device.sign(
        new Draft(conference.creation.id(), 7, nothing, clock, null, joined, List.of(), body));
  }

  private RoomEvent next(Body body) {
    return sign(last, body);
  }

  private RoomEvent sign(@Nullable RoomEvent previous, Body body) {
    return raw.sign(device, previous, conference.wallMillis(), 0, body);
  }

  private Device newDevice() {
    return Device.enrol(badge, SigningKey.generate(conference.random));
  }

  private void push(Event event) {
    Item slice = new Item.Slice(null, event.bytes(), false, false, 0);
    byte[] frame =
        new Frame(Frame.tagOf(device.venue()), device.id(), false, List.of(slice)).encode();
    victim.tell(replica -> replica.heard(victim.radio, Link.EVERYONE, frame));
  }
}
