package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The talk that was placed while its room had a gap, and that a node with no gap would keep
 * waiting: its link never came, or it rests on such talk. Placing is never undone, so this talk is
 * rejected instead, until its link or a release comes. Every node thus ends with the same view.
 *
 * <p>It is found by a <em>review</em>, which reads the room in order, a slice at a time.
 */
public final class StrandedTalk {
  private static final int PAGE_EVENTS = 256;

  /** Hostile talk may need what is ordered after it, and each such step takes another pass. */
  private static final int PASSES_MAX = 8;

  private final EventStore store;
  private final Servers servers;
  private final Windows windows;
  private final Predicate<EventId> isOverdrawn;

  /** By room, the time of each. */
  private final Map<EventId, Map<EventId, Long>> stranded = new TreeMap<>();

  private final Set<EventId> missingLinks = new HashSet<>();
  private final TreeMap<EventId, Review> reviews = new TreeMap<>();

  /** Its first pass heeds no release, since a {@code KEEP} may itself rest on what it lists. */
  private static final class Review {
    final long since;
    final Map<EventId, Long> found = new HashMap<>();
    int pass = 1;
    OrderKey reached;
    boolean hasChangedAny;

    Review(long since) {
      this.since = since;
      reached = new OrderKey(since, EventId.VENUE);
    }

    boolean beginsAnotherPass() {
      if (!hasChangedAny || pass == PASSES_MAX) return false;
      pass++;
      reached = new OrderKey(since, EventId.VENUE);
      hasChangedAny = false;
      return true;
    }
  }

  public StrandedTalk(
      EventStore store, Servers servers, Windows windows, Predicate<EventId> isOverdrawn) {
    this.store = store;
    this.servers = servers;
    this.windows = windows;
    this.isOverdrawn = isOverdrawn;
  }

  public boolean contains(EventId id) {
    if (stranded.isEmpty()) return false;
    return stranded.values().stream().anyMatch(ofRoom -> ofRoom.containsKey(id));
  }

  /** By room, the time from which a review would find all that is stranded, or may be. */
  public Map<EventId, Long> doubts() {
    Map<EventId, Long> doubts = new TreeMap<>();
    stranded.forEach((room, ids) -> ids.values().forEach(at -> doubts.merge(room, at, Math::min)));
    reviews.forEach((room, review) -> doubts.merge(room, review.since, Math::min));
    return doubts;
  }

  public void queueReview(EventId room, long since) {
    Review underway = reviews.get(room);
    reviews.put(room, new Review(underway == null ? since : Math.min(since, underway.since)));
  }

  /** After anything that may release talk in any room. */
  public void queueAll() {
    doubts().forEach(this::queueReview);
  }

  public boolean hasQueue() {
    return !reviews.isEmpty();
  }

  /** Must hear of each event as soon as it is placed. */
  public void placed(Placed placed) {
    if ((stranded.isEmpty() && reviews.isEmpty()) || !placed.event().isTalk()) return;
    Map<EventId, Long> ofRoom = stranded.get(placed.room());
    if (ofRoom != null) judge(placed, ofRoom, null);
    Review review = reviews.get(placed.room());
    if (review != null) review.hasChangedAny |= judge(placed, review.found, review);
    if (placed.isServersKeep() || missingLinks.remove(placed.id().asLink())) queueAll();
  }

  /** Reviews about so many events. Returns how many it did. */
  public int review(int eventsMax, Runnable onChange) {
    int events = 0;
    while (!reviews.isEmpty() && events < eventsMax) {
      EventId room = reviews.firstKey();
      Review review = reviews.firstEntry().getValue();
      List<Placed> page = store.pageAfter(room, review.reached, PAGE_EVENTS);
      events += page.size();
      for (Placed each : page) {
        review.reached = each.key();
        if (each.event().isTalk()) review.hasChangedAny |= judge(each, review.found, review);
      }
      if (page.size() == PAGE_EVENTS || review.beginsAnotherPass()) continue;
      reviews.remove(room);
      if (review.found.equals(stranded.getOrDefault(room, Map.of()))) continue;
      if (review.found.isEmpty()) stranded.remove(room);
      else stranded.put(room, review.found);
      onChange.run();
    }
    return events;
  }

  /** Puts the talk among the waiting, or takes it out. Returns whether that changed anything. */
  private boolean judge(Placed talk, Map<EventId, Long> waiting, @Nullable Review review) {
    return wouldWait(talk, waiting.keySet(), review)
        ? waiting.put(talk.id(), talk.time()) == null
        : waiting.remove(talk.id()) != null;
  }

  private boolean wouldWait(Placed talk, Set<EventId> waiting, @Nullable Review review) {
    RoomEvent event = talk.roomEvent();
    if (!waiting.isEmpty()) {
      for (EventId need : event.needs())
        if (waiting.contains(need) && !isOverdrawn.test(need)) return true;
    }
    EventId link = event.link();
    if (link == null) return false;
    EventId previous = talk.previous();
    if (previous == null) {
      Placed before = Links.follow(store, event, talk.time(), talk.room()::equals);
      if (before != null) previous = before.id();
    }
    if (previous != null && !waiting.contains(previous)) return false;
    if (windows.linksIntoGap(event, talk.room())) return false;
    if (previous == null) missingLinks.add(link);
    boolean heedsReleases = review == null || review.pass > 1;
    return !heedsReleases || !servers.haveReleased(talk, keep -> !waiting.contains(keep));
  }
}
