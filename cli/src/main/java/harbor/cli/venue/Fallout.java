package harbor.cli.venue;

import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What other people lose by a revocation that keeps nothing.
 *
 * @param restored how many events show only because the target has restored them
 */
record Fallout(Sanctions sanctions, int restored) {
  static Fallout of(Predicate<DeviceId> isTarget, History history, EventStore store) {
    List<Placed> sanctions = new ArrayList<>();
    for (Placed each : history.venueSanctions()) {
      if (each.event() instanceof RoomEvent act
          && isTarget.test(act.device())
          && history.verdict(each).isAccepted()) sanctions.add(each);
    }
    Set<EventId> byTarget = new HashSet<>();
    Set<EventId> byOthers = new HashSet<>();
    for (Placed room : store.creations()) {
      for (Placed each : history.related(Relation.KEEP, room.id())) {
        Body.Keep keep = (Body.Keep) each.roomEvent().body();
        if (!keep.onlyReleases() && history.verdict(each).isAccepted())
          (isTarget.test(each.roomEvent().device()) ? byTarget : byOthers).addAll(keep.talk());
      }
    }
    byTarget.removeAll(byOthers);
    long restored =
        byTarget.stream()
            .map(history::placed)
            .filter(Objects::nonNull)
            .filter(history::isRestored)
            .count();
    return new Fallout(new Sanctions(sanctions), (int) restored);
  }
}
