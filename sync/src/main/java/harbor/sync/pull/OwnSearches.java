package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.SearchHit;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the searches of this node's users: first towards a server, and failing that among all. */
final class OwnSearches {
  private static final int AT_ONCE_MAX = 2;

  private static final class Hunt {
    final Set<Integer> ordered = new HashSet<>();
    SearchRelay.@Nullable Result result;
    boolean isAsking = true;
  }

  private final Round.Means means;
  private final SyncContext context;
  private final SearchRelay relay;
  private final Map<Question.Search, Hunt> hunts = new LinkedHashMap<>();

  OwnSearches(Round.Means means, SearchRelay relay) {
    this.means = means;
    this.context = means.local();
    this.relay = relay;
  }

  boolean isBusy() {
    return !hunts.isEmpty() || !context.holdings.catalogue().wanted().isEmpty();
  }

  void advance() {
    hunts.entrySet().removeIf(each -> finish(each.getKey(), each.getValue()));
    for (Question.Search search : context.holdings.catalogue().wanted()) {
      if (hunts.size() == AT_ONCE_MAX || hunts.containsKey(search) || !context.canStore()) continue;
      if (means.routes().upstream() == null && means.routes().peers().isEmpty()) return;
      Hunt hunt = new Hunt();
      hunts.put(search, hunt);
      ask(search, 0, hunt);
    }
  }

  private void ask(Question.Search search, int reach, Hunt hunt) {
    relay.search(
        new Item.Query(null, means.queries().newTag(), 0, true, reach, search),
        null,
        result -> {
          if (result != null) {
            hunt.result = result;
            result.sources().forEach((found, source) -> order(found, source, hunt));
          }
          hunt.isAsking = reach == 0 && (result == null || !result.whole());
          if (hunt.isAsking) ask(search, 1, hunt);
        });
  }

  private void order(SearchHit found, Neighbour source, Hunt hunt) {
    for (int hint : found.hints()) {
      if (context.held.hasHint(hint)
          || context.refusedIds.contains(hint)
          || !hunt.ordered.add(hint)) continue;
      if (!means.host().isAtHand(hint)) means.transfers().want(hint, source, true, false);
    }
  }

  /** Returns whether it is over. */
  private boolean finish(Question.Search search, Hunt hunt) {
    hunt.ordered.removeIf(hint -> !means.transfers().awaits(hint) && !means.host().isAtHand(hint));
    if (hunt.isAsking || !hunt.ordered.isEmpty()) return false;
    SearchRelay.Result result = hunt.result;
    context
        .holdings
        .catalogue()
        .found(
            search,
            result == null ? List.of() : result.findings(),
            result != null && result.whole() && result.findings().stream().allMatch(this::hasCome));
    return true;
  }

  private boolean hasCome(SearchHit found) {
    return found.hints().stream()
        .allMatch(hint -> context.held.hasHint(hint) || context.refusedIds.contains(hint));
  }
}
