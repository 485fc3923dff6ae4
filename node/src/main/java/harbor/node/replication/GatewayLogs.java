package harbor.node.replication;

import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.replication.LogExchange.Standby;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.Progress;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.time.Timers;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link LogExchange} between a gateway and each home server that it hears, at either end,
 * on their stream if they have one.
 */
public final class GatewayLogs {
  private static final Note<Mark> NOTE = new Note<>("log/", Mark.CODEC);
  private static final String PURPOSE = "logs";
  private static final long SAVE_GAP_MILLIS = 10_000;
  private static final long SEARCH_GAP_MILLIS = 2_000;

  /** While a stream has no exchange yet. */
  private static final long EAGER_GAP_MILLIS = 200;

  /** A stolen gateway can name what does not exist, and must not hold up the venue for good. */
  private static final long STALL_MILLIS = 60_000;

  /** A broadcast lane never closes. The other's reader asks twice in this time. */
  static final long GONE_MILLIS = 65_000;

  /** Talk that has found no room on some hop comes as catch-up, and is new all the same. */
  private static final long NEWS_MILLIS = 15_000;

  /** A backlog that comes by way of other servers may pause for so long. */
  private static final long BACKLOG_GAP_MILLIS = 3_000;

  /** The server at the other end. */
  public record Peer(Neighbour neighbour, LogExchange logs, long openedAt) {
    public DeviceId device() {
      return neighbour.device;
    }

    public LogReader reader() {
      return logs.reader;
    }
  }

  public final NeighbourLogs neighbours;

  private final StoredHistory storage;
  private final StoredLog log;
  private final SealedChannel channel;
  private final Progress progress;
  private final HomeLag homeLag;
  private final Clock clock;
  private final Map<DeviceId, Peer> peers = new LinkedHashMap<>();

  /** The marks that have moved since the last save, by their notes' keys. */
  private final Map<Note<Mark>, Mark> unsaved = new HashMap<>();

  /** At a gateway, the home server that it last dialled, though the line may have failed since. */
  private @Nullable Peer dialled;

  /** This log's end when each neighbour's had been read, since that stream opened. */
  private final Map<UserId, Long> relayedAt = new TreeMap<>();

  /** When the last event of a backlog came. */
  private long fedAt = Timers.LONG_AGO;

  private long searchedAt = Timers.LONG_AGO;
  private long savedAt = Timers.LONG_AGO;

  public GatewayLogs(
      StoredHistory storage,
      StoredLog log,
      Device device,
      SideChannel side,
      Progress progress,
      Clock clock) {
    this.storage = storage;
    this.log = log;
    this.channel =
        new SealedChannel(
            storage, device.id(), new PairwiseMac(device), side, SideChannel.Topic.LOGS, PURPOSE);
    this.progress = progress;
    this.homeLag = progress.homeLag();
    this.clock = clock;
    this.neighbours = new NeighbourLogs(log, channel, this::isLevelWithHomeAsOf);
    if (storage.isHost) channel.receiveWith(this::heard);
  }

  private void heard(byte[] datagram, Neighbour from) {
    if (!storage.isHome && channel.hasRole(from.device, Role.GATEWAY)) {
      neighbours.heard(datagram, from, clock.steadyMillis());
      return;
    }
    Peer peer = peers.get(from.device);
    boolean isOnItsLane = peer != null && peer.neighbour().lane == from.lane;
    if (!isOnItsLane) {
      boolean isStray = peer != null && peer.neighbour().lane.isStream() && !from.lane.isStream();
      peer = storage.isHome && !isStray && isOfTheOtherRole(from) ? open(from) : null;
    }
    if (peer != null) peer.logs().heard(datagram, clock.steadyMillis());
  }

  private boolean isOfTheOtherRole(Neighbour other) {
    return channel.hasRole(other.device, storage.isHome ? Role.GATEWAY : Role.HOME);
  }

  private Peer open(Neighbour other) {
    Note<Mark> key = keyOf(other.device);
    int bytesMax = SideChannel.datagramBytesMax(other.lane) - SealedChannel.OVERHEAD_BYTES;
    LogExchange logs =
        new LogExchange(
            log,
            unsaved.getOrDefault(key, key.readOr(storage.store, Mark.START)),
            LogExchange.Pace.thrifty(bytesMax),
            datagram -> channel.send(datagram, other),
            clock.steadyMillis());
    Peer peer = new Peer(other, logs, clock.steadyMillis());
    peers.put(other.device, peer);
    other.standing().isOnTheLine = other.lane.isStream();
    if (!storage.isHome && other.lane.isStream()) {
      dialled = peer;
      relayedAt.clear();
      neighbours.doubt(clock.steadyMillis());
    }
    return peer;
  }

