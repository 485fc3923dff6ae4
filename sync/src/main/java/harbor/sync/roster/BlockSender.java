package harbor.sync.roster;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.parcel.FecBlock;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Airs the blocks that a hub is asked for. Anyone can ask, so shares are paid for by what nobody
 * can make up: each enrolment that comes onto the roster, and a heavy rush. A crowd that gathers
 * slowly therefore takes air in proportion to its growth, and not to its size.
 */
final class BlockSender implements Lane.Backlog {
  /** At one newcomer a second, under a third of the narrowest channel. */
  private static final int SHARES_PER_EVENT = 14;

  /** So many airings of the roster can be saved up. They also come back in an hour. */
  private static final int AIRINGS_MAX = 5;

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long RUSH_GAP_MILLIS = 600_000;
  private static final double DELIVERY_RATE = 0.87;

  private static final class Order {
    final RosterBlock block;
    int index;
    int owed;

    /** In answer to the latest requests. */
    int sent;

    long sentAt = Timers.LONG_AGO;

    Order(RosterBlock block, int index) {
      this.block = block;
      this.index = index;
    }
  }

  private final Lane lane;
  private final SyncContext context;
  private final Blocks blocks;
  private final Map<Integer, Order> orders = new BoundedMap<>(Blocks.COUNT_MAX);
  private @Nullable Order current;
  private @Nullable FecBlock code;
  private double credit;
  private long creditedAt;
  private long rushedAt = Timers.LONG_AGO;

  BlockSender(Lane lane, SyncContext context, Blocks blocks) {
    this.lane = lane;
    this.context = context;
    this.blocks = blocks;
    this.creditedAt = context.timers.now();
  }

  /** So many events have come onto the roster that were not on it. */
  void earn(int events) {
    credit += SHARES_PER_EVENT * events;
  }

  void review() {
    int rosterSize = blocks.shareCount();
    int most = AIRINGS_MAX * Math.max(rosterSize, RosterBlock.SIZE_MAX);
    credit =
        Math.min(most, credit + (double) most * context.timers.since(creditedAt) / HOUR_MILLIS);
    creditedAt = context.timers.now();
    // Those who have only just come can read none of it until they have the roster.
    if (lane.rush.isHeavy() && context.timers.since(rushedAt) > RUSH_GAP_MILLIS) {
      rushedAt = context.timers.now();
      credit = Math.max(credit, 2.0 * rosterSize);
    }
  }

  void order(RosterBlock block, int lacking) {
    Order order =
        orders.computeIfAbsent(
            block.label(), label -> new Order(block, context.random.nextInt(FecBlock.SHARES_MAX)));
    // What the request crossed in the air will serve it too.
    if (order.owed == 0 && context.timers.since(order.sentAt) > lane.bulkRoundTripMillis())
      order.sent = 0;
    int count = Math.min(lacking, RosterBlock.sizeOf(block.label()));
    int wanted = (int) Math.ceil(count / DELIVERY_RATE + 1 + Math.sqrt(count) / 2);
    order.owed = Math.max(order.owed, wanted - order.sent);
  }

  void dropAll() {
    orders.clear();
    current = null;
    code = null;
  }

  @Override
  public boolean isEmpty() {
    return credit < 1 || owed() == 0;
  }

  /** Others hold much back for a long catch-up, and the election must go on meanwhile. */
  @Override
  public boolean isLong() {
    return false;
  }

  /** Finishes one block, and then takes the one that was aired longest ago. */
  @Override
  public void refill() {
    Order order = current;
    if (order == null || code == null) {
      order =
          orders.values().stream()
              .filter(each -> each.owed > 0)
              .min(Comparator.comparingLong(each -> each.sentAt))
              .orElseThrow();
      current = order;
      code = order.block.encode(context, lane);
    }
    if (code == null) {
      order.owed = 0;
      blocks.remove(order.block);
      return;
    }
    order.index = (order.index + 1) % FecBlock.SHARES_MAX;
    lane.send(
        Priority.BULK,
        new Item.RosterShare(order.block.label(), order.index, code.share(order.index)));
    credit--;
    order.sent++;
    order.sentAt = context.timers.now();
    if (--order.owed == 0) code = null;
  }

  private int owed() {
    int owed = 0;
    for (Order each : orders.values()) owed += each.owed;
    return owed;
  }
}
