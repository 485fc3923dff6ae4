package harbor.room.graph;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Makes cuts, and tells what they keep. */
public final class Cuts {
  /** An honest user has one or two in a room. More would let a target make its ban dear. */
  private static final int CHAINS_KEPT = 16;

  private final EventStore store;
  private final Predicate<EventId> isVoid;
  private final Ancestry ancestry;

  /** The tips of each cut that was asked about, in pre-order, by the event that carries it. */
  private final Map<EventId, List<Ancestry.Node>> tipsByCarrier = new HashMap<>();

  /**
   * @param isVoid whether an id is an overdrawn badge's; such a tip may not be held
   */
  public Cuts(EventStore store, Predicate<EventId> isVoid) {
    this.isVoid = isVoid;
    this.store = store;
    this.ancestry = new Ancestry(store);
  }

  /** For the one cut of a placed event, the carrier. It costs a binary search of the tips. */
  public boolean keeps(Event carrier, Cut cut, Placed event) {
    List<Ancestry.Node> tips = tipsByCarrier.get(carrier.id());
    if (tips == null) {
      tips = new ArrayList<>(cut.tips().size());
      for (EventId tip : cut.tips()) if (!isVoid.test(tip)) tips.add(ancestry.load(tip));
      tips.sort(Ancestry::compare);
      tipsByCarrier.put(carrier.id(), tips);
    }
    Ancestry.Node node = ancestry.find(event.id());
    if (node == null) return false;
    if (tips.size() == 1) return node.leadsTo(tips.get(0));
    int found = Collections.binarySearch(tips, node, Ancestry::compare);
    int next = -found - 1;
    return found >= 0 || (next < tips.size() && node.leadsTo(tips.get(next)));
  }

  /** Keeps all that these users have placed in these rooms; of too many chains, the latest. */
  public Cut keepingAll(Collection<UserId> users, Collection<EventId> rooms) {
    List<Placed> tips = new ArrayList<>();
    for (EventId room : rooms) for (UserId user : users) tips.addAll(latestTips(room, user));
    return atLatest(tips);
  }

  private List<Placed> latestTips(EventId room, UserId user) {
    Set<EventId> ends = new LinkedHashSet<>();
    for (Placed each : Pages.ofSender(store, room, user)) {
      if (isVoid.test(each.id())) return List.of();
      ends.remove(each.previous());
      ends.add(each.id());
    }
    return ends.stream()
        .skip(Math.max(0, ends.size() - CHAINS_KEPT))
        .map(id -> requireNonNull(store.placed(id)))
        .collect(Collectors.toList());
  }

  /**
   * A cut at these tips. Of too many, each sender's latest in turn, so that whoever signs hundreds
   * crowds out nobody else's.
   */
  public static Cut atLatest(Collection<Placed> tips) {
    List<Placed> sorted = new ArrayList<>(tips);
    sorted.sort(Comparator.comparing(Placed::key).reversed());
    Map<UserId, Integer> turnsTaken = new HashMap<>();
    Map<EventId, Integer> turns = new HashMap<>();
    List<EventId> ids = new ArrayList<>();
    for (Placed tip : sorted) {
      turns.put(tip.id(), turnsTaken.merge(tip.roomEvent().sender(), 1, Integer::sum));
      ids.add(tip.id());
    }
    ids.sort(Comparator.comparing(turns::get));
    return Cut.at(ids.subList(0, Math.min(ids.size(), Cut.TIPS_MAX)));
  }
}