  /**
   * Tells the home server of gateways whose logs have been read here, each as soon as that server
   * holds all that this one did then.
   */
  public void relay(Collection<UserId> read) {
    if (dialled == null) return;
    for (UserId each : read) relayedAt.putIfAbsent(each, log.arrivals().latestArrival());
    long held = acknowledgedByHome();
    dialled.reader().relayed =
        relayedAt.entrySet().stream()
            .filter(each -> each.getValue() <= held)
            .map(Map.Entry::getKey)
            .limit(LogMessage.RELAYED_MAX)
            .collect(Collectors.toList());
  }

  /** A home server that has lost its whole folder has a new device, and must be shown the mark. */
  private Note<Mark> keyOf(DeviceId other) {
    return NOTE.of(storage.isHome ? other : other.user());
  }

  public static boolean isNew(Event event, StoredHistory storage) {
    return storage.time.venueMillis() - event.clock() < NEWS_MILLIS;
  }

  /** For each group, once it is committed. */
  public void note(Group group) {
    if (peers.isEmpty() && !neighbours.areAny()) return;
    for (Arrival each : group.stored) {
      if (each.bulk() && !isNew(each.event(), storage)) fedAt = clock.steadyMillis();
      Neighbour from = each.from();
      Peer peer = from == null ? null : peers.get(from.device);
      // Off a stream, anyone may have spoken in its name.
      if (from != null
          && peer != null
          && from.lane == peer.neighbour().lane
          && from.lane.isStream()) peer.logs().source.noteTheirs(ShortId.of(each.event().id()));
    }
    for (Placed each : group.placed) {
      long arrival = log.arrivals().arrivalOf(each.id());
      neighbours.notePlaced(ShortId.of(each.id()), arrival, clock.steadyMillis());
      for (Peer peer : peers.values())
        peer.logs().source.notePlaced(ShortId.of(each.id()), arrival, clock.steadyMillis());
    }
  }

  /** Call it after each commit. Returns when it must be called again. */
  public long advance() {
    if (!storage.isHost) return Timers.NEVER;
    long now = clock.steadyMillis();
    peers.values().removeIf(each -> isGone(each.neighbour()));
    long dueAt = Math.min(searchIfDue(now), neighbours.advance(now));
    boolean isFed = now - fedAt < BACKLOG_GAP_MILLIS;
    for (Peer each : peers.values()) {
      each.logs().setStandby(standbyOf(each.neighbour(), isFed));
      Mark before = each.reader().mark();
      boolean wasLevel = each.reader().wasLevel();
      dueAt = Math.min(dueAt, each.logs().advance(now));
      if (!wasLevel && each.reader().wasLevel()) forgetEarlierWord(each);
      if (each.neighbour().lane.isStream()) vouchIfLevel(each, isFed, now);
      if (!before.equals(each.reader().mark()))
        unsaved.put(keyOf(each.device()), each.reader().mark());
    }
    if (dialled != null) dialled.reader().review(now);
    return dueAt;
  }

  private static @Nullable Standby standbyOf(Neighbour other, boolean isFed) {
    return other.isStandby()
        ? new Standby(other.leastRoundTripMillis(), isFed || other.isBehindAQueue())
        : null;
  }

  private static boolean isGone(Neighbour other) {
    return !other.lane.isOpen() || (other.lane.isBroadcast() && other.silentMillis() > GONE_MILLIS);
  }

  /** Under steady talk no moment is quiet, so sync by itself may never find the two level. */
  private void vouchIfLevel(Peer peer, boolean isFed, long now) {
    Neighbour other = peer.neighbour();
    boolean isLevel =
        peer.reader().wasLevel()
            && !peer.reader().isBehind(now)
            && !homeLag.isHomeBehind()
            && !isFed;
    other.standing().isLevelByLog = isLevel;
    long heardAt = now - other.silentMillis();
    if (isLevel)
      progress.noteLevelWith(other, peer.reader().levelAsOf(heardAt, other.lane.roundTripMillis()));
  }

  /** It may have lost what it once counted. A home server speaks for the others too. */
  private void forgetEarlierWord(Peer peer) {
    progress.forgetGaps(
        each ->
            storage.isHome
                ? each.user().equals(peer.device().user())
                : channel.hasRole(each, Role.HOME),
        peer.openedAt());
  }

