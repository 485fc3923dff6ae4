package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;

/**
 * Whether a peer passes events on, and telling it whether this node does. A node that cannot store,
 * or whose own thread hangs, keeps its connections, so its peers would go on relying on it. A peer
 * that restarts comes back on a new lane, with nothing held against it.
 */
final class PeerHealth {
  /** A disk that is nearly full fails and recovers by turns, and peers must not follow each. */
  private static final long RECOVERY_MILLIS = 10_000;

  private static final long REPEAT_MILLIS_MIN = 1_000;
  private static final long REPEAT_MILLIS_MAX = 60_000;

  /** A true failure is repeated while it lasts. One that is not was forged, or its end was lost. */
  private static final long FAILURE_MEMORY_MILLIS = 5 * REPEAT_MILLIS_MAX;

  private static final long SILENCE_MILLIS = 30_000;
  private static final long PING_GAP_MILLIS = 4_000;
  private static final int PINGS_MAX = 6;

  private final Lane lane;
  private final SyncContext context;
  private final Timers.Alarm tell;
  private final Timers.Alarm check;
  private long repeatMillis;
  private boolean saidFailing;
  private int pings;
  private long peerFailedAt = Timers.LONG_AGO;
  private boolean working = true;

  PeerHealth(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.tell = context.timers.alarm(this::tell);
    this.check = context.timers.alarm(this::check);
    if (!context.canStore()) ownStorageChanged();
  }

  boolean isWorking() {
    return working;
  }

  void ownStorageChanged() {
    if (!context.canStore() && saidFailing) {
      tell.within(repeatMillis);
      return;
    }
    repeatMillis = Math.max(REPEAT_MILLIS_MIN, lane.roundTripMillis());
    tell.after(context.canStore() ? RECOVERY_MILLIS : 0);
  }

  void heard(Item item) {
    pings = 0;
    check.cancel();
    if (item instanceof Item.Storage storage) {
      if (!storage.works() || peerFailedAt != Timers.LONG_AGO) lane.notePeerDropped();
      peerFailedAt = storage.works() ? Timers.LONG_AGO : context.timers.now();
    }
    review();
  }

  /**
   * Finds out whether a silent peer is still there. Only on Wi-Fi: a silent stream is closed, and
   * on Bluetooth a node keeps several neighbours anyway.
   */
  void checkIfSilent() {
    if (lane.link.medium() == Link.Medium.WIFI
        && lane.silentMillis() >= SILENCE_MILLIS
        && !check.isSet()) check();
  }

  private void check() {
    if (!lane.isOpen()) return;
    lane.ping();
    if (pings++ < PINGS_MAX) check.after(Math.max(PING_GAP_MILLIS, lane.roundTripMillis()));
    review();
  }

  private void review() {
    boolean peerStores = context.timers.since(peerFailedAt) > FAILURE_MEMORY_MILLIS;
    boolean now = peerStores && pings <= PINGS_MAX;
    if (now != working) lane.link.setWorking(lane.peer, now);
    working = now;
  }

  /** Frames may be lost, so a failure is repeated while it lasts, and its end a few times. */
  private void tell() {
    if (!lane.isOpen()) return;
    saidFailing = !context.canStore();
    lane.send(Priority.CONTROL, new Item.Storage(context.canStore()));
    if (saidFailing || (repeatMillis < REPEAT_MILLIS_MAX && !lane.isStream()))
      tell.after(repeatMillis);
    repeatMillis = Math.min(2 * repeatMillis, REPEAT_MILLIS_MAX);
  }
}
