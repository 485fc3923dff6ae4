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
  /** Whoever is alerted stays wary for longer than this, so a later cause can wait its turn. */
  static final long GAP_MILLIS = 120_000;

  private static final long URGENT_GAP_MILLIS = 10_000;

  private final SyncContext context;
  private final Routes routes;
  private final Timers.Alarm send;

  /** An alert keeps its tag from hop to hop, so that two hubs do not hand it to and fro. */
  private final Map<Integer, Boolean> tags = new BoundedMap<>(16);

  private int tag;
  private boolean isUrgent;
  private long sentAt = Timers.LONG_AGO;

  LossAlerts(SyncContext context, Routes routes) {
    this.context = context;
    this.routes = routes;
    this.send = context.timers.alarm(this::send);
  }

  /**
   * @param urgent the node has been cut off, so that something is likely to be missing
   */
  void raise(boolean urgent) {
    tag = Math.floorMod(context.self().hashCode() + context.timers.now(), 1 << Short.SIZE);
    schedule(urgent);
  }

  void passOn(Item.Query alert) {
    if (tags.put(alert.tag(), true) != null) return;
    tag = alert.tag();
    schedule(alert.urgent());
  }

  private void schedule(boolean urgent) {
    isUrgent |= urgent;
    long gap = isUrgent ? URGENT_GAP_MILLIS : GAP_MILLIS;
    send.within(Math.max(0, gap - context.timers.since(sentAt)));
  }

  private void send() {
    Item alert = new Item.Query(null, tag, Item.Query.HOPS_MAX, isUrgent, 0, Question.LOSS_ALERT);
    tags.put(tag, true);
    isUrgent = false;
    for (Lane lane : routes.downstream()) {
      sentAt = context.timers.now();
      lane.send(Priority.CONTROL, alert);
      lane.sendAgain(alert);
    }
  }
}
