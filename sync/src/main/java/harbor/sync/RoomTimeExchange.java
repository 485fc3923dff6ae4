package harbor.sync;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.WireWriter;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hosts (gateways and the home server) tell one another of the rooms whose order clocks are ahead.
 * Such a clock runs from the arrival of an event from the future, so a host that got the event late
 * would otherwise stay behind the others until somebody spoke in that room.
 */
public final class RoomTimeExchange {
  /** The node's order clocks. */
  public interface Source {
    /** It changes whenever a room's clock leaps ahead. */
    int leaps();

    List<EventId> roomsAhead();

    long nowMillis(EventId room);

    /** Another host's clock for the room has been at this time. */
    void reached(EventId room, long millis);
  }

  private static final String PURPOSE = "room time";
  private static final long GAP_MILLIS = 15_000;
  private static final long SETTLED_GAP_MILLIS = 600_000;

  /** Nothing is acknowledged, and at first the other may lack the room or this node's enrolment. */
  private static final int QUICK_ROUNDS = 4;

  private static final int ROOMS_AT_ONCE = 64;
  private static final int HOSTS_MAX = 1_024;

  /** What one host has been told. */
  private static final class Progress {
    int leaps;
    int rounds;
    int next;
    long sentAt = Timers.LONG_AGO;
  }

  private final SyncContext context;
  private final Source source;
  private final PairwiseMac pairwiseMac;
  private final Map<DeviceId, Progress> told = new BoundedMap<>(HOSTS_MAX);

  /** When each neighbour was last found to be no host. */
  private final Map<DeviceId, Long> others = new BoundedMap<>(HOSTS_MAX);

  RoomTimeExchange(SyncContext context, Source source) {
    this.context = context;
    this.source = source;
    this.pairwiseMac = new PairwiseMac(context.device);
  }

  static boolean isHost(Enrolment enrolment) {
    Role role = enrolment.badge().role();
    return role == Role.GATEWAY || role == Role.HOME;
  }

  /** For every frame that is heard. */
  void heard(Neighbour from) {
    Progress progress = told.get(from.device);
    if (progress != null && !isDue(progress, from)) return;
    if (context.timers.since(others.getOrDefault(from.device, Timers.LONG_AGO)) < GAP_MILLIS)
      return;
    Enrolment host = hostOf(from);
    if (host == null) others.put(from.device, context.timers.now());
    else if (!from.lane.isCongested())
      tell(from, host, told.computeIfAbsent(from.device, device -> new Progress()));
  }

  private boolean isDue(Progress progress, Neighbour whom) {
    long since = context.timers.since(progress.sentAt);
    // It may have restarted, and missed the last round.
    boolean returned = whom.knownMillis() < since;
    if (returned || progress.leaps != source.leaps()) progress.rounds = 0;
    return since >= (progress.rounds < QUICK_ROUNDS ? GAP_MILLIS : SETTLED_GAP_MILLIS);
  }

  private void tell(Neighbour whom, Enrolment host, Progress progress) {
    List<EventId> rooms = source.roomsAhead();
    int end = Math.min(rooms.size(), progress.next + ROOMS_AT_ONCE);
    for (int i = progress.next; i < end; i++) {
      EventId room = rooms.get(i);
      long millis = source.nowMillis(room);
      long seal = pairwiseMac.issue(PURPOSE, host, content(room, millis));
      whom.lane.send(Priority.CONTROL, new Item.RoomTime(whom.address(), room, millis, seal));
    }
    progress.next = end < rooms.size() ? end : 0;
    if (progress.next == 0) progress.rounds++;
    progress.leaps = source.leaps();
    progress.sentAt = context.timers.now();
  }

  /** A replay does no harm, since an old time moves no clock. */
  void heard(Item.RoomTime time, Neighbour from) {
    Enrolment host = hostOf(from);
    if (host == null || !context.holdings.isPlaced(time.room())) return;
    if (pairwiseMac.isFrom(PURPOSE, host, content(time.room(), time.millis()), time.seal()))
      source.reached(time.room(), time.millis());
  }

  private @Nullable Enrolment hostOf(Neighbour neighbour) {
    List<Enrolment> enrolments = context.trustedEnrolments(neighbour.device);
    return !enrolments.isEmpty() && isHost(enrolments.get(0)) ? enrolments.get(0) : null;
  }

  private static byte[] content(EventId room, long millis) {
    return new WireWriter().bytes(room.toBytes()).fixed(8, millis).toBytes();
  }
}
