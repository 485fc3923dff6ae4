package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.frame.Root;
import harbor.sync.held.HeldSet;
import harbor.sync.held.RoomHints;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a phone that goes to and fro between the servers and a group that is cut off a <em>message
 * ferry</em> (Zhao, Ammar and Zegura, 2004).
 *
 * <p>In the group it takes the root's cargo and the list of rooms that are wanted there, and offers
 * each of those rooms what it holds of it. Near a server it fetches what has been said in them. One
 * of the group who walks out has no list, and goes by the rooms of the cargo that she carries.
 */
final class Ferry {
  private static final long IDLE_TICK_MILLIS = 5_000;
  private static final long BUSY_TICK_MILLIS = 250;
  private static final long CALL_GAP_MILLIS = 10_000;
  private static final long RELOAD_GAP_MILLIS = 40_000;
  private static final long RETRY_MILLIS = 3_000;

  /** A crowd that has lost its gateway has chosen a root by then. */
  private static final long SETTLING_MILLIS = 60_000;

  /** Whoever stays on one side for longer is no ferry. */
  private static final long STAY_MAX_MILLIS = 3_600_000;

  private static final int ROUNDS_AT_ONCE = 16;
  private static final int EVENTS_ON_ORDER_MAX = 64;
  private static final int TRIES_MAX = 5;

  /** A member may be between two parents just when its room is offered, and nobody is told. */
  private static final int PASSES = 3;

  /** One question, and the fetching of what its answer names. */
  private final class Trip extends Round {
    final Task task;
    @Nullable Answer answer;

    Trip(Task task, Neighbour source) {
      super(means, source, task.question instanceof Question.Surplus ? Item.Query.REACH_MAX : 0);
      this.task = task;
      ask(
          task.question,
          false,
          given -> {
            answer = given;
            fetchJob.addLacking(given, source, false);
            if (task.question instanceof Question.Wanted) visit(given);
          });
    }

    @Override
    boolean advance() {
      return !isAsking() && fetchJob.review() == 0;
    }
  }

  private record Task(Question question, int tries) {}

  private final Round.Means means;
  private final SyncContext context;
  private final FerryService service;
  private final Outing outing;
  private final Runnable wake;
  private final Timers.Alarm tick;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final List<Trip> trips = new ArrayList<>();

  /** Those of the groups that it has lately visited, the smallest first. */
  private List<Integer> rooms = List.of();

  private final Deque<Integer> roomsToOffer = new ArrayDeque<>();
  private long from;
  private boolean isNearServers = true;
  private long dueAt;
  private long arrivedAt;
  private long pausedUntil = Timers.LONG_AGO;
  private int roomsOffered;
  private int passesLeft;

  /** The roots that have been cut off for no longer than this phone. */
  private @Nullable List<Root> companions;

  private long inCompanyAt = Timers.LONG_AGO;

  Ferry(Round.Means means, FerryService service, Runnable wake) {
    this.means = means;
    this.context = means.local();
    this.service = service;
    this.outing = new Outing(context, means.routes());
    this.wake = wake;
    this.tick = context.timers.alarm(this::tick);
  }

  /** For every turn of the node. It sets no alarm while there is nothing to do. */
  void look() {
    if (!tick.isSet() && context.timers.since(service.lookedAt()) >= IDLE_TICK_MILLIS)
      tick.within(0);
  }

  private void tick() {
    long now = context.timers.now();
    boolean isNear = service.look();
    Outing.Errand errand = outing.look(means.host().isPartial());
    if (errand != null) {
      addRooms(errand.rooms(), FerryService.positionWellBefore(errand.sinceClock()));
      arrive(isNear, 0);
    }
    // A phone that has always held everything brings it along anyway.
    boolean mayVisit = service.hasMetNetwork() && context.hasInbox();
    if (isIdle() && (isNear ? rooms.isEmpty() : !mayVisit)) {
      isNearServers = isNear;
      inCompanyAt = now;
      return;
    }
    Neighbour source = source();
    boolean wasAlone = now - inCompanyAt > RELOAD_GAP_MILLIS;
    if (source != null && (isNear != isNearServers || wasAlone))
      arrive(isNear, isNear ? 0 : wasAlone ? CALL_GAP_MILLIS : SETTLING_MILLIS);
    if (source != null) inCompanyAt = now;
    trips.removeIf(this::isOver);
    if (source != null && context.canStore()) {
      if (isIdle() && dueAt <= now) begin();
      offer();
      if (now >= pausedUntil) start(source);
    }
    if (!trips.isEmpty()) wake.run();
    if (!trips.isEmpty() || (source != null && context.canStore() && !isIdle()))
      tick.after(BUSY_TICK_MILLIS);
  }

  private @Nullable Neighbour source() {
    Neighbour up = means.routes().upstream();
    if (up != null) return up;
    return means.routes().peers().stream()
        .filter(peer -> peer.lane.hasCompany())
        .findFirst()
        .orElse(null);
  }

  private boolean isIdle() {
    return trips.isEmpty() && tasks.isEmpty() && roomsToOffer.isEmpty();
  }

