package harbor.sync.route;

import harbor.room.identity.DeviceId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldSet;

/**
 * A server's answer to one {@link BeatRequest}: a digest of what it holds up to that request's
 * clock.
 *
 * @param hasLine the signer is the home server, or has a stream to it
 */
record Beat(DeviceId gateway, long serial, boolean hasLine, Digest digest) {
  static final int KIND = 34;

  record Digest(int count, long hash) {
    static Digest of(HeldSet held, long upToClock) {
      Range settled = new Range(0, Range.positionOf(upToClock, 0));
      return new Digest(held.count(settled), held.hash(settled, HeldSet.USUAL_SALT));
    }
  }

  byte[] encode() {
    WireWriter out = new WireWriter();
    gateway.write(out);
    return out.varlong(serial)
        .bool(hasLine)
        .varint(digest.count)
        .fixed(Long.BYTES, digest.hash)
        .toBytes();
  }

  static Beat read(WireReader in) {
    return new Beat(
        DeviceId.read(in), in.varlong(), in.bool(), new Digest(in.varint(), in.fixed(Long.BYTES)));
  }
}
