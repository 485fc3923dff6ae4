package harbor.room.graph;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells which talk a cut keeps: its talk tips, and all that their links lead to.
 *
 * <p>Nothing waits for a talk tip, and released talk does not wait for its link. So a cut comes to
 * keep more as either arrives, and this remembers what it has done without.
 */
final class TalkCuts {
  private final EventStore store;
  private final Predicate<EventId> isVoid;

  private final IdNumbers numbers;
  private Ancestry ancestry;

  /** What the last link led to, which is the next to be followed. */
  private @Nullable Placed reached;

  /** The tips of each cut that was asked about, in pre-order, by the event that carries it. */
  private final Map<EventId, List<Integer>> tipsByCarrier = new HashMap<>();

  /** For each tip that was void or not placed, the cuts that were read without it, by carrier. */
  private final Map<EventId, Map<EventId, Cut>> cutsByMissingTip = new HashMap<>();

  private final Set<EventId> danglingLinks = new HashSet<>();
  private final Set<UserId> followedAuthors = new HashSet<>();

  TalkCuts(EventStore store, IdNumbers numbers, Predicate<EventId> isVoid) {
    this.numbers = numbers;
    this.ancestry = new Ancestry(numbers, this::previousOf);
    this.store = store;
    this.isVoid = isVoid;
  }

  boolean keeps(Event carrier, Cut cut, Placed talk) {
    return !cut.talkTips().isEmpty() && ancestry.leadsToAny(talk.id(), tipsOf(carrier.id(), cut));
  }

  void forgetTips() {
    tipsByCarrier.clear();
  }

  void forgetMissingTips() {
    cutsByMissingTip.clear();
  }

  boolean wasMissing(EventId tip) {
    return cutsByMissingTip.remove(tip) != null;
  }

  /** See {@link Cuts#tryAddTip}. */
  boolean tryAddTip(Placed tip) {
    Map<EventId, Cut> cuts = cutsByMissingTip.get(tip.id());
    if (cuts == null) return false;
    EventId previous = tip.previous();
    for (Cut cut : cuts.values()) {
      if (previous != null && Collections.binarySearch(cut.talkTips(), previous) < 0) return false;
    }
    int node = ancestry.load(tip.id());
    for (EventId carrier : cuts.keySet()) {
      List<Integer> tips = tipsByCarrier.get(carrier);
      if (tips != null) ancestry.insert(node, tips);
    }
    return wasMissing(tip.id());
  }

  /** See {@link Cuts#redirectsLinks}. */
  boolean redirectsLinks(Placed talk) {
    if (!followedAuthors.contains(talk.id().author())) return false;
    if (!danglingLinks.contains(talk.id().asLink()) && !hasTwin(talk.id())) return false;
    ancestry = new Ancestry(numbers, this::previousOf);
    danglingLinks.remove(talk.id().asLink());
    forgetTips();
    return true;
  }

  private boolean hasTwin(EventId id) {
    for (Placed each : store.placedWithHint(id.hint()))
      if (!each.id().equals(id) && each.id().asLink().equals(id.asLink())) return true;
    return false;
  }

  private List<Integer> tipsOf(EventId carrier, Cut cut) {
    List<Integer> tips = tipsByCarrier.get(carrier);
    if (tips != null) return tips;
    tips = new ArrayList<>(cut.talkTips().size());
    for (EventId tip : cut.talkTips()) {
      boolean isPassedOver = isVoid.test(tip) || cutsByMissingTip.containsKey(tip);
      if (!isPassedOver && (ancestry.find(tip) != IdNumbers.NONE || isPlacedTalk(tip))) {
        tips.add(ancestry.load(tip));
      } else {
        cutsByMissingTip.computeIfAbsent(tip, unused -> new HashMap<>(2)).put(carrier, cut);
      }
    }
    tips.sort(ancestry::compare);
    tipsByCarrier.put(carrier, tips);
    return tips;
  }

  private boolean isPlacedTalk(EventId id) {
    reached = store.placed(id);
    return reached != null && reached.event().isTalk();
  }

  private int previousOf(int node) {
    EventId id = numbers.idOf(node);
    Placed talk =
        reached != null && reached.id().equals(id) ? reached : requireNonNull(store.placed(id));
    EventId link = talk.roomEvent().link();
    if (link == null) return IdNumbers.NONE;
    followedAuthors.add(id.author());
    reached = Links.follow(store, talk.roomEvent(), talk.time(), talk.room()::equals);
    if (reached != null) return numbers.add(reached.id());
    danglingLinks.add(link);
    return IdNumbers.NONE;
  }
}
