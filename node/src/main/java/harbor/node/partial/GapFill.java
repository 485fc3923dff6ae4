package harbor.node.partial;

import harbor.node.commit.StoredHistory;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.window.LooseEnds;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.room.window.Paging;
import harbor.sync.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * One room's gap, from its opening to its closing. What a holder says only sets a goal, since the
 * holder may be behind, or lie. The window follows as far as its {@link LooseEnds} let it. Over a
 * rush they prove too little, so there it also takes a keeper's fresh word.
 */
final class GapFill {
  /** For what a keeper may hold after all, since a jam can hold its last few events up. */
  private static final long LONG_SEARCH_MILLIS = 600_000;

  /** For so long a phone may lack much of a rush and not know it, so only a server is believed. */
  private static final long RUSH_SPREADS_MILLIS = 600_000;

  /** A later start releases more talk, which may be loose too. Hostile talk could go on so. */
  private static final int RETREATS_MAX = 8;

  private static final int LAST_EVENTS = 256;

  private final StoredHistory storage;
  private final Clock clock;
  private final EventId room;
  private final OrderKey beginning;
  private final LooseEnds ofPages;
  private final LooseEnds ofRoom;
  private final long openedAt;
  private long filledAt;

  /** How far back the fetched pages go. */
  private OrderKey goal;

  /** A holder had nothing more to give, and nothing has spoken against that since. */
  private boolean isClaimed;

  /** Of the page that opened the gap, if that was in this run. */
  private @Nullable PageEnd opening;

  private @Nullable PageEnd vouched;
  private long vouchedAt = Timers.LONG_AGO;
  private @Nullable EventId obstacle;
  private int messagesHeldBack;

  /** How many of the current group's placed events it has seen. */
  private int seen;

  GapFill(StoredHistory storage, Clock clock, EventId room, OrderKey goal) {
    this.storage = storage;
    this.clock = clock;
    this.room = room;
    this.goal = goal;
    openedAt = clock.steadyMillis();
    filledAt = openedAt;
    beginning = new OrderKey(0, room);
    ofPages = new LooseEnds(storage.store.events(), room, this::isAccepted, clock::steadyMillis);
    ofRoom = ofPages.another();
  }

  /** Opens the gap, or moves its end forward. */
  void open(PageEnd page) {
    opening = page;
    OrderKey start = goal;
    move(start);
    for (int i = 0; i < RETREATS_MAX; i++) {
      OrderKey proved = noLaterThanTheLastMessage(provedFrom());
      if (proved.compareTo(start) <= 0) return;
      start = proved;
      move(start);
    }
  }

  /** A page that ends at the gap names what lies in it, so that its asker can open one too. */
  PageEnd namingTheGap(PageEnd own) {
    return opening == null ? own : own.followedBy(opening);
  }

  /** This node has all that a keeper had a moment ago, from the page on. */
  void vouch(PageEnd page) {
    vouched = page;
    vouchedAt = clock.steadyMillis();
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
    if (byKeeper && hasComeToRest())
      ofRoom.giveUp(talk -> true, holdsMore ? LONG_SEARCH_MILLIS : 0);
  }

  /** Something is missing after all. */
  void doubt() {
    isClaimed = false;
  }

  /** A keeper has given all that it has of what this talk cites. */
  void searchedBefore(EventId talk) {
    ofPages.giveUp(talk::equals, 0);
    if (hasComeToRest()) ofRoom.giveUp(talk::equals, 0);
  }

  /**
   * Whether nothing has come into the gap for as long as it had been filling. Where history
   * trickles, a keeper may still be catching up itself and not know it. To close the gap on its
   * word would hide talk that has been shown.
   */
  private boolean hasComeToRest() {
    return clock.steadyMillis() - filledAt >= Math.min(filledAt - openedAt, LONG_SEARCH_MILLIS);
  }

  /** The loose end that has held the window back the longest. */
  @Nullable EventId obstacle() {
    return obstacle;
  }

  /** Takes in what the group has placed since the last call. */
  void look() {
    for (; seen < storage.group().placed.size(); seen++) {
      Placed placed = storage.group().placed.get(seen);
      if (!placed.room().equals(room)) continue;
      ofPages.placed(placed);
      ofRoom.placed(placed);
      if (placed.key().compareTo(goal) < 0) doubt();
      if (isInGap(placed.key())) filledAt = clock.steadyMillis();
    }
  }

  /** Widens the window, or closes the gap, as far as is proved. */
  void advance() {
    look();
    if (isHeldBack()) {
      OrderKey proved = provedFrom();
      if (proved != null && isInGap(proved)) move(proved);
    }
    if (isClaimed && ofRoom.wholeFrom(beginning).equals(beginning)) history().closeGap(room);
  }

  void endGroup() {
    look();
    seen = 0;
    obstacle = isHeldBack() ? ofPages.obstacle() : isClaimed ? ofRoom.obstacle() : null;
    if (!awaitsWord()) messagesHeldBack = 0;
    else if (messagesHeldBack == 0) messagesHeldBack = countHeldBack();
  }

  /** Whether it has more of the store to read. */
  boolean isBusy() {
    return (isHeldBack() && !ofPages.hasRead(goal)) || (isClaimed && !ofRoom.hasRead(beginning));
  }

  /** Whether nothing but a keeper's word is lacking. */
  private boolean awaitsWord() {
    return obstacle == null && ofPages.lastRushAt() != 0 && isHeldBack();
  }

  /** How long a page is needed, if only a keeper's word is lacking. Otherwise 0. */
  int messagesHeldBack() {
    return messagesHeldBack;
  }

  private int countHeldBack() {
    int count = 1;
    for (Placed each : storage.store.events().pageAfter(room, goal, PageQuery.MESSAGES_MAX))
      if (isInGap(each.key())) count++;
    return Math.min(count, PageQuery.MESSAGES_MAX);
  }

  /** Null if it may be whole from nowhere. */
  private @Nullable OrderKey provedFrom() {
    OrderKey from = ofPages.wholeFrom(goal);
    if (ofPages.lastRushAt() == 0) return from;
    boolean isRecent = clock.wallMillis() - ofPages.lastRushAt() < RUSH_SPREADS_MILLIS;
    if (vouched == null
        || clock.steadyMillis() - vouchedAt > Paging.WORD_MILLIS
        || (isRecent && vouched.holder() != PageEnd.Holder.SERVER)) return null;
    return from.compareTo(vouched.start()) > 0 ? from : vouched.start();
  }

  private boolean isHeldBack() {
    return isInGap(goal);
  }

  private boolean isInGap(OrderKey place) {
    OrderKey start = history().windows().get(room);
    return start != null && place.compareTo(start) < 0;
  }

  /** A client can be told of a gap only by a message that follows it. */
  private OrderKey noLaterThanTheLastMessage(@Nullable OrderKey place) {
    if (goal.equals(place)) return goal;
    for (Placed each : storage.store.events().pageBefore(room, null, LAST_EVENTS)) {
      if (place != null && each.key().compareTo(place) >= 0 && isMessage(each)) return place;
      if (isMessage(each)) return each.key();
    }
    return place != null ? place : storage.store.events().pageBefore(room, null, 1).get(0).key();
  }

  private boolean isMessage(Placed placed) {
    return placed.kind() == Kind.MESSAGE && isAccepted(placed);
  }

  private void move(OrderKey start) {
    history().moveWindow(room, start);
    storage.group().gaps.add(room);
    messagesHeldBack = 0;
    look();
  }

  private boolean isAccepted(Placed placed) {
    return history().verdict(placed).isAccepted();
  }

  private History history() {
    return storage.history();
  }
}