  private long searchIfDue(long now) {
    if (now - searchedAt >= (seeksHome() ? EAGER_GAP_MILLIS : SEARCH_GAP_MILLIS)) {
      searchedAt = now;
      for (Neighbour each : channel.side().neighbours()) consider(each);
    }
    return seeksHome() ? searchedAt + EAGER_GAP_MILLIS : Timers.NEVER;
  }

  private boolean seeksHome() {
    return !storage.isHome
        && homeLag.hearsHome()
        && (dialled == null || !dialled.neighbour().lane.isOpen());
  }

  private void consider(Neighbour other) {
    boolean isStream = other.lane.isStream();
    // Whoever has dialled begins. Elsewhere neither can tell that the other has started again.
    if (isGone(other) || (isStream && storage.isHome)) return;
    if (other.lane.isBroadcast() && !storage.isHome && homeLag.hearsHome()) return;
    // What an earlier stream showed says nothing of this one.
    if (isStream && dialled != null && dialled.neighbour().lane != other.lane) dialled = null;
    if (isStream && storage.history().enrolments(other.device).isEmpty()) other.askWhoItIs();
    Peer known = peers.get(other.device);
    boolean isBetter = known == null || (isStream && !known.neighbour().lane.isStream());
    if (isBetter && isOfTheOtherRole(other)) open(other);
  }

  public void overslept() {
    for (Peer each : peers.values()) {
      each.reader().doubt(clock.steadyMillis());
      each.neighbour().standing().isLevelByLog = false;
    }
  }

  /** If the commit fails, a later exchange only has more to read. */
  public void write() {
    log.write();
    if (unsaved.isEmpty() || clock.steadyMillis() - savedAt < SAVE_GAP_MILLIS) return;
    savedAt = clock.steadyMillis();
    unsaved.forEach((key, mark) -> key.write(storage.store, mark));
    unsaved.clear();
  }

  /** At a gateway, the other end of its stream. */
  public @Nullable Neighbour home() {
    return dialled != null && dialled.neighbour().lane.isOpen() ? dialled.neighbour() : null;
  }

  /** At a gateway, an arrival number all of whose events its home server has said that it holds. */
  public long acknowledgedByHome() {
    return dialled == null ? ArrivalOrder.START : dialled.logs().source.acknowledged();
  }

  public Collection<Peer> peers() {
    return peers.values();
  }

  /** Whether a server has named an event that this one lacks, or has ids that it has not read. */
  public boolean isBehind() {
    long now = clock.steadyMillis();
    for (Peer each : peers.values()) {
      // The carrier's log stands for the venue, and one that stands by may be long in the reading.
      boolean counts =
          !storage.isHome || !each.neighbour().isStandby() || each.reader().lacksNamedEvents();
      if (counts && isAhead(each, now)) return true;
    }
    return dialled != null && dialled.reader().lacksNamedEvents() && dialled.reader().isBehind(now);
  }

  /** For how long an event that this server has named has been lacking, with no backlog coming. */
  public long stalledMillis(DeviceId other) {
    Peer peer = peers.get(other);
    if (peer == null || !peer.reader().lacksNamedEvents()) return 0;
    return clock.steadyMillis() - Math.max(fedAt, peer.reader().stalledSince());
  }

  public boolean isLevelWith(DeviceId other) {
    Peer peer = peers.get(other);
    return peer != null && peer.reader().isLevel();
  }

  /** Whether this server holds all that the other did at that time. */
  public boolean isLevelAsOf(Peer peer, long millis) {
    if (!peer.reader().wasLevel()) return false;
    Neighbour other = peer.neighbour();
    long heardAt = clock.steadyMillis() - other.silentMillis();
    return peer.openedAt() >= millis
        || (other.lane.isStream()
            && peer.reader().levelAsOf(heardAt, other.lane.roundTripMillis()) >= millis);
  }

  private boolean isLevelWithHomeAsOf(long millis) {
    return dialled != null && isLevelAsOf(dialled, millis);
  }

  public boolean isAhead(Peer peer, long now) {
    return peer.reader().isBehind(now)
        && (!storage.isHome || now - peer.reader().progressAt() < STALL_MILLIS);
  }

  /** Whether a gateway has a stream, and holds all that the home server has told it of. */
  public boolean isLevelWithHome() {
    return dialled != null && dialled.neighbour().lane.isOpen() && dialled.reader().isLevel();
  }

  /** The same of a stream that has closed. What was lacking then may have come since. */
  public boolean wasLevelWhenItsLineFailed() {
    return dialled != null
        && homeLag.hasLostTheLineTo(dialled.neighbour())
        && dialled.reader().isLevel();
  }
}