  private void arrive(boolean isNear, long waitMillis) {
    isNearServers = isNear;
    tasks.clear();
    roomsToOffer.clear();
    roomsOffered = 0;
    companions = null;
    arrivedAt = context.timers.now();
    dueAt = arrivedAt + waitMillis;
  }

  /** Ever more rarely, the longer it stays. */
  private void begin() {
    long stay = context.timers.since(arrivedAt);
    boolean isCalling = !isNearServers && roomsOffered == 0;
    dueAt =
        context.timers.now() + Math.max(stay / 4, isCalling ? CALL_GAP_MILLIS : RELOAD_GAP_MILLIS);
    if (stay > STAY_MAX_MILLIS) rooms = List.of();
    else if (!isNearServers
        && service.hasMetNetwork()
        // Word of a network outlasts the walk, so the group may pass for those near the servers.
        && (service.hasChangedCompany() || !rooms.isEmpty())
        && !means.routes().roots().equals(companions))
      tasks.add(new Task(new Question.Wanted(context.self(), service.secondsCutOff()), TRIES_MAX));
    for (int at = 0; isNearServers && at < rooms.size(); at += Question.Mail.ROOMS_MAX) {
      List<Integer> some = rooms.subList(at, Math.min(rooms.size(), at + Question.Mail.ROOMS_MAX));
      tasks.add(new Task(new Question.Mail(context.self(), from, some), 1));
    }
  }

  private void visit(Answer list) {
    // Only a server counts its store in a refusal.
    if (list.form() == Answer.Form.UNKNOWN && list.count() > 0) service.noteServer();
    if (list.form() == Answer.Form.SAME) companions = means.routes().roots();
    if (!list.lacks().isEmpty()) addRooms(list.lacks(), list.from());
    // A root that has caught that word from this phone takes it for a companion.
    List<Integer> wanted = list.form() == Answer.Form.SAME ? rooms : list.lacks();
    if (wanted.isEmpty()) return;
    // An earlier list may have been that of a few phones at the group's edge.
    if (wanted.size() > roomsOffered * 5 / 4) passesLeft = PASSES;
    if (passesLeft == 0) return;
    passesLeft--;
    roomsOffered = wanted.size();
    roomsToOffer.clear();
    roomsToOffer.addAll(wanted);
  }

  private void addRooms(Collection<Integer> wanted, long wantedFrom) {
    from = rooms.isEmpty() ? wantedFrom : Math.min(from, wantedFrom);
    Set<Integer> all = new LinkedHashSet<>(wanted);
    all.addAll(rooms);
    rooms = new ArrayList<>(all).subList(0, Math.min(all.size(), Demand.ROOMS_MAX));
  }

  private void offer() {
    if (roomsToOffer.isEmpty() || tasks.size() >= ROUNDS_AT_ONCE) return;
    Set<Integer> cargo = new HashSet<>(context.held.cargo(Range.ALL));
    roomsToOffer.stream().limit(4 * ROUNDS_AT_ONCE).forEach(context.rooms::of);
    while (!roomsToOffer.isEmpty() && tasks.size() < 2 * ROUNDS_AT_ONCE) {
      int room = roomsToOffer.element();
      RoomHints held = context.rooms.of(room);
      if (held == null && context.rooms.knows(room)) return;
      roomsToOffer.remove();
      List<Integer> hints = held == null ? new ArrayList<>() : FerryService.mailIn(held, from);
      hints.removeAll(cargo);
      for (int at = 0; at < hints.size(); at += Question.Surplus.HINTS_MAX) {
        List<Integer> some =
            hints.subList(at, Math.min(hints.size(), at + Question.Surplus.HINTS_MAX));
        tasks.add(new Task(new Question.Surplus(room, some), 1));
      }
    }
  }

  private void start(Neighbour source) {
    int onOrder = trips.stream().mapToInt(Round::missingCount).sum();
    int limit = !isNearServers ? ROUNDS_AT_ONCE : onOrder < EVENTS_ON_ORDER_MAX ? 2 : 0;
    while (!tasks.isEmpty() && trips.size() < limit) {
      Task task = tasks.remove();
      Set<Neighbour> all = new LinkedHashSet<>(List.of(source));
      if (task.question instanceof Question.Surplus offer)
        all.addAll(means.routes().subscribers(offer.topic()));
      for (Neighbour each : all) trips.add(new Trip(task, each));
    }
  }

  private boolean isOver(Trip trip) {
    if (!trip.advance()) return false;
    Question question = trip.task.question;
    if (trip.answer != null && question instanceof Question.Wanted)
      for (int hint : trip.answer.names())
        for (Event event : context.withHint(hint)) context.held.raise(event, HeldSet.Stage.CARGO);
    if (trip.answer != null && trip.answer.form() == Answer.Form.UNKNOWN)
      tasks.removeIf(task -> task.question instanceof Question.Mail);
    boolean isStillApt = isNearServers == (question instanceof Question.Mail);
    if (!trip.hasFailed() && trip.fetchJob.missed() == 0) return true;
    pausedUntil = context.timers.now() + RETRY_MILLIS;
    if (isStillApt && trip.task.tries < TRIES_MAX)
      tasks.addFirst(new Task(question, trip.task.tries + 1));
    return true;
  }
}
