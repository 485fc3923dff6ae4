package harbor.sync.pull;

import harbor.room.window.PageQuery;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a room's history cross one hop. A phone offers its public rooms through its radio, and one
 * that is behind has the radio dial such a <em>holder</em>. {@link HolderSteps} says what to ask of
 * it. See journal/history-in-one-hop.md.
 */
final class Holders {
  /** What a room lacks. */
  enum Need {
    PAGE,
    HISTORY
  }

  /** With so many others in sight that lack theirs, the tree cannot carry even their pages. */
  private static final int CROWD_FROM = 8;

  /** The radio needs a moment to learn what is sought, and a peer may be a holder already. */
  private static final long LOOK_MILLIS = 100;

  /** Of a crowd that comes together, one is about to become a holder. */
  private static final long NO_HOLDER_MILLIS = 4_000;

  /** Several dials. After that a room is fetched the long way. */
  private static final long PATIENCE_MILLIS = 30_000;

  private static final class Search {
    final Need need;
    long since;

    Search(Need need, long since) {
      this.need = need;
      this.since = since;
    }
  }

  private record Offer(int room, long peer) {}

  private final SyncContext context;
  private final Routes routes;
  private final BackfillTurn turn;
  private final Map<Offer, Boolean> offers = new BoundedMap<>(64);
  private Map<Integer, Search> searches = Map.of();
  private Rooms told = Rooms.NONE;
  private boolean hasTurn = true;

  /**
   * When an earlier page was last wanted, by a user or to tie a loose end. To wait for a turn or a
   * holder then only has the history come page by page through the tree, which takes more air.
   */
  private long scrolledAt = Timers.LONG_AGO;

  Holders(SyncContext context, Routes routes) {
    this.context = context;
    this.routes = routes;
    this.turn = new BackfillTurn(context.timers, context.random);
  }

  /** Whether it needs to be advanced though nothing else happens. */
  boolean isBusy() {
    return !searches.isEmpty();
  }

  /** Whether backfill may go on, from whatever neighbour. */
  boolean hasTurn() {
    return hasTurn;
  }

  void advance(List<Interest> interests, List<PageQuery> wanted) {
    Link radio = routes.radio();
    if (radio == null) return;
    Map<Integer, Need> needs = new LinkedHashMap<>();
    boolean isAway = !routes.isOnNetwork();
    for (PageQuery page : wanted)
      if (isAway && page instanceof PageQuery.Newest) needs.put(page.room().hint(), Need.PAGE);
    List<Integer> offered = new ArrayList<>();
    List<Integer> paged = new ArrayList<>();
    boolean backfills = false;
    for (Interest each : interests) {
      backfills |= isAway && each.hasGap();
      if (!each.isPublic()) continue;
      Need need = each.need();
      if (need != null && isAway) needs.put(each.topic, need);
      if (need == null && each.isWhole()) offered.add(each.topic);
      else if (need == Need.HISTORY && isAway) paged.add(each.topic);
    }
    if (wanted.stream().anyMatch(PageQuery.Before.class::isInstance))
      scrolledAt = context.timers.now();
    hasTurn = !backfills || turn.take(radio.surroundings()) || wantsEarlierPages();
    search(needs);
    Rooms now =
        new Rooms(offered, paged, sought(Need.PAGE), sought(Need.HISTORY), !needs.isEmpty());
    if (!now.equals(told)) radio.setRooms(now);
    told = now;
  }

  /** Null unless the room is sought, and its holder is connected. */
  @Nullable Neighbour of(int room) {
    long peer = answerFor(room);
    if (peer < 0) return null;
    offers.put(new Offer(room, peer), true);
    for (Neighbour each : routes.peers())
      if (each.lane.link == routes.radio() && each.lane.peer == peer) return each;
    return null;
  }

  /**
   * A page is as quick through a quiet tree as after a dial, so it waits only in a crowd. There
   * both wait even if no holder is in sight, since those around are about to become holders.
   */
  boolean isWorthWaitingFor(int room) {
    Search search = searches.get(room);
    Link radio = routes.radio();
    if (search == null || radio == null) return false;
    long waited = context.timers.since(search.since);
    if (waited >= PATIENCE_MILLIS) return false;
    Surroundings around = radio.surroundings();
    boolean isCrowded = around.isJammed() || around.lackingPages() >= CROWD_FROM;
    boolean isExpected = answerFor(room) != Link.NO_HOLDER;
    if (search.need == Need.PAGE)
      return waited < LOOK_MILLIS || (isCrowded && (isExpected || waited < NO_HOLDER_MILLIS));
    return !wantsEarlierPages() && (isExpected || !hasTurn || around.behind() >= CROWD_FROM);
  }

  /** Whether the neighbour is, or has been, this room's holder. */
  boolean hasOffered(int room, Neighbour neighbour) {
    return neighbour.lane.link == routes.radio()
        && offers.containsKey(new Offer(room, neighbour.lane.peer));
  }

  /** It has not given what it offered. */
  void reject(int room, Neighbour holder) {
    holder.lane.link.rejectHolder(holder.lane.peer, room);
  }

  private boolean wantsEarlierPages() {
    return context.timers.since(scrolledAt) < PATIENCE_MILLIS;
  }

  private long answerFor(int room) {
    Link radio = routes.radio();
    return radio != null && told.seeks(room) ? radio.holderOf(room) : Link.NO_HOLDER;
  }

  private void search(Map<Integer, Need> needs) {
    Map<Integer, Search> before = searches;
    searches = new LinkedHashMap<>();
    needs.forEach(
        (room, need) -> {
          Search search = before.get(room);
          if (search == null || search.need != need)
            search = new Search(need, context.timers.now());
          if (need == Need.HISTORY && !hasTurn) search.since = context.timers.now();
          searches.put(room, search);
        });
  }

  /** A phone that waits for its turn leaves the holders' connections to others. */
  private List<Integer> sought(Need need) {
    List<Integer> rooms = new ArrayList<>();
    if (need == Need.HISTORY && !hasTurn) return rooms;
    searches.forEach(
        (room, search) -> {
          if (search.need == need) rooms.add(room);
        });
    return rooms;
  }
}
