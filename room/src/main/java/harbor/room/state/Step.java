package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A power event that stands.
 *
 * @param banned whether its subject, if it has one, is banned just after it
 */
record Step(Placed event, int position, boolean banned) {
  private static final Comparator<Step> BY_POSITION = Comparator.comparingInt(Step::position);

  boolean isAfter(Step other) {
    return position > other.position;
  }

  /** Whether the cut of this removal or demotion keeps an event. */
  boolean keeps(Placed other, Cuts cuts) {
    return cuts.keeps(event.event(), cut(), other);
  }

  /** Whether its cut keeps all of this user's that an earlier one's does. */
  boolean keepsAllOf(Step earlier, UserId user, Cuts cuts) {
    return cuts.contains(event, cut(), earlier.event, earlier.cut(), user);
  }

  private Cut cut() {
    Body body = event.roomEvent().body();
    return body instanceof Body.SetPower power ? power.cut() : ((Body.SetMembership) body).cut();
  }

  /** Those of some steps, which are in the resolved order, that come after this one. */
  List<Step> laterOf(List<Step> steps) {
    int found = Collections.binarySearch(steps, this, BY_POSITION);
    return steps.subList(found >= 0 ? found + 1 : -found - 1, steps.size());
  }
}
