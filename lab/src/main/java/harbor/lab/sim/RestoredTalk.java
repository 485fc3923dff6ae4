package harbor.lab.sim;

import static java.util.stream.Collectors.toSet;

import harbor.node.Replica;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the messages that a server had to restore, going by all that it could know: it held each
 * before the bans of its author came, and by its own time before the dates that those bear. If one
 * was really sent after its ban, then the two clocks disagreed, and nothing else went wrong.
 */
final class RestoredTalk {
  /** When a node first held an event: in which of all turns, and at what time by its own belief. */
  private record Arrival(long turn, long venueMillis) {}

  private final Map<EventId, Placed> events = new HashMap<>();
  private final Map<DeviceId, Map<EventId, Arrival>> arrivals = new HashMap<>();
  private long turns;

  /** It reads the whole disk in every turn. */
  Audit watch(SlowDisk disk) {
    return new Audit() {
      @Override
      public void advanced(Replica replica) {
        Arrival now = new Arrival(turns++, replica.venueMillis());
        Map<EventId, Arrival> held =
            arrivals.computeIfAbsent(replica.device().id(), each -> new HashMap<>());
        disk.events()
            .forEachHeld(
                (clock, id) -> {
                  held.putIfAbsent(id, now);
                  events.computeIfAbsent(id, disk.events()::placed);
                });
      }
    };
  }

  Set<String> texts() {
    return events.values().stream()
        .filter(each -> each.kind() == Kind.MESSAGE && isRightlyRestored(each))
        .map(each -> each.roomEvent().body() instanceof Body.Message body ? body.text() : "")
        .collect(toSet());
  }

  private boolean isRightlyRestored(Placed message) {
    List<Placed> bans =
        events.values().stream()
            .filter(each -> each.kind() == Kind.BAN && each.room().equals(message.room()))
            .filter(ban -> message.roomEvent().author().equals(ban.subject()))
            .toList();
    return events.values().stream()
        .filter(each -> each.kind() == Kind.KEEP)
        .map(Placed::roomEvent)
        .filter(keep -> keep.body() instanceof Body.Keep body && body.lists(message.id()))
        .map(keep -> arrivals.getOrDefault(keep.device(), Map.of()))
        .anyMatch(held -> bans.stream().allMatch(ban -> seemsEarlier(message, ban, held)));
  }

  private static boolean seemsEarlier(Placed message, Placed ban, Map<EventId, Arrival> held) {
    Arrival talk = held.get(message.id());
    Arrival act = held.get(ban.id());
    return talk != null
        && (act == null || talk.turn() < act.turn())
        && talk.venueMillis() < ban.event().clock();
  }
}
