package harbor.room.model;

import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.model.Terms.POWER_KINDS;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.isState;
import static harbor.room.model.Terms.levels;
import static java.util.Objects.requireNonNull;

import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The first half of section 5.1: which power events contend, and in what order. */
final class Contest {
  private final Terms room;
  private final Map<Placed, Set<Placed>> pasts = new HashMap<>();
  private final Map<Placed, Boolean> entitled = new HashMap<>();

  Contest(Terms room) {
    this.room = room;
  }

  /** Why a power event other than the creation does not contend, or null if it does. */
  @Nullable Verdict objection(Placed event) {
    if (room.sanctions.revokes(event)) return Verdict.REVOKED;
    if (!is(room.membership(event), JOIN, CREATE)) return Verdict.NOT_JOINED;
    return isEntitled(event) ? null : Verdict.LEVEL_TOO_LOW;
  }

  boolean isEntitled(Placed event) {
    if (!entitled.containsKey(event)) entitled.put(event, isEntitledAnew(event));
    return requireNonNull(entitled.get(event));
  }

  private boolean isEntitledAnew(Placed event) {
    if (event.kind() == CREATE) return true;
    Placed power = room.power(event);
    while (!POWER_KINDS.contains(event.kind()) && !isEntitled(power)) power = room.power(power);
    return isEntitledUnder(power, event);
  }

  boolean isEntitledUnder(Placed power, Placed event) {
    if (!is(room.membership(event), JOIN, CREATE) || !isEntitled(power)) return false;
    PowerLevels cited = room.granted(power);
    int own = room.ownLevel(event, cited);
    if (room.unlistings(event).anyMatch(this::isEntitled))
      own = Math.max(own, cited.usersDefault());
    return own >= room.required(event, cited, room.namedPowers(event).filter(this::isEntitled))
        && (event.kind() != Kind.SET_POWER
            || room.mayChange(event, own, room.replaced(event), levels(event)));
  }

  List<Placed> resolvedOrder(ToIntFunction<Placed> rank) {
    Map<Placed, List<Placed>> remaining = new LinkedHashMap<>();
    Set<Placed> contenders = new HashSet<>();
    for (Placed event : room.events) {
      if (!isState(event) || event.kind() == CREATE) continue;
      remaining.put(event, cited(event));
      if (POWER_KINDS.contains(event.kind()) && objection(event) == null) contenders.add(event);
    }
    Comparator<Placed> lowestRankFirst =
        Comparator.comparingInt(rank)
            .thenComparing(Placed::time, Comparator.reverseOrder())
            .thenComparing(Placed::id, Comparator.reverseOrder());
    List<Placed> order = new ArrayList<>();
    while (!remaining.isEmpty()) {
      Set<Placed> free = new LinkedHashSet<>(remaining.keySet());
      remaining.values().forEach(cited -> cited.forEach(free::remove));
      Placed next =
          free.stream()
              .filter(event -> !contenders.contains(event))
              .findFirst()
              .orElseGet(() -> Collections.min(free, lowestRankFirst));
      remaining.remove(next);
      if (contenders.contains(next)) order.add(0, next);
    }
    return order;
  }

  /** Whether one cites the other, directly or not. */
  boolean follows(Placed later, Placed earlier) {
    return past(later).contains(earlier);
  }

  private Set<Placed> past(Placed event) {
    Set<Placed> past = pasts.get(event);
    if (past != null) return past;
    past = new HashSet<>(cited(event));
    for (Placed other : cited(event)) if (other.kind() != CREATE) past.addAll(past(other));
    pasts.put(event, past);
    return past;
  }

  private List<Placed> cited(Placed event) {
    List<Placed> cited = new ArrayList<>();
    cited.add(room.inRoom(event.power()));
    cited.add(room.inRoom(event.membership()));
    cited.add(room.named(event));
    event.roomEvent().citations().after().forEach(id -> cited.add(room.inRoom(id)));
    cited.removeIf(other -> other == null || !isState(other));
    return cited;
  }
}
