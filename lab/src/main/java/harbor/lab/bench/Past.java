package harbor.lab.bench;

import static java.util.Objects.requireNonNull;

import harbor.lab.bench.Conference.Session;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a newcomer has missed: a plenary room with everyone in it, and 40 session rooms. */
final class Past {
  static final String PLENARY = "Plenary";

  final MemoryStore store = new MemoryStore();
  final Conference conference = new Conference(store);
  final List<Device> people;

  /** Whom a newcomer meets: a member of each room that is visited, who holds everything. */
  final Device resident;

  /** They are in no room. */
  final List<Device> strangers;

  /** The plenary, and then the sessions, each less busy than the one before. */
  final List<Session> rooms = new ArrayList<>();

  Past(int peopleCount, int events) {
    people = conference.enrol(peopleCount);
    open(people, PLENARY);
    conference.act(
        people.get(0), plenary(), new Action.Configure(Body.Setting.ANNOUNCEMENTS, "true"));
    List<List<Device>> audiences = Conference.audiencesOf(people);
    for (int room = 0; room < audiences.size(); room++)
      open(audiences.get(room), "Session " + room);
    resident = people.get(0);
    for (int rank : List.of(3, 20, 40)) {
      Session room = rooms.get(rank);
      if (!room.members().contains(resident))
        conference.act(resident, room.id(), new Action.Join());
    }
    conference.chat(rooms, events - conference.drain().size());
    conference.drain();
    store.freeze();
    strangers = List.of(conference.newDevice(), conference.newDevice());
  }

  private void open(List<Device> members, String name) {
    Session room = conference.convene(members);
    conference.act(members.get(0), room.id(), new Action.Configure(Body.Setting.NAME, name));
    rooms.add(room);
  }

  EventId plenary() {
    return rooms.get(0).id();
  }

  List<EventId> newestTalk(EventId room, int messages) {
    return store.events().pageBefore(room, null, messages).stream()
        .filter(each -> each.kind() == Kind.MESSAGE)
        .map(Placed::id)
        .toList();
  }

  /**
   * The events without which these cannot be shown: themselves, their needs and the needs of those
   * (section 4 of the protocol), and the enrolment of each author. It shares no code with sync.
   */
  Set<EventId> withAllNeeds(Collection<EventId> talk) {
    Set<EventId> found = new HashSet<>();
    for (ArrayDeque<EventId> open = new ArrayDeque<>(talk); !open.isEmpty(); ) {
      Placed placed = placed(open.remove());
      if (!found.add(placed.id()) || !(placed.event() instanceof RoomEvent event)) continue;
      open.add(placed.room());
      open.addAll(event.needs());
      if (placed.target() != null) open.add(placed.target());
      open.add(people.get(event.sender().number() - 1).enrolment().id());
    }
    return found;
  }

  long bytesOf(Collection<EventId> ids) {
    return ids.stream().mapToLong(id -> placed(id).event().bytes().length).sum();
  }

  /** The enrolments first, so that a node takes in all the rest. */
  List<Event> inOrder() {
    List<Event> events = new ArrayList<>();
    store.events().forEachEvent(events::add);
    events.sort(Comparator.comparingLong(Event::clock));
    return events;
  }

  /** The newest first in each room. */
  List<EventId> allOf(List<EventId> of) {
    List<EventId> ids = new ArrayList<>();
    for (EventId room : of)
      for (Placed each : store.events().pageBefore(room, null, Integer.MAX_VALUE))
        ids.add(each.id());
    return ids;
  }

  private Placed placed(EventId id) {
    return requireNonNull(store.events().placed(id));
  }
}
