package harbor.node.line;

import harbor.node.line.NeedsMessage.Names;
import harbor.node.line.NeedsMessage.Question;
import harbor.node.line.NeedsMessage.Urgency;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import harbor.sync.held.Holdings;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a gateway that is far behind fetch first what its guests need to speak, and the newest talk
 * of their rooms.
 */
public final class GuestRooms {
  private static final long REVIEW_MILLIS = 200;
  private static final long RETRY_MILLIS = 2_000;
  private static final int QUESTIONS_MAX = 8_192;

  /** A page takes the other server some hundred reads. */
  private static final int UNANSWERED_MAX = 16;

  private static final int ROOMS_PER_DATAGRAM = NeedsMessage.ITEMS_MAX / 4;

  /** What this needs to know of its gateway. */
  public interface Host {
    boolean isCatchingUp();

    /** A server that has what it lacks, if it lacks so much that the order matters. */
    @Nullable Neighbour source();
  }

  private final Host host;
  private final NeedsFetcher fetcher;
  private final Timers timers;
  private final BiConsumer<byte[], Neighbour> out;
  private final Timers.Alarm review;

  /** When each was last asked. */
  private final Map<Question, Long> open = new BoundedMap<>(QUESTIONS_MAX);

  /** By their hints. */
  private final Map<Integer, Boolean> rooms = new BoundedMap<>(QUESTIONS_MAX);

  public GuestRooms(
      Host host, NeedsFetcher fetcher, Timers timers, BiConsumer<byte[], Neighbour> out) {
    this.host = host;
    this.fetcher = fetcher;
    this.timers = timers;
    this.out = out;
    this.review = timers.alarm(this::review);
  }

  public void wantGuest(UserId guest) {
    if (host.isCatchingUp()) add(new Question(guest, EventId.VENUE));
  }

  public void wantRoom(EventId room) {
    if (host.isCatchingUp() && rooms.put(room.hint(), true) == null) add(new Question(null, room));
  }

  public boolean wants(int roomHint) {
    return rooms.containsKey(roomHint);
  }

  private void add(Question question) {
    open.putIfAbsent(question, Timers.LONG_AGO);
    review.within(0);
  }

  public void heard(Names names, Neighbour from) {
    if (open.remove(names.question()) != null) review.within(0);
    names.rooms().forEach(this::wantRoom);
    NeedsFetcher.Errand errand = new NeedsFetcher.Errand(from, Urgency.NEW_TALK);
    for (int hint : names.hints()) fetcher.fetch(hint, errand);
  }

  private void review() {
    if (!host.isCatchingUp()) {
      open.clear();
      rooms.clear();
      return;
    }
    review.after(REVIEW_MILLIS);
    Neighbour source = open.isEmpty() ? null : host.source();
    if (source == null) return;
    long patienceMillis = RETRY_MILLIS + 2L * source.lane.roundTripMillis();
    open.entrySet().stream()
        .limit(UNANSWERED_MAX)
        .filter(each -> timers.since(each.getValue()) >= patienceMillis)
        .forEach(
            each -> {
              each.setValue(timers.now());
              out.accept(each.getKey().encode(), source);
            });
  }

  /** At the server that is asked. */
  public static List<Names> answer(Question question, Holdings holdings, History history) {
    UserId guest = question.guest();
    List<Integer> hints = new ArrayList<>();
    for (Event each : guest == null ? pageOf(question.room(), history) : eventsOf(guest, holdings))
      hints.add(each.id().hint());
    List<EventId> theirs =
        new ArrayList<>(guest == null ? List.of() : holdings.membershipsOf(guest));
    List<Names> parts = new ArrayList<>();
    do {
      parts.add(
          new Names(
              question, take(hints, NeedsMessage.ITEMS_MAX), take(theirs, ROOMS_PER_DATAGRAM)));
    } while (!hints.isEmpty() || !theirs.isEmpty());
    return parts;
  }

  private static List<Event> pageOf(EventId room, History history) {
    Page page = history.page(PageQuery.newest(room, PageQuery.OPENING_MESSAGES));
    return page == null ? List.of() : page.events();
  }

  private static List<Event> eventsOf(UserId guest, Holdings holdings) {
    List<Event> events = new ArrayList<>(holdings.about(guest));
    for (Enrolment each : holdings.enrolmentsOf(guest)) {
      events.add(each);
      events.addAll(holdings.latestOf(each.device()));
    }
    return events;
  }

  private static <T> List<T> take(List<T> all, int countMax) {
    List<T> first = all.subList(0, Math.min(all.size(), countMax));
    List<T> taken = List.copyOf(first);
    first.clear();
    return taken;
  }
}
