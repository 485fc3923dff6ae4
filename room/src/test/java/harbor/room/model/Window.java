package harbor.room.model;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a node holds if it has every act, but only the talk since some time, with what that needs.
 *
 * <p>Such a node does not wait for links that are older than its window. A revoked gateway's {@code
 * KEEP} stands in for that here, since it ends the wait and changes no verdict.
 */
final class Window {
  private static final Device PORTER = Cast.gateway(6);

  private Window() {}

  static List<Event> since(long time, Story story, Reference whole) {
    Set<Event> held = new LinkedHashSet<>();
    for (Event event : story.events) {
      boolean isInVenue = EventId.VENUE.equals(story.rooms.get(event));
      if (!Needs.isTalk(event) || isInVenue || Needs.declared(event) >= time)
        addWithNeeds(event, story, held);
    }
    List<Placed> atTheEdge = new ArrayList<>();
    for (Placed talk : whole.placement.inOrder()) {
      if (!held.contains(talk.event()) || Needs.link(talk.event()) == null) continue;
      Placed link = whole.placement.linkedTo(talk);
      if (talk.time() < time || (link != null && link.time() < time)) atTheEdge.add(talk);
    }
    held.addAll(releasing(atTheEdge, story.witness));
    return List.copyOf(held);
  }

  private static void addWithNeeds(Event event, Story story, Set<Event> held) {
    if (!held.add(event) || !Needs.isTalk(event)) return;
    List<EventId> needs = Needs.named(event);
    needs.addAll(Needs.answered((RoomEvent) event));
    for (Event other : story.events)
      if (needs.contains(other.id())) addWithNeeds(other, story, held);
  }

  static List<Event> releasing(List<Placed> talk, Witness witness) {
    Event revocation =
        Revocation.ofBadge(
            Cast.ORGANISER, PORTER.user(), Revocation.Reason.ENDED, Cut.KEEPS_NOTHING, 0);
    witness.saw(revocation, Cast.ORGANISER);
    List<Event> events = new ArrayList<>(List.of(PORTER.enrolment(), revocation));
    for (Event keep : serversKeeps(PORTER, talk)) {
      witness.saw(keep, PORTER.key());
      events.add(keep);
    }
    return events;
  }

  /** One for each room, that lists all of this talk there. */
  static List<Event> serversKeeps(Device server, List<Placed> talk) {
    Map<EventId, List<Placed>> byRoom = new TreeMap<>();
    for (Placed each : talk)
      byRoom.computeIfAbsent(each.room(), room -> new ArrayList<>()).add(each);
    byRoom.remove(EventId.VENUE);
    List<Event> keeps = new ArrayList<>();
    byRoom.forEach(
        (room, listed) -> {
          long time = 1 + listed.stream().mapToLong(Placed::time).max().orElseThrow();
          Body body = new Body.Keep(listed.stream().map(Placed::id).sorted().toList());
          keeps.add(
              server.sign(
                  new Draft(room, 0, null, 0, time, null, Citations.INHERITED, List.of(), body)));
        });
    return keeps;
  }
}
