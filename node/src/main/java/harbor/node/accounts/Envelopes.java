package harbor.node.accounts;

import harbor.node.link.FrameCipher;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.time.BoundedMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts each segment for one device. Every badge can open the frames around it, and a
 * neighbour's name is only its own claim.
 */
final class Envelopes {
  /** The address, the tag and the segment's header. */
  static final int OVERHEAD_BYTES = 16 + Segment.HEADER_BYTES_MAX;

  private static final String PURPOSE = "accounts";

  private record Ciphers(FrameCipher outward, FrameCipher inward) {}

  private final DeviceId self;
  private final PairwiseMac secrets;
  private final Map<Enrolment, Ciphers> ciphers = new BoundedMap<>(256);

  Envelopes(Device device) {
    this.self = device.id();
    this.secrets = new PairwiseMac(device);
  }

  byte[] seal(Segment segment, Enrolment to) {
    WireWriter out = new WireWriter();
    to.device().write(out);
    return out.bytes(ciphersOf(to).outward().seal(segment.toBytes())).toBytes();
  }

  /** The sealed part, or null if the datagram is for another device. */
  byte @Nullable [] contentsOf(byte[] datagram) {
    WireReader in = new WireReader(datagram);
    return DeviceId.read(in).equals(self) ? in.bytes(in.remaining()) : null;
  }

  /** Null unless that device has sealed it for this one. */
  @Nullable Segment open(byte[] sealed, Enrolment from) {
    byte[] plain = ciphersOf(from).inward().open(sealed);
    return plain == null ? null : Segment.read(new WireReader(plain));
  }

  private Ciphers ciphersOf(Enrolment other) {
    return ciphers.computeIfAbsent(
        other,
        same ->
            new Ciphers(
                new FrameCipher(secrets.keyTo(PURPOSE, other)),
                new FrameCipher(secrets.keyFrom(PURPOSE, other))));
  }
}
