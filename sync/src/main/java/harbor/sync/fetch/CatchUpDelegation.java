package harbor.sync.fetch;

import harbor.sync.frame.Item;
import harbor.sync.frame.SplitMix;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shares out catch-up that a bridge has volunteered, since its one radio is slower than the
 * channel. A neighbour who is on the same Wi-Fi has the events too, and is simply asked for them.
 * What it is not heard to send, the bridge takes back. {@code HallsTest} needs it.
 */
final class CatchUpDelegation {
  private static final int CANDIDATES_MAX = 8;
  private static final long SILENT_MAX_MILLIS = 180_000;
  private static final int PATIENCE_ROUND_TRIPS = 3;

  private final Lane lane;
  private final SyncContext context;
  private final Consumer<RequestedEvent> takeBack;
  private int turn;

  CatchUpDelegation(Lane lane, SyncContext context, Consumer<RequestedEvent> takeBack) {
    this.lane = lane;
    this.context = context;
    this.takeBack = takeBack;
  }

  /**
   * Returns false if this node is to send them itself.
   *
   * @param source the lane that the events came by
   */
  boolean take(List<RequestedEvent> orders, Lane source) {
    List<Neighbour> candidates =
        lane.neighbourTable.latest(
            CANDIDATES_MAX,
            each ->
                each.silentMillis() < SILENT_MAX_MILLIS && source.neighbourTable.has(each.device));
    if (candidates.isEmpty() || lane.isCongested()) return false;
    // The catch-up lasts as long as the longest share, so all take turns, and this node too.
    candidates.sort(Comparator.comparingLong(each -> SplitMix.of(each.device)));
    turn = (turn + 1) % (candidates.size() + 1);
    if (turn == 0) return false;
    Neighbour deputy = candidates.get(turn - 1);
    ask(deputy, orders, false);
    // A venue's catch-up takes dozens of requests, and one in 100 loses both its copies.
    context.timers.alarm(() -> ask(deputy, orders, true)).after(lane.roundTripMillis() / 8);
    long askedAt = context.timers.now();
    context
        .timers
        .alarm(() -> review(orders, deputy, askedAt))
        .after(lane.roundTripMillis() * 7L / 4);
    return true;
  }

  private static void ask(Neighbour deputy, List<RequestedEvent> orders, boolean isRepeat) {
    WantList list = new WantList(deputy, true, Item.Manner.PLAIN);
    list.repeat = isRepeat;
    for (RequestedEvent requestedEvent : orders) list.add(requestedEvent.event.id().hint());
    list.send();
  }

  /** A deputy that has fallen silent has sent all that it will. */
  private void review(List<RequestedEvent> orders, Neighbour deputy, long askedAt) {
    long roundTrip = lane.roundTripMillis();
    if ((deputy.gaveCatchUpWithin(roundTrip / 4) || lane.isCongested() || lane.isSlow())
        && context.timers.since(askedAt) < PATIENCE_ROUND_TRIPS * roundTrip) {
      context.timers.alarm(() -> review(orders, deputy, askedAt)).after(roundTrip / 4);
      return;
    }
    for (RequestedEvent requestedEvent : orders)
      if (!requestedEvent.wasParcelledSince(lane.hintLog, context.timers))
        takeBack.accept(requestedEvent);
  }
}
