package harbor.sync.route;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * A gateway with no line asks a better server for a {@link Beat}, and keeps the trunk open by that.
 *
 * @param serial it rises with each, so that neither a request nor its beat can be replayed
 * @param verdict on the way that the last request took
 * @param leaseSeconds for so long every hop is to carry all talk
 * @param upToClock what the beat's digest is to cover
 */
record BeatRequest(long serial, Verdict verdict, int leaseSeconds, long upToClock) {
  static final int KIND = 33;

  private static final int CLOCK_BYTES = 6;

  enum Verdict {
    NONE,
    /** Its beat showed the two stores to be equal. */
    CARRIES,
    /** Beats come back, but the two stores stay apart. */
    WITHHOLDS,
    /** No beat came back. */
    SILENT;

    boolean blames() {
      return this == WITHHOLDS || this == SILENT;
    }
  }

  byte[] encode() {
    return new WireWriter()
        .varlong(serial)
        .u8(verdict.ordinal())
        .u8(leaseSeconds)
        .fixed(CLOCK_BYTES, upToClock)
        .toBytes();
  }

  static BeatRequest read(WireReader in) {
    return new BeatRequest(
        in.varlong(), in.choice(Verdict.values()), in.u8(), in.fixed(CLOCK_BYTES));
  }
}
