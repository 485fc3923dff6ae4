package harbor.node.line;

import harbor.node.carry.Past;
import harbor.node.line.NeedsMessage.Need;
import harbor.node.line.NeedsMessage.Urgency;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * Answers the {@link NeedsFetcher}s on one lane. The shortest answers go first, so on a thin line
 * only those wait long who have said much during a split.
 */
public final class NeedsServer implements Lane.Backlog {
  /** Of one answer. The asker goes on from where it ends. */
  private static final int EVENTS_MAX = 1_024;

  private static final int QUEUED_EVENTS_MAX = 16_384;
  private static final int READS_PER_TURN = 1_024;
  private static final int SENT_MAX = 65_536;
  private static final int OPEN_MAX = 8_192;

  /** Of urgent answers. The lane takes the others when it has room. */
  private static final int LANE_BYTES_MAX = 16_000;

  private static final long POLL_MILLIS = 2;
  private static final long POLL_MILLIS_MAX = 50;

  private record Order(Need need, Urgency urgency) {
    boolean isUrgent() {
      return urgency == Urgency.ANNOUNCEMENT;
    }
  }

  /** The event that was asked for comes last. */
  private record Answer(Order order, Deque<Event> events, int size) {}

  private final Lane lane;
  private final Past past;
  private final Timers timers;
  private final Timers.Alarm serve;
  private final Queue<Order> orders = new PriorityQueue<>(Comparator.comparing(Order::urgency));

  /** By hint, until the answer has left. This server may itself be waiting for the event. */
  private final Map<Integer, Order> open = new BoundedMap<>(OPEN_MAX);

  private final Queue<Answer> answers =
      new PriorityQueue<>(
          Comparator.comparing((Answer each) -> each.order().urgency())
              .thenComparingInt(Answer::size));
  private final Map<EventId, Boolean> sent = new BoundedMap<>(SENT_MAX);
  private int queuedEvents;
  private long activeAt;

  public NeedsServer(Lane lane, Past past, Timers timers) {
    this.lane = lane;
    this.past = past;
    this.timers = timers;
    this.serve = timers.alarm(this::serve);
  }

  public void take(NeedsMessage.Request request) {
    activeAt = timers.now();
    for (Need need : request.needs()) {
      Order order = new Order(need, request.urgency());
      if (orders.size() < OPEN_MAX && !order.equals(open.put(need.hint(), order))) queue(order);
    }
  }

  public void placed(EventId id) {
    Order order = open.get(id.hint());
    if (order != null) queue(order);
  }

  /** For how long it has neither been asked nor sent anything. */
  public long idleMillis() {
    return timers.since(activeAt);
  }

  private void queue(Order order) {
    orders.add(order);
    serve.within(0);
  }

  private void serve() {
    if (!lane.isOpen()) return;
    int end = queuedEvents + READS_PER_TURN;
    while (!orders.isEmpty() && queuedEvents < limitFor(orders.element(), end)) {
      Order order = orders.remove();
      if (!order.equals(open.get(order.need().hint()))) continue;
      for (Placed each : past.events().placedWithHint(order.need().hint())) prepare(order, each);
    }
    while (hasUrgentAnswer() && lane.queuedBytes(Priority.URGENT) < LANE_BYTES_MAX) refill();
    lane.drainFirst(this);
    if (hasUrgentAnswer() || !orders.isEmpty())
      serve.after(Math.min(POLL_MILLIS_MAX, POLL_MILLIS + idleMillis() / 4));
  }

  /** Late talk leaves most of the queue free, and most of the thread. */
  private static int limitFor(Order order, int endOfTurn) {
    return switch (order.urgency()) {
      case ANNOUNCEMENT -> Integer.MAX_VALUE;
      case NEW_TALK -> Math.min(endOfTurn, QUEUED_EVENTS_MAX);
      case LATE_TALK -> READS_PER_TURN;
    };
  }

  private boolean hasUrgentAnswer() {
    return !answers.isEmpty() && answers.element().order().isUrgent();
  }

  @Override
  public boolean isEmpty() {
    return answers.isEmpty();
  }

  @Override
  public boolean isLong() {
    return false;
  }

  @Override
  public void refill() {
    sendNextOf(answers.element());
  }

  private static Priority priorityOf(Answer answer) {
    return answer.order().isUrgent() ? Priority.URGENT : Priority.RECONCILIATION;
  }

  private void sendNextOf(Answer answer) {
    Event event = answer.events().remove();
    queuedEvents--;
    activeAt = timers.now();
    boolean isLast = answer.events().isEmpty();
    if (sent.put(event.id(), true) == null || isLast) lane.sendAhead(priorityOf(answer), event);
    if (!isLast) return;
    answers.remove();
    open.remove(answer.order().need().hint());
  }

  private void prepare(Order order, Placed asked) {
    List<Event> found = pastOf(asked, oldestLacking(asked, order.need().heldUntil()));
    found.sort(Comparator.comparingLong(Event::clock));
    found.add(asked.event());
    answers.add(new Answer(order, new ArrayDeque<>(found), found.size()));
    queuedEvents += found.size();
  }

  /** Whoever lacks an event of that time most likely lacks all later ones. */
  private long oldestLacking(Placed asked, long heldUntil) {
    Placed oldest = asked;
    for (int step = 0; step < EVENTS_MAX; step++) {
      Placed before = past.previousOf(oldest);
      if (before == null || before.event().clock() <= heldUntil || wasSent(before.id())) break;
      oldest = before;
    }
    return oldest.event().clock();
  }

  /** The newest of it, back to that clock. A join brings its device's enrolment. */
  private List<Event> pastOf(Placed asked, long fromClock) {
    List<Event> found = new ArrayList<>();
    Set<EventId> seen = new HashSet<>();
    Queue<Placed> next =
        new PriorityQueue<>(Comparator.comparingLong((Placed each) -> -each.event().clock()));
    for (Placed each = asked; each != null && found.size() < EVENTS_MAX; each = next.poll()) {
      if (!each.equals(asked)) found.add(each.event());
      if (each.kind() == Kind.JOIN && each.event() instanceof RoomEvent join)
        found.addAll(past.history().get().keysOf(join.device()));
      for (EventId id : past.of(each.id())) {
        Placed need = seen.add(id) && !wasSent(id) ? past.events().placed(id) : null;
        if (need != null && need.event().clock() >= fromClock) next.add(need);
      }
    }
    return found;
  }

  private boolean wasSent(EventId id) {
    return sent.containsKey(id);
  }
}
