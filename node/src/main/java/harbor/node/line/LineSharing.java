package harbor.node.line;

import harbor.node.commit.DiskProbe;
import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.line.CarrierElection.Beat;
import harbor.node.line.CarrierElection.Line;
import harbor.node.recovery.Standing;
import harbor.node.replication.GatewayLogs;
import harbor.node.replication.SealedChannel;
import harbor.room.event.Device;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.Progress;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Has one copy of the venue's events cross to the home server, however many gateways have a stream.
 * The other streams stand by, and go on with all that is not events. See docs/line.md.
 */
public final class LineSharing {
  private static final String PURPOSE = "carrier";

  // What is said on a stream, which needs no seal.
  private static final byte CARRIES = 0;
  private static final byte STANDS_BY = 1;
  private static final byte IS_TO_CARRY = 2;

  /** With fewer events than this in so long, copies cost less than beats. */
  private static final int BUSY_EVENTS = 3;

  private static final long BUSY_SPAN_MILLIS = 5_000;

  /** Talk that sets in while all streams carry fills a thin line for seconds. */
  private static final long BUSY_LASTS_MILLIS = 60_000;

  /** A home server that is well is never silent for longer, beyond the line's own delay. */
  private static final long SILENCE_MILLIS = 2_600;

  /** For an event that the log has named, while the carrier says that it has all. */
  private static final long PATIENCE_MILLIS = 5_000;

  /** The same, whatever the carrier says. */
  private static final long PATIENCE_MILLIS_MAX = 60_000;

  private static final long DISTRUST_MILLIS = 300_000;
  private static final long GATEWAYS_FRESH_MILLIS = 1_000;
  private static final int UNKNOWN_HOME = 0;

  private final StoredHistory storage;
  private final DeviceId self;
  private final SideChannel side;
  private final SealedChannel channel;
  private final Progress progress;
  private final GatewayLogs logs;
  private final Standing standing;
  private final DiskProbe disk;
  private final Timers timers;
  private final Timers.Alarm review;
  private final CarrierElection election;
  private final DecayingCounter events;
  private List<Neighbour> gateways = List.of();
  private long gatewaysAt = Timers.LONG_AGO;
  private @Nullable Lane standsByOn;
  private boolean isCarrierFilling;
  private long busyAt = Timers.LONG_AGO;
  private long beatAt = Timers.LONG_AGO;
  private long excusedAt = Timers.LONG_AGO;
  private long distrustedAt = Timers.LONG_AGO;

  public LineSharing(
      StoredHistory storage,
      Device device,
      SideChannel side,
      Progress progress,
      GatewayLogs logs,
      Standing standing,
      DiskProbe disk) {
    this.storage = storage;
    this.self = device.id();
    this.side = side;
    this.progress = progress;
    this.logs = logs;
    this.standing = standing;
    this.disk = disk;
    this.timers = side.timers;
    this.channel =
        new SealedChannel(
            storage, self, new PairwiseMac(device), side, SideChannel.Topic.CARRIER, PURPOSE);
    this.review = timers.alarm(storage.isHome ? this::reviewAtHome : this::reviewAtGateway);
    this.election =
        new CarrierElection(timers, new Random(self.hashCode() + storage.time.venueMillis()));
    this.events = new DecayingCounter(timers, BUSY_SPAN_MILLIS);
    if (!storage.isHost) return;
    side.receiveWith(SideChannel.Topic.STANDBY, this::heardOnStream);
    if (!storage.isHome) channel.receiveWith(this::heardBeat);
  }

  public void streamOpened() {
    if (storage.isHost && !storage.isHome) review.within(0);
  }

  /** For each group, once it is committed. */
  public void note(Group group) {
    if (!storage.isHost || storage.isHome || group.stored.isEmpty()) return;
    // What is lacking may be in that queue, and a second carrier would only fill the line.
    if (group.stored.stream().anyMatch(each -> each.bulk() && each.cameBy(Link.Medium.WIFI)))
      excusedAt = timers.now();
    events.add(group.stored.size());
    if (events.count() < BUSY_EVENTS) return;
    if (!isBusy()) review.within(0);
    busyAt = timers.now();
  }

  private boolean isBusy() {
    return timers.since(busyAt) < BUSY_LASTS_MILLIS;
  }

  /**
   * The server to ask for old events: one on the local network, if the carrier is not empty too.
   */
  @Nullable Neighbour nearestSource() {
    Neighbour home = logs.home();
    boolean isNear = home == null || (home.isStandby() && !isCarrierFilling);
    return isNear && !gateways().isEmpty() ? gateways().get(0) : home;
  }

  private void heardOnStream(byte[] word, Neighbour from) {
    if (!from.lane.isStream() || from.lane.link.joinsHomes() || word.length != 1) return;
    if (storage.isHome) progress.setStandby(from, word[0] == STANDS_BY);
    else if (word[0] == IS_TO_CARRY) distrustedAt = timers.now();
    review.within(CarrierElection.BEAT_MILLIS);
  }

