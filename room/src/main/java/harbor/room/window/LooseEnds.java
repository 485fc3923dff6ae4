package harbor.room.window;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proves from signed events alone how far back a room is whole. Talk cites the last talk that its
 * author had seen, and links to that author's own. So whatever is missing leaves a <em>loose
 * end</em>: accepted talk that points to something that is not placed. The room is whole from its
 * last loose end on, whatever any holder has said.
 *
 * <p>That fails in a {@link #lastRushAt rush}, where most talk crosses on the air and nobody cites
 * it.
 */
public final class LooseEnds {
  /** What is cited may be lost with its phone, or made up. It is sought for at least so long. */
  public static final long SEARCH_MILLIS = 60_000;

  /** Whoever has cited what nobody has this often is not heeded again. */
  private static final int STRIKES_MAX = 3;

  private static final int AUTHORS_PER_LOSS = 2;
  private static final int RUSH_EVENTS = 24;
  private static final long RUSH_SPAN_MILLIS = 8_000;
  private static final int STEP_EVENTS = 128;
  private static final int STEPS_AT_ONCE = 16;

  private record End(Placed talk, long foundAt) {
    UserId author() {
      return talk.roomEvent().sender();
    }
  }

  private final EventStore store;
  private final EventId room;
  private final Predicate<Placed> isAccepted;
  private final LongSupplier clock;
  private final NavigableMap<OrderKey, End> ends = new TreeMap<>();

  /** By the hint of what is missing. */
  private final Map<Integer, List<End>> awaiting = new HashMap<>();

  /** Talk whose link is not placed and points to before the goal, the latest link first. */
  private final Queue<Placed> linkingIntoGap =
      new PriorityQueue<>(Comparator.comparingLong(talk -> -talk.roomEvent().linkTimeBound()));

  private Map<UserId, Integer> strikes = new HashMap<>();

  /** All the room's events from here on have been looked at. Null before the first look. */
  private @Nullable OrderKey readFrom;

  /** Links to before this time point into the gap. */
  private long goalTime;

  private @Nullable End obstacle;
  private final Map<Long, Integer> talkBySpan = new HashMap<>();
  private long lastRushAt;

  public LooseEnds(
      EventStore store, EventId room, Predicate<Placed> isAccepted, LongSupplier clock) {
    this.store = store;
    this.room = room;
    this.isAccepted = isAccepted;
    this.clock = clock;
  }

  /** One for a second goal in the same room. Neither heeds whom the other has given up. */
  public LooseEnds another() {
    LooseEnds other = new LooseEnds(store, room, isAccepted, clock);
    other.strikes = strikes;
    return other;
  }

  /** The hints of what came just before the talk. A lone parent that is its link is not written. */
  public static List<Integer> parentsOf(RoomEvent talk) {
    return talk.parentHints().isEmpty() ? parentsAndLinkOf(talk) : talk.parentHints();
  }

  public static List<Integer> parentsAndLinkOf(RoomEvent talk) {
    List<Integer> hints = new ArrayList<>(talk.parentHints());
    talk.previousHint().ifPresent(hints::add);
    return hints;
  }

  /** Must hear of each of the room's events as soon as it is placed. */
  public void placed(Placed placed) {
    List<End> citing = awaiting.remove(placed.id().hint());
    if (citing != null) for (End end : citing) if (ends.remove(end.talk.key()) != null) file(end);
    if (readFrom != null && placed.key().compareTo(readFrom) >= 0) lookAt(placed);
  }

  /**
   * The goal, or the nearest place to it from which the room is known to be whole. It reads only so
   * much at once: see {@link #hasRead}.
   *
   * @param goal no later than at the last call
   */
  public OrderKey wholeFrom(OrderKey goal) {
    goalTime = goal.time();
    while (!linkingIntoGap.isEmpty() && mayLinkIntoWindow(linkingIntoGap.element()))
      file(new End(linkingIntoGap.remove(), clock.getAsLong()));
    for (int step = 0; step < STEPS_AT_ONCE && !hasRead(goal); step++) {
      List<Placed> page = new ArrayList<>(store.pageBefore(room, readFrom, STEP_EVENTS));
      page.removeIf(each -> each.key().compareTo(goal) < 0);
      page.forEach(this::lookAt);
      readFrom = page.size() < STEP_EVENTS ? goal : page.get(STEP_EVENTS - 1).key();
    }
    while (!ends.isEmpty() && !isAccepted.test(ends.lastEntry().getValue().talk))
      ends.pollLastEntry();
    return ends.isEmpty() ? Objects.requireNonNull(readFrom) : ends.lastKey();
  }

  /** The time of the last rush in what has been read, or of talk that tells of one. 0 if none. */
  public long lastRushAt() {
    return lastRushAt;
  }

  public boolean hasRead(OrderKey from) {
    return readFrom != null && readFrom.compareTo(from) <= 0;
  }

  /** Of the loose ends that were found first, the latest. */
  public @Nullable EventId obstacle() {
    if (obstacle == null || !ends.containsKey(obstacle.talk.key()) || !isInTheWay(obstacle))
      obstacle =
          ends.descendingMap().values().stream()
              .filter(this::isInTheWay)
              .min(Comparator.comparingLong(End::foundAt))
              .orElse(null);
    return obstacle == null ? null : obstacle.talk.id();
  }

  /**
   * A keeper of the room cannot give what this talk cites. That is given up if it has been sought
   * for so long, and for {@link #SEARCH_MILLIS}. A lost message leaves loose ends of an author or
   * two, and a stretch that is withheld leaves many, so each further author adds that time again.
   */
  public void giveUp(Predicate<EventId> talk, long millis) {
    ends.values().removeIf(end -> !isAccepted.test(end.talk));
    Map<UserId, Integer> counts = new HashMap<>();
    for (End end : ends.values()) counts.merge(end.author(), 1, Integer::sum);
    counts.replaceAll((author, count) -> count + strikes.getOrDefault(author, 0));
    long searches = 1L + Math.max(0, counts.size() - AUTHORS_PER_LOSS);
    long foundBy = clock.getAsLong() - Math.max(millis, searches * SEARCH_MILLIS);
    for (End end : List.copyOf(ends.values())) {
      if (end.foundAt > foundBy || !talk.test(end.talk.id())) continue;
      ends.remove(end.talk.key());
      strikes.put(end.author(), counts.getOrDefault(end.author(), 0));
    }
    ends.values().removeIf(this::isUnheeded);
  }

  private boolean isInTheWay(End end) {
    return !end.talk.key().equals(readFrom) && isAccepted.test(end.talk);
  }

  private boolean isUnheeded(End end) {
    return strikes.getOrDefault(end.author(), 0) >= STRIKES_MAX;
  }

  private void lookAt(Placed placed) {
    if (!placed.kind().isTalk() || ends.containsKey(placed.key())) return;
    RoomEvent talk = placed.roomEvent();
    if (placed.time() > lastRushAt
        && (talkBySpan.merge(placed.time() / RUSH_SPAN_MILLIS, 1, Integer::sum) >= RUSH_EVENTS
            || talk.parentHints().size() == RoomEvent.PARENTS_MAX)
        && isAccepted.test(placed)) lastRushAt = placed.time();
    file(new End(placed, clock.getAsLong()));
  }

  private void file(End end) {
    if (isUnheeded(end)) return;
    RoomEvent talk = end.talk.roomEvent();
    boolean lacksLink =
        end.talk.previous() == null && !talk.previousHint().stream().allMatch(this::isPlaced);
    boolean seeksLink = lacksLink && mayLinkIntoWindow(end.talk);
    for (int hint : seeksLink ? parentsAndLinkOf(talk) : parentsOf(talk)) {
      if (isPlaced(hint)) continue;
      ends.put(end.talk.key(), end);
      awaiting.computeIfAbsent(hint, same -> new ArrayList<>(1)).add(end);
      return;
    }
    if (lacksLink) linkingIntoGap.add(end.talk);
  }

  private boolean mayLinkIntoWindow(Placed talk) {
    return talk.roomEvent().linkTimeBound() > goalTime;
  }

  private boolean isPlaced(int hint) {
    return store.placedWithHint(hint).stream().anyMatch(each -> each.room().equals(room));
  }
}
