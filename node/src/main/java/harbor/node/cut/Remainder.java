package harbor.node.cut;

import harbor.room.graph.Placed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;

/**
 * A checksum of the tips that did not fit an answer, which are the oldest. A node whose own tips up
 * to that time have the same checksum holds them all.
 *
 * @param untilTime of the latest of them, in the rooms' order
 */
record Remainder(long untilTime, long checksum) {
  /** For tips that the answering server lacks itself. No node's own match it. */
  static final Remainder UNKNOWN = new Remainder(Long.MIN_VALUE, 1);

  static Remainder of(List<Placed> tips, long untilTime) {
    long checksum = 0;
    for (Placed each : tips) if (each.time() <= untilTime) checksum += each.id().middle();
    return new Remainder(untilTime, checksum);
  }

  boolean matches(List<Placed> tips) {
    return equals(of(tips, untilTime));
  }

  static Remainder read(WireReader in) {
    return new Remainder(in.fixed(Long.BYTES), in.fixed(Long.BYTES));
  }

  void write(WireWriter out) {
    out.fixed(Long.BYTES, untilTime).fixed(Long.BYTES, checksum);
  }
}
