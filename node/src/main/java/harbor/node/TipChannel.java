package harbor.node;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Carries {@link TipMessage}s between neighbours, sealed as receipts are: names can be forged. */
final class TipChannel {
  private static final String PURPOSE = "tips";

  /** More than an answer has besides its hints. */
  private static final int OVERHEAD_BYTES = 32;

  private static final long QUIET_MILLIS = 10_000;

  private final StoredHistory storage;
  private final DeviceId self;
  private final SideChannel side;
  private final PairwiseMac mac;
  private long promptedAt = Timers.LONG_AGO;

  TipChannel(StoredHistory storage, Device device, SideChannel side) {
    this.storage = storage;
    this.self = device.id();
    this.side = side;
    this.mac = new PairwiseMac(device);
  }

  void receiveWith(BiConsumer<TipMessage, Neighbour> receiver) {
    side.receiveWith(
        SideChannel.Topic.TIPS,
        (datagram, from) -> {
          TipMessage message = open(datagram, from);
          if (message != null) receiver.accept(message, from);
        });
  }

  /** The gateways and home servers among the neighbours, as heard on each lane. */
  Map<DeviceId, List<Neighbour>> serversNear() {
    Map<DeviceId, List<Neighbour>> near = new LinkedHashMap<>();
    for (Neighbour each : side.neighbours())
      if (isServer(each.device))
        near.computeIfAbsent(each.device, same -> new ArrayList<>()).add(each);
    return near;
  }

  /**
   * For how long no such neighbour has been heard, if there is one. A gateway on a quiet radio says
   * nothing for minutes, so after a while it is asked for the tips of nobody.
   */
  OptionalLong silentMillis(boolean ofServers) {
    Neighbour latest =
        side.neighbours().stream()
            .filter(each -> !ofServers || isServer(each.device))
            .min(Comparator.comparingLong(Neighbour::silentMillis))
            .orElse(null);
    if (latest == null) return OptionalLong.empty();
    if (Math.min(latest.silentMillis(), side.timers.since(promptedAt)) > QUIET_MILLIS) {
      promptedAt = side.timers.now();
      CutScope nobody = new CutScope(CutScope.Extent.CHAINS, EventId.VENUE, List.of());
      // The number is always the same, so that it is passed on only once.
      send(new TipMessage.Question(0, nobody), latest);
    }
    return OptionalLong.of(latest.silentMillis());
  }

  boolean isServer(DeviceId device) {
    return keysOf(device).stream()
        .map(each -> each.badge().role())
        .anyMatch(role -> role == Role.GATEWAY || role == Role.HOME);
  }

  static int hintsMaxFor(Neighbour to) {
    int fit = (SideChannel.datagramBytesMax(to.lane) - OVERHEAD_BYTES) / Integer.BYTES;
    return Math.min(TipMessage.HINTS_MAX, fit);
  }

  void send(TipMessage message, Neighbour to) {
    WireWriter content = new WireWriter();
    message.write(content);
    byte[] body = content.toBytes();
    for (Enrolment key : keysOf(to.device)) {
      WireWriter out = new WireWriter();
      to.device.write(out);
      out.fixed(Item.Receipt.SEAL_BYTES, mac.issue(PURPOSE, key, body)).bytes(body);
      SideChannel.send(SideChannel.Topic.TIPS, to.lane, out.toBytes());
    }
  }

  private @Nullable TipMessage open(byte[] datagram, Neighbour from) {
    try {
      WireReader in = new WireReader(datagram);
      if (!DeviceId.read(in).equals(self)) return null;
      long seal = in.fixed(Item.Receipt.SEAL_BYTES);
      byte[] body = in.bytes(in.remaining());
      if (storage.history().enrolments(from.device).isEmpty()) from.askWhoItIs();
      boolean isGenuine =
          keysOf(from.device).stream().anyMatch(key -> mac.isFrom(PURPOSE, key, body, seal));
      return isGenuine ? TipMessage.read(new WireReader(body)) : null;
    } catch (Malformed damaged) {
      return null;
    }
  }

  private List<Enrolment> keysOf(DeviceId device) {
    return storage.history().isRevoked(device) ? List.of() : storage.history().keysOf(device);
  }
}
