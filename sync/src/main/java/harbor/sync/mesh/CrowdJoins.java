package harbor.sync.mesh;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.sync.held.NameTopics;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The joins and enrolments of a crowd. Most of it will say nothing, so they go as catch-up. An
 * event that needs one of them takes it along.
 */
final class CrowdJoins {
  private static final double CROWD_PER_SECOND = 4;
  private static final long SPAN_MILLIS = 3_000;
  private static final int ROOMS_MAX = 256;
  private static final int DEFERRED_MAX = 16_384;

  private final SyncContext context;
  private final Map<Integer, DecayingCounter> byRoom = new BoundedMap<>(ROOMS_MAX);

  /** By hint, until something has needed it. */
  private final Map<Integer, Boolean> deferred = new BoundedMap<>(DEFERRED_MAX);

  private boolean isDeferring;
  private List<Event> needs = List.of();

  CrowdJoins(SyncContext context) {
    this.context = context;
  }

  static boolean isEntrance(Event event) {
    return event.kind() == Kind.JOIN
        || (event instanceof Enrolment && NameTopics.isPersonal(event));
  }

  /** For each event that is to be spread. Returns whether it is one of a crowd's. */
  boolean defers(Arrival arrival) {
    Event event = arrival.event();
    isDeferring =
        isEntrance(event) && !context.self().user().equals(event.author()) && isOfACrowd(event);
    if (isDeferring) deferred.put(event.id().hint(), true);
    needs = isDeferring || arrival.bulk() ? List.of() : takeNeedsOf(event);
    return isDeferring;
  }

  /** Whether the latest event is. */
  boolean isDeferring() {
    return isDeferring;
  }

  /** What the latest event needs of those that were deferred, in the order in which it goes. */
  List<Event> needs() {
    return needs;
  }

  private boolean isOfACrowd(Event event) {
    DecayingCounter lately =
        byRoom.computeIfAbsent(
            Topics.roomOf(event), room -> new DecayingCounter(context.timers, SPAN_MILLIS));
    lately.add(1);
    return lately.perSecond() > CROWD_PER_SECOND;
  }

  private List<Event> takeNeedsOf(Event event) {
    if (deferred.isEmpty() || !(event instanceof RoomEvent signed)) return List.of();
    List<Event> taken = new ArrayList<>();
    for (EventId need : signed.blockingNeeds())
      if (deferred.remove(need.hint()) != null)
        for (Event join : context.withHint(need.hint())) {
          // Whoever lacks the join was most likely never sent its enrolment.
          if (join instanceof RoomEvent act) taken.addAll(enrolmentOf(act));
          taken.add(join);
        }
    for (Enrolment enrolment : enrolmentOf(signed))
      if (deferred.remove(enrolment.id().hint()) != null && !taken.contains(enrolment))
        taken.add(0, enrolment);
    return taken;
  }

  /** A hostile badge can enrol one key hundreds of times. */
  private List<Enrolment> enrolmentOf(RoomEvent event) {
    List<Enrolment> all = context.holdings.enrolments(event.device());
    return all.size() == 1 ? all : List.of();
  }
}
