package harbor.cli.venue;

import harbor.matrix.view.Ids;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What other people lose by a revocation that keeps nothing.
 *
 * @param sanctions a line for each ban from the venue, retirement and erasure that is undone
 * @param restored how many events show only because the target has restored them
 */
record Fallout(List<String> sanctions, int restored) {
  static Fallout of(Predicate<DeviceId> isTarget, History history, EventStore store) {
    List<String> sanctions = new ArrayList<>();
    for (Placed each : history.venueSanctions()) {
      if (each.event() instanceof RoomEvent act
          && isTarget.test(act.device())
          && history.verdict(each).isAccepted()) sanctions.add(describe(each));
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
    return new Fallout(sanctions, (int) restored);
  }

  private static String describe(Placed sanction) {
    UserId subject = Objects.requireNonNull(sanction.subject());
    return "%s, %s at %s"
        .formatted(
            subject,
            sanction.roomEvent().body() instanceof Body.Retire retire
                ? "revoked as " + Ids.word(retire.why())
                : "banned from the venue",
            Instant.ofEpochMilli(sanction.event().clock()).truncatedTo(ChronoUnit.SECONDS));
  }
}
