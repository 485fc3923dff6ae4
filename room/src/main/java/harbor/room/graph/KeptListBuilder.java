package harbor.room.graph;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Drafts the {@link KeptLists} of an act whose cut has no room to name all that it keeps. */
public record KeptListBuilder(EventStore store, Predicate<EventId> isVoid) {
  /**
   * Every node waits for an act's lists, and so many take 4 s at 100 kbit/s. What needs more is a
   * flood, and gets none: they would put off its ban, and still not make that exact.
   */
  private static final int LISTS_MAX = 3;

  /** So that a list is not the last event of its room. */
  private static final long TIME = 1;

  /**
   * @param isAtStake whether the act would withdraw that event, did its cut not keep it
   */
  public List<Draft> draftsFor(Placed act, Predicate<Placed> isAtStake) {
    int places = Citations.AFTER_MAX - act.roomEvent().citations().after().size();
    int keysMax = Math.min(places, LISTS_MAX) * KeptLists.DIGESTS_MAX;
    List<OrderKey> keys = new ArrayList<>();
    Cut cut = act.event().cut();
    Set<EventId> met = new HashSet<>(Set.of(act.room()));
    for (EventId tip : act.kind() == Kind.BAN ? cut.all() : cut.talkTips()) {
      for (Placed each = store.placed(tip);
          each != null && met.add(each.id());
          each = before(each)) {
        if (isAtStake.test(each)) keys.add(each.key());
        if (keys.size() > keysMax) return List.of();
      }
    }
    // The tips are listed too, since an author who has paid for lists may afford fewer.
    Set<EventId> tips = new HashSet<>(cut.all());
    if (keys.stream().allMatch(key -> tips.contains(key.id()))) return List.of();
    keys.sort(null);
    List<Draft> drafts = new ArrayList<>();
    long clock = act.event().clock();
    for (int from = 0; from < keys.size(); from += KeptLists.DIGESTS_MAX) {
      int to = Math.min(keys.size(), from + KeptLists.DIGESTS_MAX);
      Body body = KeptLists.listing(keys.subList(from, to));
      drafts.add(
          new Draft(
              act.room(),
              0,
              null,
              clock,
              TIME - clock,
              null,
              Citations.INHERITED,
              List.of(),
              body));
    }
    return drafts;
  }

  private @Nullable Placed before(Placed event) {
    if (isVoid.test(event.id())) return null;
    if (event.previous() != null) return store.placed(event.previous());
    // Talk may have been placed before its link came.
    return event.event().isTalk()
        ? Links.follow(store, event.roomEvent(), event.time(), event.room()::equals)
        : null;
  }
}
