package harbor.node.replication;

import harbor.node.commit.StoredHistory;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Carries one topic's datagrams between neighbours, sealed as receipts are: names can be forged.
 */
public record SealedChannel(
    StoredHistory storage,
    DeviceId self,
    PairwiseMac mac,
    SideChannel side,
    SideChannel.Topic topic,
    String purpose) {
  /** More than the addressee and the seal take. */
  static final int OVERHEAD_BYTES = 12;

  /** A datagram that is not genuine, or that the receiver finds {@link Malformed}, is dropped. */
  public void receiveWith(BiConsumer<byte[], Neighbour> receiver) {
    side.receiveWith(
        topic,
        (datagram, from) -> {
          try {
            open(datagram, from, receiver);
          } catch (Malformed damaged) {
            // It counts as lost.
          }
        });
  }

  private void open(byte[] datagram, Neighbour from, BiConsumer<byte[], Neighbour> receiver) {
    WireReader in = new WireReader(datagram);
    if (!DeviceId.read(in).equals(self)) return;
    long seal = in.fixed(Item.Receipt.SEAL_BYTES);
    byte[] body = in.bytes(in.remaining());
    if (storage.history().enrolments(from.device).isEmpty()) from.askWhoItIs();
    if (keysOf(from.device).stream().anyMatch(key -> mac.isFrom(purpose, key, body, seal)))
      receiver.accept(body, from);
  }

  public void send(byte[] body, Neighbour to) {
    for (Enrolment key : keysOf(to.device)) {
      WireWriter out = new WireWriter();
      to.device.write(out);
      out.fixed(Item.Receipt.SEAL_BYTES, mac.issue(purpose, key, body)).bytes(body);
      SideChannel.send(topic, to.lane, out.toBytes());
    }
  }

  /** False for a device that is unknown or revoked. */
  public boolean hasRole(DeviceId device, Role role) {
    return keysOf(device).stream().anyMatch(each -> each.badge().role() == role);
  }

  private List<Enrolment> keysOf(DeviceId device) {
    return storage.history().isRevoked(device) ? List.of() : storage.history().keysOf(device);
  }
}
