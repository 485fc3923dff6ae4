package harbor.matrix.view;

import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Names the act by which events are withdrawn. A client asks its next host whether that holds the
 * act, and so can tell one that is behind from one that knows better.
 */
public final class LastSanction {
  private LastSanction() {}

  /** Of the acts that could bring these verdicts on these authors, the last to arrive. */
  public static @Nullable EventId behind(
      Map<EventId, Verdict> withdrawn, Room room, Replica replica) {
    Set<UserId> authors = new HashSet<>();
    for (EventId each : withdrawn.keySet()) authors.add(each.author());
    List<Placed> acts = new ArrayList<>(replica.history().stateEvents(room.id()));
    boolean isByAnyCut = withdrawn.containsValue(Verdict.UNWITNESSED);
    if (isByAnyCut || withdrawn.containsValue(Verdict.REVOKED))
      acts.addAll(replica.history().venueSanctions());
    boolean isByLevels = isByAnyCut || withdrawn.containsValue(Verdict.DEMOTED);
    return acts.stream()
        .filter(act -> act.kind() == Kind.SET_POWER ? isByLevels : removesAny(act, authors))
        .map(Placed::id)
        .max(Comparator.comparingLong(replica.arrivals()::arrivalOf))
        .orElse(null);
  }

  private static boolean removesAny(Placed act, Set<UserId> users) {
    if (act.kind() != Kind.BAN && act.kind() != Kind.KICK && !act.kind().revokes()) return false;
    for (UserId subject : WithdrawnTalk.subjectsOf(act)) if (users.contains(subject)) return true;
    return false;
  }
}
