package harbor.node.line;

import harbor.node.carry.Past;
import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.line.NeedsMessage.Urgency;
import harbor.node.recovery.Standing;
import harbor.node.replication.GatewayLogs;
import harbor.node.replication.SealedChannel;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.held.Holdings;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.pull.Pull;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Between servers, gets what new talk rests on ahead of any backlog. See docs/line.md. */
public final class TalkNeeds implements GuestRooms.Host {
  private static final String PURPOSE = "needs";

  private static final long IDLE_MILLIS = 120_000;
  private static final long NEW_MILLIS = 1_500;

  private final StoredHistory storage;
  private final Holdings holdings;
  private final SealedChannel channel;
  private final Timers timers;
  private final Standing standing;
  private final LineSharing line;
  private final NeedsFetcher fetcher;
  public final GuestRooms guestRooms;
  private final Map<Lane, NeedsServer> servers = new LinkedHashMap<>();

  public TalkNeeds(
      StoredHistory storage,
      Holdings holdings,
      Device device,
      SideChannel side,
      Standing standing,
      LineSharing line) {
    this.standing = standing;
    this.line = line;
    this.storage = storage;
    this.holdings = holdings;
    this.timers = side.timers;
    this.channel =
        new SealedChannel(
            storage, device.id(), new PairwiseMac(device), side, SideChannel.Topic.NEEDS, PURPOSE);
    this.fetcher =
        new NeedsFetcher(storage.store.events(), storage::history, timers, channel::send);
    this.guestRooms = new GuestRooms(this, fetcher, timers, channel::send);
    if (storage.isHost) channel.receiveWith(this::heard);
  }

  @Override
  public boolean isCatchingUp() {
    return storage.isHost && !storage.isHome && standing.completeness().isBehind();
  }

  @Override
  public @Nullable Neighbour source() {
    return standing.completeness().missing() < Pull.FAR_BEHIND_FROM ? null : line.nearestSource();
  }

  private void heard(byte[] datagram, Neighbour from) {
    if (!isServerOnANetwork(from)) return;
    NeedsMessage message = NeedsMessage.decode(datagram);
    if (message instanceof NeedsMessage.Request request) {
      Past past = new Past(storage.store.events(), storage::history);
      servers.computeIfAbsent(from.lane, lane -> new NeedsServer(lane, past, timers)).take(request);
    } else if (message instanceof NeedsMessage.Question question) {
      for (NeedsMessage part : GuestRooms.answer(question, holdings, storage.history()))
        channel.send(part.encode(), from);
    } else if (message instanceof NeedsMessage.Names names) {
      guestRooms.heard(names, from);
    }
  }

  private boolean isServerOnANetwork(Neighbour other) {
    return other.lane.link.medium() != Link.Medium.BLUETOOTH
        && (channel.hasRole(other.device, Role.GATEWAY)
            || channel.hasRole(other.device, Role.HOME));
  }

  /** For each group, once it is committed. */
  public void note(Group group) {
    if (!storage.isHost) return;
    for (Arrival each : group.orphans) fetcher.orphaned(each.event());
    for (List<Arrival> arrivals : List.of(group.orphans, group.stored))
      arrivals.forEach(this::note);
    servers
        .entrySet()
        .removeIf(each -> !each.getKey().isOpen() || each.getValue().idleMillis() > IDLE_MILLIS);
    for (Placed each : group.placed) {
      fetcher.placed(each.id());
      for (NeedsServer server : servers.values()) server.placed(each.id());
    }
  }

  private void note(Arrival arrival) {
    Event event = arrival.event();
    fetcher.came(event);
    Neighbour from = arrival.from();
    if (from == null || (arrival.bulk() && !GatewayLogs.isNew(event, storage))) return;
    if (holdings.isPlaced(event.id()) || !isServerOnANetwork(from)) return;
    boolean isUrgent = Priority.isUrgent(event, holdings);
    Neighbour source = standing.completeness().isFilling() ? source() : null;
    // An empty store lacks the past of all talk, and most rooms have no reader here yet.
    if (source == null
        || isUrgent
        || (event instanceof RoomEvent talk && guestRooms.wants(talk.roomHint())))
      fetcher.pursue(
          event,
          new NeedsFetcher.Errand(
              source == null ? from : source,
              isUrgent ? Urgency.ANNOUNCEMENT : urgencyOfTalk(arrival, from)));
  }

  /** What a stream has pushed is new however long it took, since the line may be thin. */
  private Urgency urgencyOfTalk(Arrival arrival, Neighbour from) {
    boolean wasPushed = from.lane.isStream() && !arrival.bulk() && !arrival.repaired();
    long ageMillis = storage.time.venueMillis() - arrival.event().clock();
    return wasPushed || ageMillis < NEW_MILLIS + 2L * from.lane.roundTripMillis()
        ? Urgency.NEW_TALK
        : Urgency.LATE_TALK;
  }
}
