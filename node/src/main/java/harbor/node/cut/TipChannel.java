package harbor.node.cut;

import harbor.node.commit.StoredHistory;
import harbor.node.replication.SealedChannel;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Carries {@link TipMessage}s between neighbours. */
public final class TipChannel {
  private static final String PURPOSE = "tips";

  /** More than an answer has besides its hints. */
  private static final int OVERHEAD_BYTES = 48;

  private static final long QUIET_MILLIS = 10_000;
  private static final long PROBE_GAP_MILLIS = 4_000;

  /** It asks for the tips of nobody. */
  private static final TipMessage PROBE =
      new TipMessage.Question(0, new CutScope(CutScope.Extent.CHAINS, EventId.VENUE, List.of()));

  private final StoredHistory storage;
  private final SideChannel side;
  private final SealedChannel channel;
  private long probedAt = Timers.LONG_AGO;
  private long vouchedAt = Timers.LONG_AGO;

  public TipChannel(StoredHistory storage, Device device, SideChannel side) {
    this.storage = storage;
    this.side = side;
    this.channel =
        new SealedChannel(
            storage, device.id(), new PairwiseMac(device), side, SideChannel.Topic.TIPS, PURPOSE);
  }

  void receiveWith(BiConsumer<TipMessage, Neighbour> receiver) {
    channel.receiveWith(
        (body, from) -> receiver.accept(TipMessage.read(new WireReader(body)), from));
  }

  /** The gateways and home servers among the neighbours, as heard on each lane. */
  public Map<DeviceId, List<Neighbour>> serversNear() {
    Map<DeviceId, List<Neighbour>> near = new LinkedHashMap<>();
    for (Neighbour each : side.neighbours())
      if (isServer(each.device))
        near.computeIfAbsent(each.device, same -> new ArrayList<>()).add(each);
    return near;
  }

  /**
   * For how long no such neighbour has been heard, if there is one. A gateway on a quiet radio says
   * nothing for minutes, so after a while it is probed. A gateway with no line hears nothing from
   * the home server of what it lacks, so it counts only a server's word that it is level.
   */
  public OptionalLong silentMillis(boolean ofServers) {
    List<Neighbour> company =
        side.neighbours().stream()
            .filter(each -> !ofServers || isServer(each.device))
            .sorted(Comparator.comparingLong(Neighbour::silentMillis))
            .collect(Collectors.toList());
    if (company.isEmpty()) return OptionalLong.empty();
    long silent = needsAWord() ? side.timers.since(vouchedAt) : company.get(0).silentMillis();
    if (silent > QUIET_MILLIS && side.timers.since(probedAt) > PROBE_GAP_MILLIS) {
      probedAt = side.timers.now();
      List<Neighbour> online = needsAWord() ? onlineServers() : List.of();
      for (Neighbour each : online.isEmpty() ? company.subList(0, 1) : online) send(PROBE, each);
    }
    return OptionalLong.of(silent);
  }

  /** Takes a probe or its answer, which nobody passes on. Returns false for any other message. */
  boolean takeProbe(TipMessage message, Neighbour from, BooleanSupplier mayLackEvents) {
    if (message.round() != PROBE.round()) return false;
    if (message instanceof TipMessage.Question && storage.isHost) {
      boolean followsADoubter =
          needsAWord()
              && !onlineServers().isEmpty()
              && side.timers.since(vouchedAt) > 2 * QUIET_MILLIS;
      boolean isLevel = !mayLackEvents.getAsBoolean() && !followsADoubter;
      send(new TipMessage.Tips(PROBE.round(), isLevel, null, List.of()), from);
    } else if (message instanceof TipMessage.Tips tips
        && tips.isVouchedFor()
        && isServer(from.device)) {
      vouchedAt = probedAt;
    }
    return true;
  }

  private boolean needsAWord() {
    return storage.isHost
        && !storage.isHome
        && side.neighbours().stream().noneMatch(each -> each.lane.isStream());
  }

  private List<Neighbour> onlineServers() {
    return side.neighbours().stream()
        .filter(each -> each.saysOnline() && isServer(each.device))
        .collect(Collectors.toList());
  }

  public boolean isServer(DeviceId device) {
    return channel.hasRole(device, Role.GATEWAY) || channel.hasRole(device, Role.HOME);
  }

  static int hintsMaxFor(Neighbour to) {
    int fit = (SideChannel.datagramBytesMax(to.lane) - OVERHEAD_BYTES) / Integer.BYTES;
    return Math.min(TipMessage.HINTS_MAX, fit);
  }

  void send(TipMessage message, Neighbour to) {
    WireWriter content = new WireWriter();
    message.write(content);
    channel.send(content.toBytes(), to);
  }
}
