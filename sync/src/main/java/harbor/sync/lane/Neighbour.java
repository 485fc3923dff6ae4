package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.time.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another node, as heard on one lane. Its name is its own claim. */
public final class Neighbour {
  private static final long LATE_MEMORY_MILLIS = 120_000;

  /** Whoever carries to the internet is a bridge, and says so about six times in this span. */
  private static final long ONLINE_MEMORY_MILLIS = 30_000;

  private static final long ASLEEP_MEMORY_MILLIS = 30_000;
  private static final long QUEUE_MILLIS = 250;

  public final Lane lane;
  public final DeviceId device;
  private @Nullable PeerSyncState peerSyncState;

  private final Timers timers;
  private final long metAt;
  private long heardAt;
  private long gaveCatchUpAt = Timers.LONG_AGO;
  private long parcelledRushAt = Timers.LONG_AGO;
  private long onlineAt = Timers.LONG_AGO;
  private long asleepAt = Timers.LONG_AGO;
  private boolean backlogged;
  private boolean speaker;
  private boolean real;
  private int frameCount;
  private long questionedAt = Timers.LONG_AGO;
  private long lateAt = Timers.LONG_AGO;
  private long lastRoundTripMillis;
  private long leastRoundTripMillis = Timers.NEVER;

  Neighbour(Lane lane, DeviceId device, Timers timers) {
    this.lane = lane;
    this.device = device;
    this.timers = timers;
    this.metAt = timers.now();
  }

  void heard(Frame frame) {
    heardAt = timers.now();
    backlogged = frame.backlogged();
    frameCount++;
    for (Item item : frame.items()) {
      if (item instanceof Item.Share || (item instanceof Item.Slice slice && slice.bulk()))
        gaveCatchUpAt = heardAt;
      if (item instanceof Item.Share share && share.isOfRush()) parcelledRushAt = heardAt;
      if (item instanceof Item.Presence presence) {
        speaker = presence.office().isHub() || presence.office() == Item.Office.BRIDGE;
        onlineAt = presence.reachesInternet() ? heardAt : Timers.LONG_AGO;
      }
    }
  }

  /** Asks for its enrolment, without which no seal between the two can be made or checked. */
  public void askWhoItIs() {
    askWhoIs(device);
  }

  public void askWhoIs(DeviceId other) {
    if (timers.since(questionedAt) < lane.roundTripMillis()) return;
    questionedAt = timers.now();
    lane.send(Priority.CONTROL, new Item.WhoIs(address(), List.of(other)));
  }

  /** News came in this name. If it was signed in it too, the name is not made up. */
  void brought(Event event) {
    real |= event instanceof RoomEvent signed && signed.device().equals(device);
  }

  /** It answered a ping late: because of a queue, or to make this node slow down. */
  void wasLate() {
    lateAt = timers.now();
  }

  boolean isReal() {
    return real;
  }

  public boolean isDependable() {
    return real && timers.since(lateAt) > LATE_MEMORY_MILLIS;
  }

  void setAsleep(boolean asleep) {
    asleepAt = asleep ? timers.now() : Timers.LONG_AGO;
  }

  /** Whether it has said that it hears few broadcasts, and has no other way to get events. */
  public boolean isAsleep() {
    return timers.since(asleepAt) < ASLEEP_MEMORY_MILLIS;
  }

  public boolean saysOnline() {
    return timers.since(onlineAt) < ONLINE_MEMORY_MILLIS;
  }

  public boolean hasSaidOnlineWithin(long millis) {
    return saysOnline() && timers.since(onlineAt) <= millis;
  }

  /** How many of its frames have been heard. */
  public int frameCount() {
    return frameCount;
  }

  public long silentMillis() {
    return timers.since(heardAt);
  }

  public boolean gaveCatchUpWithin(long millis) {
    return timers.since(gaveCatchUpAt) <= millis;
  }

  /** A pause of over a round trip may only be the wait for a shortage to be reported. */
  public boolean isParcellingRush() {
    return timers.since(parcelledRushAt) < lane.bulkRoundTripMillis() * 3L / 2;
  }

  public long knownMillis() {
    return timers.since(metAt);
  }

  /** Whether it is still working through earlier requests for catch-up. */
  public boolean isBacklogged() {
    return backlogged && lane.isBusy() && silentMillis() < lane.roundTripMillis() + 1_000;
  }

  /** How to name it in an item: not at all, where nobody else listens. */
  public @Nullable DeviceId address() {
    return lane.isBroadcast() ? device : null;
  }

  /** Whether it last said that it is a hub or a bridge. */
  public boolean isSpeaker() {
    return speaker;
  }

  /** Made when it is first wanted, since most neighbours in a crowd are never compared with. */
  public PeerSyncState standing() {
    if (peerSyncState == null) peerSyncState = new PeerSyncState();
    return peerSyncState;
  }

  /** Whether the last comparison of whole stores with it was let go. */
  public boolean isApart() {
    return peerSyncState != null && peerSyncState.apart;
  }

  /** See {@link PeerSyncState#isLevelByLog}. */
  public boolean isLevelByLog() {
    return peerSyncState != null && peerSyncState.isLevelByLog;
  }

  /** On a stream: of the last pong, and the least of all. */
  void noteRoundTrip(long millis) {
    lastRoundTripMillis = millis;
    leastRoundTripMillis = Math.min(leastRoundTripMillis, millis);
  }

  public long leastRoundTripMillis() {
    return Math.min(leastRoundTripMillis, lane.roundTripMillis());
  }

  /** Whether its last pong on a stream came late, so that the line is most likely full. */
  public boolean isBehindAQueue() {
    return lastRoundTripMillis > leastRoundTripMillis() * 3 / 2 + QUEUE_MILLIS;
  }

  /** See {@link PeerSyncState#isStandby}. */
  public boolean isStandby() {
    return peerSyncState != null && peerSyncState.isStandby;
  }

  /** Whether it has said that it is a gateway or a home server. */
  public boolean saysServer() {
    return peerSyncState != null && peerSyncState.appetite.wantsAll();
  }
}
