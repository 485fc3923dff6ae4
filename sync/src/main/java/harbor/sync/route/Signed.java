package harbor.sync.route;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BeatRequest} or a {@link Beat} under a server's signature, as it goes from hop to hop.
 */
final class Signed {
  /** About, with its envelope. */
  static final int BYTES = 96;

  /** Either takes fewer, and a relay must be able to fit it into any frame. */
  private static final int CONTENT_BYTES_MAX = 64;

  final int kind;
  final DeviceId signer;
  private final byte[] signature;
  private final byte[] content;

  /** One hop of it. On a broadcast link it names the neighbour that is to take it. */
  record Hop(@Nullable DeviceId to, Signed signed) {
    /** Throws {@link Malformed} if it is. */
    static Hop decode(Item.Extension item) {
      WireReader in = new WireReader(item.body());
      return new Hop(in.bool() ? DeviceId.read(in) : null, new Signed(item.kind(), in));
    }

    Item.Extension encode() {
      WireWriter out = new WireWriter().bool(to != null);
      if (to != null) to.write(out);
      signed.signer.write(out);
      return new Item.Extension(
          signed.kind, out.bytes(signed.signature).bytes(signed.content).toBytes());
    }
  }

  Signed(int kind, Device device, byte[] content) {
    this.kind = kind;
    this.signer = device.id();
    this.content = content;
    this.signature = device.key().sign(statement(device.venue()));
  }

  private Signed(int kind, WireReader in) {
    this.kind = kind;
    this.signer = DeviceId.read(in);
    this.signature = in.bytes(VerifyingKey.SIGNATURE_BYTES);
    Malformed.unless(in.remaining() <= CONTENT_BYTES_MAX, Flaw.OUT_OF_RANGE);
    this.content = in.bytes(in.remaining());
  }

  WireReader content() {
    return new WireReader(content);
  }

  boolean isSignedBy(Enrolment enrolment, Venue venue) {
    return enrolment.deviceKey().verifies(statement(venue), signature);
  }

  private byte[] statement(Venue venue) {
    return venue.statement(kind == Beat.KIND ? "beat" : "beat-request", content);
  }
}
