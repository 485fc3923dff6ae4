package harbor.sync.pull;

import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Tells those who get their talk through this node that some may have passed it by. A relay does
 * not compare their rooms, and their own links show them nothing of what happens further up.
 */
final class LossAlerts {
  private static final long GAP_MILLIS = 20_000;

  /** No alert makes a phone in a crowd sweep more often than this. */
  private static final long CROWD_GAP_MILLIS = 60_000;

  private final SyncContext context;
  private final Routes routes;
  private final Timers.Alarm send;

  /** An alert keeps its tag from hop to hop, so that two hubs do not hand it to and fro. */
  private final Map<Integer, Boolean> tags = new BoundedMap<>(16);

  private int tag;
  private boolean isUrgent;
  private int heldWhenLastTold;
  private long quietUntil = Timers.LONG_AGO;

  LossAlerts(SyncContext context, Routes routes) {
    this.context = context;
    this.routes = routes;
    this.send = context.timers.alarm(this::send);
  }

  /**
   * @param hasNews some node has gained an event. Otherwise only the paths have changed
   */
  void raise(boolean hasNews) {
    isUrgent |= hasNews || context.held.size() != heldWhenLastTold;
    schedule(Math.floorMod(context.self().hashCode() + context.timers.now(), 1 << Short.SIZE));
  }

  /** A neighbour that counts as many events has most likely had this node's news. */
  void heard(Item.Summary summary) {
    if (summary.digests().stream().mapToLong(Item.Digest::count).sum() == context.held.size())
      heldWhenLastTold = context.held.size();
  }

  void passOn(Item.Query alert) {
    if (tags.put(alert.tag(), true) != null) return;
    isUrgent |= alert.urgent();
    schedule(alert.tag());
  }

  private void schedule(int nextTag) {
    tag = nextTag;
    send.within(Math.max(0, quietUntil - context.timers.now()));
  }

  private void send() {
    Item alert = new Item.Query(null, tag, Item.Query.HOPS_MAX, isUrgent, 0, Question.LOSS_ALERT);
    tags.put(tag, true);
    isUrgent = false;
    for (Lane lane : routes.downstream()) {
      if (lane.hasCompany()) heldWhenLastTold = context.held.size();
      quietUntil =
          context.timers.now() + (lane.link.isInDenseCrowd() ? CROWD_GAP_MILLIS : GAP_MILLIS);
      lane.send(Priority.CONTROL, alert);
      lane.sendAgain(alert);
    }
  }
}
