package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.time.Fading;
import harbor.sync.time.Timers;
import java.util.List;

/** What this node and one peer have told each other of their {@link Basin}s, and the feed to it. */
final class Tie {
  /** A stranger could otherwise have its peers retell without end. */
  private static final int TAKEN_ON_AT_ONCE_MAX = 4_000;

  private static final long TELLINGS_SPAN_MILLIS = 60_000;

  private static final long REPEAT_MILLIS = 40_000;
  private static final int QUICK_TELLINGS = 12;

  private final Partner partner;
  private final Local local;
  private final Dispatch dispatch;
  private final Timers.Alarm tell;
  private final Fading tellings;
  private Item.Stand heard = Item.Stand.OUTSIDE;
  private Item.Stand mine = Item.Stand.OUTSIDE;
  private Item.Stand told = Item.Stand.OUTSIDE;
  private boolean feeding;
  private long takenOnAt = Timers.LONG_AGO;
  private int takenOnCount;
  private long toldAt = Timers.LONG_AGO;

  Tie(Partner partner, Local local, Dispatch dispatch) {
    this.partner = partner;
    this.local = local;
    this.dispatch = dispatch;
    this.tell = local.timers.alarm(this::tell);
    this.tellings = new Fading(local.timers, TELLINGS_SPAN_MILLIS);
  }

  Item.Stand heard() {
    return heard;
  }

  void take(Item.Stand stand) {
    heard = stand;
  }

  /** Whether every event goes over this connection, either way. */
  boolean isFeeding() {
    return feeding;
  }

  /** The peer has chosen this node as its feeder, and that is plausible. */
  boolean isChild() {
    return heard.role() == Item.Role.FEEDER && mine.isInside() && mine.role() != Item.Role.FEEDER;
  }

  /** Each has chosen the other as its way into the other's basin. */
  boolean isCrossing() {
    return heard.role() == Item.Role.CROSSING && mine.role() == Item.Role.CROSSING;
  }

  boolean wants(int room) {
    return room == HeldRooms.VENUE || isTrunk() || heard.rooms().contains(room);
  }

  /** Whether the peer wants everything, since it is on the way to others. */
  boolean isTrunk() {
    return mine.role() == Item.Role.FEEDER || heard.wantsAll();
  }

  void say(Item.Stand stand) {
    mine = stand;
    if (mine.equals(told)) return;
    // Far enough apart not to overtake each other.
    long gap = partner.lane.roundTripMillis() * (tellings.count() < QUICK_TELLINGS ? 1L : 16L) / 4;
    tell.within(Math.max(0, gap - local.timers.since(toldAt)));
  }

  /**
   * Opens or closes the feed, as the two stands call for. An overload may swallow every copy of a
   * stand, so it is repeated until it has been told once after the overload.
   *
   * @param overloadedAt when the talk was last heavy, or the channel full of its backlog
   */
  void settle(long overloadedAt) {
    if (overloadedAt >= toldAt
        && !partner.lane.link.isLossless()
        && mine.isInside()
        && local.timers.since(toldAt) > REPEAT_MILLIS) tell.within(0);
    if (!isChild() && !isCrossing() && mine.role() != Item.Role.FEEDER) close();
    else if (!feeding) open();
    partner.lane.setToChild(isChild() || isCrossing());
  }

  /** Returns whether a feed will see to an event that the peer has turned out to lack. */
  boolean takesOn(int hint) {
    if (!feeding) return false;
    if (takenOnAt != local.timers.now()) takenOnCount = 0;
    takenOnAt = local.timers.now();
    // One empty listing must not have everything read. A later comparison finds the rest.
    if (++takenOnCount > TAKEN_ON_AT_ONCE_MAX) return true;
    for (Event event : local.withHint(hint)) partner.queue.owe(event, true);
    return true;
  }

  void startOver() {
    heard = Item.Stand.OUTSIDE;
    told = Item.Stand.OUTSIDE;
  }

  void close() {
    if (feeding) partner.queue.clear();
    feeding = false;
  }

  private void open() {
    feeding = true;
    partner.queue.replay();
  }

  private void tell() {
    if (!partner.lane.isOpen()) return;
    told = mine;
    toldAt = local.timers.now();
    tellings.add(1);
    dispatch.send(() -> List.of(told));
  }
}
