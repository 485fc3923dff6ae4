package harbor.sync;

import harbor.room.identity.Role;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/**
 * A stream whose path has gone does not close. It just stalls, and only silence tells. A ping and
 * its answer cost a phone 180 bytes with their headers, so its stream <i>rests</i> while nothing
 * waits on it: silence then means nothing, for a while.
 */
final class StreamWatch {
  private static final long KEEP_ALIVE_MILLIS = 2_000;
  private static final long REST_MILLIS = 15_000;
  private static final long REST_ON_SCREEN_MILLIS = 10_000;

  /** For a phone that hears talk, and so has no other cause to ping. */
  private static final long IDLE_MAX_MILLIS = 60_000;

  private static final long SERVERS_REST_MILLIS = IDLE_MAX_MILLIS + 5_000;

  private static final long STALL_MIN_MILLIS = 6_500;

  /** A keep-alive's gap and a frame's time on a thin line, and then a segment lost twice. */
  private static final long STALL_BASE_MILLIS = 4_500;

  private static final int STALL_ROUND_TRIPS = 4;

  /** The longest round trip that must work. */
  private static final int UNKNOWN_ROUND_TRIP_MILLIS = 5_000;

  private static final long WATCH_MILLIS = 500;

  private static final class State {
    long restedAt = Timers.LONG_AGO;
    long pingedAt = Timers.LONG_AGO;
    boolean isResting;
  }

  private final Port port;
  private final SyncContext context;
  private final Timers.Alarm watch;
  private final Map<Lane, State> states = new HashMap<>();

  StreamWatch(Port port, SyncContext context) {
    this.port = port;
    this.context = context;
    this.watch = context.timers.alarm(this::watch);
  }

  void start() {
    watch.after(0);
  }

  private void watch() {
    states.keySet().removeIf(lane -> !lane.isOpen());
    for (LaneHandler handler : new ArrayList<>(port.stations.values()))
      watch(handler.lane, states.computeIfAbsent(handler.lane, lane -> new State()));
    if (port.stations.isEmpty()) port.link.dial();
    watch.after(WATCH_MILLIS);
  }

  private void watch(Lane lane, State state) {
    Timers timers = context.timers;
    long restMillis = restMillis(lane);
    if (state.isResting != restMillis > 0) port.link.setResting(lane.peer, restMillis > 0);
    state.isResting = restMillis > 0;
    // A phone that has written wants to know soon whether that has arrived.
    boolean awaitsWord = !context.isServer && lane.idleMillis() < lane.silentMillis();
    boolean rests = lane.silentMillis() < restMillis && !awaitsWord;
    if (rests) state.restedAt = timers.now();
    long silentMillis =
        Math.min(lane.silentMillis(), timers.since(state.restedAt) + KEEP_ALIVE_MILLIS);
    // The other end may be resting, and then speaks only when it is pinged.
    boolean isOverdue =
        silentMillis > KEEP_ALIVE_MILLIS + WATCH_MILLIS
            && timers.since(state.pingedAt) > lane.silentMillis();
    if (silentMillis > stallMillis(lane)) {
      port.peerLeft(lane.peer);
      port.link.hangUp(lane.peer);
    } else if (isOverdue || lane.idleMillis() >= idleMaxMillis(rests)) {
      state.pingedAt = timers.now();
      lane.ping();
    }
  }

  private long idleMaxMillis(boolean rests) {
    return !rests ? KEEP_ALIVE_MILLIS : context.isServer ? Timers.NEVER : IDLE_MAX_MILLIS;
  }

  /** How long a silence means nothing. 0 for a stream that never rests. */
  private long restMillis(Lane lane) {
    Neighbour peer = lane.neighbourTable.lastHeard();
    if (peer == null || lane.link.joinsHomes()) return 0;
    if (context.isServer)
      return peer.saysServer() || peer.standing().isOnTheLine || isGateway()
          ? 0
          : SERVERS_REST_MILLIS;
    if (port.mesh.isSought(lane)) return 0;
    if (!context.power().listens()) return REST_MILLIS;
    return context.hasInbox() ? REST_ON_SCREEN_MILLIS : 0;
  }

  private boolean isGateway() {
    return context.device.enrolment().badge().role() == Role.GATEWAY;
  }

  private static long stallMillis(Lane lane) {
    long roundTrip = lane.knowsRoundTrip() ? lane.roundTripMillis() : UNKNOWN_ROUND_TRIP_MILLIS;
    return Math.max(STALL_MIN_MILLIS, STALL_BASE_MILLIS + STALL_ROUND_TRIPS * roundTrip);
  }
}
