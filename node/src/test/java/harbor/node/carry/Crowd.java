package harbor.node.carry;

import static java.util.Objects.requireNonNull;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everyone but the carrier, with one history between them. */
final class Crowd {
  /** All these events are genuine, and checking them would take most of a test's time. */
  static final Notary TRUSTING =
      new Notary() {
        @Override
        public boolean isGenuine(Enrolment enrolment, Venue venue) {
          return true;
        }

        @Override
        public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
          return true;
        }
      };

  final Random random;
  final List<Event> events = new ArrayList<>();
  final History history;
  final Device gateway;
  long nowMillis = 1_800_000_000_000L;

  private final SigningKey venueKey;
  private final Device organiser;
  private final Set<List<Object>> joined = new HashSet<>();
  private int badges;

  Crowd(long seed) {
    random = new Random(seed);
    venueKey = SigningKey.generate(random);
    history =
        new History(
            new Venue(venueKey.verifyingKey()),
            new MemoryEventStore(),
            TRUSTING,
            new History.Observer() {});
    organiser = enrol(Role.ORGANISER);
    gateway = enrol(Role.GATEWAY);
  }

  Device enrol(Role role) {
    PrintedBadge badge =
        PrintedBadge.issue(venueKey, new UserId(++badges), role, "someone", random);
    Device device = Device.enrol(badge, SigningKey.generate(random));
    add(device.enrolment());
    return device;
  }

  List<Device> attendees(int count) {
    List<Device> all = new ArrayList<>();
    for (int i = 0; i < count; i++) all.add(enrol(Role.ATTENDEE));
    return all;
  }

  EventId room() {
    return act(organiser, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL))
        .id();
  }

  RoomEvent post(Device author, EventId room, int length, @Nullable EventId replyTo) {
    if (joined.add(List.of(author.id(), room))) act(author, room, new Action.Join());
    return act(author, room, new Action.Post("x".repeat(length), replyTo));
  }

  RoomEvent act(Device author, EventId room, Action action) {
    try {
      return add(history.compose(author, room, action, ++nowMillis));
    } catch (Refused refusal) {
      throw new AssertionError(refusal);
    }
  }

  <E extends Event> E add(E event) {
    history.add(event);
    events.add(event);
    return event;
  }

  <T> T oneOf(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  /** These, and all that it takes to show them on a node that has nothing else. */
  Set<EventId> withTheirPast(Collection<EventId> tips) {
    Set<EventId> all = new HashSet<>();
    for (Deque<EventId> open = new ArrayDeque<>(tips); !open.isEmpty(); ) {
      EventId id = open.remove();
      if (!all.add(id)) continue;
      Placed placed = requireNonNull(history.placed(id));
      open.addAll(placed.event().needs());
      if (placed.previous() != null) open.add(placed.previous());
      if (placed.event() instanceof RoomEvent event)
        history.enrolments(event.device()).forEach(each -> open.add(each.id()));
    }
    return all;
  }
}
