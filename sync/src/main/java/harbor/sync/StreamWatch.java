package harbor.sync;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.ArrayList;

/** A stream whose path has gone does not close. It just stalls, and only silence tells. */
final class StreamWatch {
  private static final long KEEP_ALIVE_MILLIS = 2_000;
  private static final long STALL_MIN_MILLIS = 6_500;

  /** A keep-alive's gap and a frame's time on a thin line, and then a segment lost twice. */
  private static final long STALL_BASE_MILLIS = 4_500;

  private static final int STALL_ROUND_TRIPS = 4;

  /** The longest round trip that must work. */
  private static final int UNKNOWN_ROUND_TRIP_MILLIS = 5_000;

  private static final long WATCH_MILLIS = 500;

  private final Port port;
  private final Timers.Alarm watch;

  StreamWatch(Port port, SyncContext context) {
    this.port = port;
    this.watch = context.timers.alarm(this::watch);
  }

  void start() {
    watch.after(0);
  }

  private void watch() {
    for (LaneHandler handler : new ArrayList<>(port.stations.values())) {
      Lane lane = handler.lane;
      if (lane.silentMillis() > stallMillis(lane)) {
        port.peerLeft(lane.peer);
        port.link.hangUp(lane.peer);
      } else if (lane.idleMillis() >= KEEP_ALIVE_MILLIS) {
        lane.ping();
      }
    }
    if (port.stations.isEmpty()) port.link.dial();
    watch.after(WATCH_MILLIS);
  }

  private static long stallMillis(Lane lane) {
    long roundTrip = lane.knowsRoundTrip() ? lane.roundTripMillis() : UNKNOWN_ROUND_TRIP_MILLIS;
    return Math.max(STALL_MIN_MILLIS, STALL_BASE_MILLIS + STALL_ROUND_TRIPS * roundTrip);
  }
}
