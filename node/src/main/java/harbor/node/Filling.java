package harbor.node;

import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.LooseEnds;
import org.jspecify.annotations.Nullable;

/**
 * One room's gap, from its opening to its closing. What a holder says only sets a goal, since the
 * holder may be behind, or lie. The window follows as far as its {@link LooseEnds} let it.
 */
final class Filling {
  /** For what a keeper may hold after all, since a jam can hold its last few events up. */
  private static final long LONG_SEARCH_MILLIS = 600_000;

  /** A later start releases more talk, which may be loose too. Hostile talk could go on so. */
  private static final int RETREATS_MAX = 8;

  private static final int LAST_EVENTS = 256;

  private final Archive archive;
  private final EventId room;
  private final OrderKey beginning;
  private final LooseEnds ofPages;
  private final LooseEnds ofRoom;

  /** How far back the fetched pages go. */
  private OrderKey goal;

  /** A holder had nothing more to give, and nothing has spoken against that since. */
  private boolean isClaimed;

  private @Nullable EventId obstacle;

  /** How many of the current group's placed events it has seen. */
  private int seen;

  Filling(Archive archive, Clock clock, EventId room, OrderKey goal) {
    this.archive = archive;
    this.room = room;
    this.goal = goal;
    beginning = new OrderKey(0, room);
    ofPages = new LooseEnds(archive.store.events(), room, this::isAccepted, clock::steadyMillis);
    ofRoom = ofPages.another();
  }

  /** Opens the gap, or moves its end forward. */
  void open() {
    OrderKey start = goal;
    move(start);
    for (int i = 0; i < RETREATS_MAX; i++) {
      OrderKey proved = noLaterThanTheLastMessage(ofPages.wholeFrom(goal));
      if (proved.compareTo(start) <= 0) return;
      start = proved;
      move(start);
    }
  }

  void reachFor(OrderKey page) {
    if (page.compareTo(goal) < 0) goal = page;
  }

  /**
   * A holder has nothing more to give.
   *
   * @param holdsMore it counts a few events more all the same
   */
  void claimWhole(boolean byKeeper, boolean holdsMore) {
    isClaimed = true;
    if (byKeeper) ofRoom.giveUp(talk -> true, holdsMore ? LONG_SEARCH_MILLIS : 0);
  }

  /** Something is missing after all. */
  void doubt() {
    isClaimed = false;
  }

  /** A keeper has given all that it has of what this talk cites. */
  void searchedBefore(EventId talk) {
    ofPages.giveUp(talk::equals, 0);
    ofRoom.giveUp(talk::equals, 0);
  }

  /** The loose end that has held the window back the longest. */
  @Nullable EventId obstacle() {
    return obstacle;
  }

  /** Takes in what the group has placed since the last call. */
  void look() {
    for (; seen < archive.group().placed.size(); seen++) {
      Placed placed = archive.group().placed.get(seen);
      if (!placed.room().equals(room)) continue;
      ofPages.placed(placed);
      ofRoom.placed(placed);
      if (placed.key().compareTo(goal) < 0) doubt();
    }
  }

  /** Widens the window, or closes the gap, as far as is proved. */
  void advance() {
    look();
    if (isHeldBack()) {
      OrderKey proved = ofPages.wholeFrom(goal);
      if (isInGap(proved)) move(proved);
    }
    if (isClaimed && ofRoom.wholeFrom(beginning).equals(beginning)) history().closeGap(room);
  }

  void endGroup() {
    look();
    seen = 0;
    obstacle = isHeldBack() ? ofPages.obstacle() : isClaimed ? ofRoom.obstacle() : null;
  }

  /** Whether it has more of the store to read. */
  boolean isBusy() {
    return (isHeldBack() && !ofPages.hasRead(goal)) || (isClaimed && !ofRoom.hasRead(beginning));
  }

  private boolean isHeldBack() {
    return isInGap(goal);
  }

  private boolean isInGap(OrderKey place) {
    OrderKey start = history().windows().get(room);
    return start != null && place.compareTo(start) < 0;
  }

  /** A client can be told of a gap only by a message that follows it. */
  private OrderKey noLaterThanTheLastMessage(OrderKey place) {
    if (place.equals(goal)) return place;
    for (Placed each : archive.store.events().pageBefore(room, null, LAST_EVENTS))
      if (each.kind() == Kind.MESSAGE && isAccepted(each))
        return each.key().compareTo(place) < 0 ? each.key() : place;
    return place;
  }

  private void move(OrderKey start) {
    history().moveWindow(room, start);
    archive.group().gaps.add(room);
    look();
  }

  private boolean isAccepted(Placed placed) {
    return history().verdict(placed).isAccepted();
  }

  private History history() {
    return archive.history();
  }
}
