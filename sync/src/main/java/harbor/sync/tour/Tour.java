package harbor.sync.tour;

import harbor.room.event.EventId;
import harbor.sync.fetch.Fetcher;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Asks one {@link Guide} for page after page, and has what they name fetched first. Once all is
 * named it stays for as long as the node is behind, for new talk and newly joined rooms.
 */
final class Tour {
  /** Enough to keep a link busy for the two round trips from asking for a name to its event. */
  private static final int WINDOW = 900;

  private static final int SILENT_ROUND_TRIPS_MAX = 6;
  private static final int LEAD_ROUND_TRIPS = 8;

  /** A tenth of what one Bluetooth link carries keeps the lead. */
  private static final long LEAD_PER_EVENT_MILLIS = 150;

  /** With nothing on order for so long, it is no longer far behind. */
  private static final long LEVEL_MILLIS = 15_000;

  private final Local local;
  private final Fetcher fetcher;
  private final Neighbour guide;
  private final Lane lane;
  private final int run;
  private final Timers.Alarm review;
  private final Map<Integer, Long> askedAt = new TreeMap<>();
  private final Errands errands;
  private final Set<Integer> rooms = new LinkedHashSet<>();
  private int nextPage;

  /** From this page on the guide knows of all the rooms. */
  private int currentFrom;

  private boolean allNamed;
  private boolean answered;
  private boolean awaitsRoom;
  private boolean over;
  private long answeredAt;
  private long behindAt;
  private long renewedAt;

  Tour(Local local, Fetcher fetcher, Neighbour guide) {
    this.local = local;
    this.fetcher = fetcher;
    this.guide = guide;
    this.lane = guide.lane;
    this.run = local.random.nextInt(1 << 16);
    this.review = local.timers.alarm(this::review);
    this.errands = new Errands(local, fetcher, guide);
    this.behindAt = local.timers.now();
    this.renewedAt = local.timers.now();
    review.after(0);
  }

  boolean isOver() {
    return over;
  }

  boolean follows(Neighbour neighbour) {
    return !over && neighbour.lane == lane && neighbour.device.equals(guide.device);
  }

  /** Takes the lane for a while. Only events that really come prolong that, and not in a crowd. */
  void lead() {
    if (local.startedEmpty || !Guide.isCrowded(lane)) lane.floor.leaveToTour(leadMillis());
  }

  boolean leads() {
    return lane.floor.isLeftToTour();
  }

  /** Returns whether it was asked for. */
  boolean heard(Item.Stops page, Neighbour from) {
    if (!follows(from) || page.run() != run || page.hints().size() > Guide.hintsPerPage(lane))
      return false;
    if (askedAt.remove(page.number()) == null) return false;
    answered = true;
    answeredAt = local.timers.now();
    awaitsRoom &= page.number() < currentFrom;
    allNamed |= page.last() && page.number() >= currentFrom;
    List<Integer> lacking = new ArrayList<>(page.hints());
    lacking.removeIf(local.held::hasHint);
    errands.add(lacking);
    return true;
  }

  private void review() {
    long now = local.timers.now();
    int roundTrip = lane.bulkRoundTripMillis();
    if (askedAt.isEmpty()) answeredAt = now;
    if (fetcher.bulkCount() > 0 || !allNamed || leads()) behindAt = now;
    over =
        now - answeredAt > SILENT_ROUND_TRIPS_MAX * (long) roundTrip
            || now - behindAt > LEVEL_MILLIS
            || !lane.isOpen()
            || !local.canStore()
            || lane.doubt.isGrave();
    if (over) {
      lane.floor.leaveToTour(0);
      return;
    }
    int gained = errands.review(roundTrip);
    long left = lane.floor.tourLeftMillis();
    if (!Guide.isCrowded(lane)) left += gained * LEAD_PER_EVENT_MILLIS;
    // Someone who has no room yet is about to join one.
    boolean isDone = allNamed && errands.size() == 0 && (!rooms.isEmpty() || Guide.isCrowded(lane));
    if (leads()) lane.floor.leaveToTour(isDone ? 0 : Math.min(left, leadMillis()));
    noteRooms();
    if (allNamed && now - renewedAt > Itinerary.REFRESH_MILLIS) renew();
    ask(roundTrip);
    review.after(roundTrip / 4);
  }

  private long leadMillis() {
    return LEAD_ROUND_TRIPS * (long) lane.bulkRoundTripMillis();
  }

  private void noteRooms() {
    for (EventId room : local.holdings.roomsOf(local.self().user())) {
      if (rooms.size() == Item.Tour.ROOMS_MAX || !rooms.add(room.hint())) continue;
      renew();
      awaitsRoom = true;
      if (answered && !Guide.isCrowded(lane)) lead();
    }
  }

  private void renew() {
    currentFrom = nextPage;
    allNamed = false;
    renewedAt = local.timers.now();
  }

  private void ask(int roundTrip) {
    List<Integer> pages = new ArrayList<>();
    askedAt.forEach(
        (page, at) -> {
          if (local.timers.since(at) > roundTrip * 5L / 4) pages.add(page);
        });
    int perPage = Guide.hintsPerPage(lane);
    int room = WINDOW - perPage * askedAt.size() - errands.size();
    int fresh = allNamed ? 0 : Math.min(room / perPage, Item.Tour.PAGES_MAX - askedAt.size());
    for (int i = 0; i < fresh; i++) pages.add(nextPage++);
    if (pages.isEmpty()) return;
    for (int page : pages) askedAt.put(page, local.timers.now());
    Item question =
        new Item.Tour(guide.address(), run, local.held.size(), List.copyOf(rooms), pages);
    lane.send(Priority.CONTROL, question);
    // Somebody is waiting to see anything at all, or a room that they have just joined.
    if (!answered || awaitsRoom) lane.sendAgain(question);
  }
}