  private void heardBeat(byte[] datagram, Neighbour from) {
    if (!isGatewayOnTheNetwork(from)) return;
    Beat beat = Beat.decode(datagram);
    if (!election.heard(beat)) return;
    for (Neighbour each : gateways())
      if (each.lane != from.lane && !each.device.equals(beat.line().gateway()))
        channel.send(datagram, each);
    if (standsByOn == null) review.within(0);
  }

  private boolean isGatewayOnTheNetwork(Neighbour other) {
    return other.lane.link.medium() == Link.Medium.WIFI
        && channel.hasRole(other.device, Role.GATEWAY);
  }

  private List<Neighbour> gateways() {
    if (timers.since(gatewaysAt) >= GATEWAYS_FRESH_MILLIS) {
      gatewaysAt = timers.now();
      gateways = side.neighbours();
      gateways.removeIf(each -> !isGatewayOnTheNetwork(each));
    }
    return gateways;
  }

  private void reviewAtGateway() {
    Lane stream = side.streams().stream().findFirst().orElse(null);
    if (standsByOn != stream) standsByOn = null;
    if (stream == null) return;
    Neighbour home = stream.neighbourTable.lastHeard();
    Line own = lineOf(stream, home);
    boolean standsBy = hasCarrier(own, home);
    if (standsBy != (standsByOn != null))
      SideChannel.send(
          SideChannel.Topic.STANDBY, stream, new byte[] {standsBy ? STANDS_BY : CARRIES});
    standsByOn = standsBy ? stream : null;
    if (home != null) progress.setStandby(home, standsBy);

    if (standsBy) {
      beatAt = Timers.LONG_AGO;
      long lapseMillis = election.nextLapseAt() - timers.now();
      review.within(Math.min(lapseMillis, CarrierElection.BEAT_MILLIS / (home == null ? 20 : 1)));
    } else if (isBusy() || !own.isLevel()) {
      beatIfDue(own, stream);
    }
  }

  private Line lineOf(Lane stream, @Nullable Neighbour home) {
    return new Line(
        self,
        home == null ? UNKNOWN_HOME : home.device.user().number(),
        stream.knowsRoundTrip() ? stream.roundTripMillis() : 0,
        standing.completeness().isFilling(),
        logs.isLevelWithHome());
  }

  private boolean hasCarrier(Line own, @Nullable Neighbour home) {
    boolean hasBeaten = timers.since(beatAt) < 2 * CarrierElection.BEAT_MILLIS;
    List<Line> carriers =
        election.preferredTo(
            own,
            hasBeaten,
            other ->
                other == own.home()
                    || other == UNKNOWN_HOME
                    || own.home() == UNKNOWN_HOME
                    || standing.home.isInTouchWith(other));
    isCarrierFilling = carriers.stream().allMatch(Line::isFilling);
    if (carriers.isEmpty() || !carriers.stream().allMatch(Line::isLevel)) excusedAt = timers.now();
    if (standsByOn != null && home != null && isLetDown(home)) distrustedAt = timers.now();
    return !carriers.isEmpty() && timers.since(distrustedAt) >= DISTRUST_MILLIS;
  }

  /** The carrier may reach this node with its beats and not with its events, or may lie. */
  private boolean isLetDown(Neighbour other) {
    long stalledMillis = logs.stalledMillis(other.device);
    return stalledMillis >= PATIENCE_MILLIS_MAX
        || Math.min(stalledMillis, timers.since(excusedAt)) >= PATIENCE_MILLIS;
  }

  private void beatIfDue(Line own, Lane stream) {
    boolean works =
        disk.canStore() && stream.silentMillis() < SILENCE_MILLIS + 2L * stream.roundTripMillis();
    if (works && timers.since(beatAt) >= CarrierElection.BEAT_MILLIS) {
      beatAt = timers.now();
      byte[] beat = election.beat(own).encode();
      for (Neighbour each : gateways()) channel.send(beat, each);
    }
    review.within(CarrierElection.BEAT_MILLIS - (works ? timers.since(beatAt) : 0));
  }

  private void reviewAtHome() {
    for (GatewayLogs.Peer each : logs.peers())
      if (!each.neighbour().isStandby() && !each.reader().isLevel()) excusedAt = timers.now();
    for (Lane stream : side.streams()) {
      Neighbour gateway = stream.neighbourTable.lastHeard();
      if (gateway == null || !gateway.isStandby()) continue;
      review.within(CarrierElection.BEAT_MILLIS);
      if (!isLetDown(gateway)) continue;
      progress.setStandby(gateway, false);
      SideChannel.send(SideChannel.Topic.STANDBY, stream, new byte[] {IS_TO_CARRY});
    }
  }
}
