package harbor.sync.relay;

import harbor.sync.frame.Item;
import harbor.sync.frame.Item.Office;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether the hubs and networks that this node reaches are connected to each other without it. Each
 * hub names what it reaches, so a node sees two hops of the backbone, as in Span (Chen and others,
 * 2001). That needs no root, and a break is mended by the nodes beside it.
 */
final class Connectivity {
  /** More than one beacon can name are not met in an honest venue, and each costs a search. */
  private static final int HUBS_MAX = Item.Presence.LANDMARKS_MAX;

  private final List<HubRecord> carriers = new ArrayList<>();
  private final boolean needsSpare;

  /** No detour may lead through these, although others name them. */
  private final Set<Integer> excluded = new HashSet<>();

  /**
   * @param isReliable whether a hub may be relied on to connect what it names
   * @param needsSpare whether no way may depend on any one hub
   */
  Connectivity(HubTable table, Predicate<HubRecord> isReliable, boolean needsSpare) {
    this.needsSpare = needsSpare;
    List<HubRecord> alive = table.alive();
    excluded.add(table.ownLandmark());
    excluded.add(Landmarks.UNNAMED_NETWORK);
    for (HubRecord hub : table.where(each -> true)) {
      boolean reliable = alive.contains(hub) && isReliable.test(hub);
      if (reliable) carriers.add(hub);
      boolean mayBeFar = !alive.contains(hub) && hub.mayBeFar();
      if (!reliable && !mayBeFar) excluded.add(hub.landmark);
    }
  }

  /** Whether something among these would be cut off from the rest without this node. */
  boolean hasGap(List<HubRecord> hubs, List<Integer> networks) {
    for (int i = 0; i < Math.min(hubs.size(), HUBS_MAX); i++) {
      int hub = hubs.get(i).landmark;
      // A way to a faster network through further hubs would throw its speed away.
      for (int network : networks) if (!areJoinedDirectly(hub, network)) return true;
      for (int j = 0; j < i; j++) if (!areJoined(hubs.get(i), hubs.get(j))) return true;
    }
    return false;
  }

  private boolean areJoinedDirectly(int one, int other) {
    for (HubRecord carrier : carriers)
      if (reachOf(carrier).containsAll(List.of(one, other))) return true;
    return false;
  }

  /** A hub that is walking is gone long before it is missed, so no way may depend on one alone. */
  private boolean areJoined(HubRecord one, HubRecord other) {
    if (one.names(other.landmark) || other.names(one.landmark)) return true;
    for (HubRecord carrier : carriers.size() > HUBS_MAX ? List.<HubRecord>of() : carriers)
      if ((needsSpare || isPassing(carrier))
          && carrier != one
          && carrier != other
          && !hasWay(one, other, carrier)) return false;
    return hasWay(one, other, null);
  }

  private boolean hasWay(HubRecord one, HubRecord other, @Nullable HubRecord avoided) {
    List<Integer> ends = List.of(one.landmark, other.landmark);
    List<Set<Integer>> unused = new ArrayList<>();
    for (HubRecord carrier : carriers)
      if (carrier != avoided) unused.add(detoursFrom(carrier, ends, avoided));
    Set<Integer> reached = detoursFrom(one, ends, avoided);
    for (int i = 0; i < unused.size(); i++) {
      Set<Integer> next = unused.get(i);
      if (Collections.disjoint(next, reached)) continue;
      reached.addAll(unused.remove(i));
      i = -1;
    }
    return !Collections.disjoint(reached, detoursFrom(other, ends, avoided));
  }

  private Set<Integer> detoursFrom(HubRecord hub, List<Integer> ends, @Nullable HubRecord avoided) {
    Set<Integer> reach = new HashSet<>(hub.presence.landmarks());
    reach.removeIf(landmark -> excluded.contains(landmark) && !ends.contains(landmark));
    if (avoided != null) reach.remove(avoided.landmark);
    reach.add(hub.landmark);
    return reach;
  }

  private static boolean isPassing(HubRecord hub) {
    return hub.office() == Office.PASSING_HUB;
  }

  private static Set<Integer> reachOf(HubRecord hub) {
    Set<Integer> reach = new HashSet<>(hub.presence.landmarks());
    reach.add(hub.landmark);
    return reach;
  }
}
