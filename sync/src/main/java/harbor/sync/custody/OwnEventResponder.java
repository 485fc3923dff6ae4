package harbor.sync.custody;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Offers;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Answers a neighbour's {@link OwnEventQuery}. The hub always does, but it may have missed the very
 * last event, or be the one who asks. So whoever knows of a later one says so too, unless another
 * has.
 */
public final class OwnEventResponder {
  static final int HINTS_MAX = 48;

  private final SyncContext context;
  private final Map<DeviceId, List<Integer>> unsaid = new BoundedMap<>(64);

  public OwnEventResponder(SyncContext context) {
    this.context = context;
  }

  /**
   * @param responsible this node is the one that must answer, even with nothing
   */
  public void heard(Item.Recall question, Neighbour from, boolean responsible) {
    List<Integer> hints = new ArrayList<>();
    for (Event event : context.holdings.latestOf(from.device)) {
      boolean worthNaming = responsible || event.clock() > question.clock();
      if (worthNaming && hints.size() < HINTS_MAX) hints.add(event.id().hint());
    }
    int bytesPerHint = responsible ? Integer.BYTES : Offers.BYTES;
    if (!from.lane.budget.affordsNames(bytesPerHint * hints.size())) return;
    if (responsible) {
      answer(from, hints);
    } else if (!hints.isEmpty() && unsaid.put(from.device, hints) == null) {
      context.timers.alarm(() -> answerIfUnsaid(from)).after(from.lane.turnMillis());
    }
  }

  public void overheard(Item.Recalled answer) {
    List<Integer> hints = unsaid.get(answer.to());
    if (hints != null) hints.removeAll(answer.hints());
  }

  private void answerIfUnsaid(Neighbour asker) {
    List<Integer> hints = unsaid.remove(asker.device);
    if (hints != null && !hints.isEmpty()) answer(asker, hints);
  }

  private static void answer(Neighbour asker, List<Integer> hints) {
    asker.lane.sendWithin(asker.lane.roundTripMillis() / 8, new Item.Recalled(asker.device, hints));
  }
}
