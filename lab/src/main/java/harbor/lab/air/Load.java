package harbor.lab.air;

import java.util.Arrays;
import harbor.node.link.lan.Lan;
import harbor.sync.frame.Traffic;
import harbor.sync.link.Link;

/** What something costs on the air, and what those bytes are spent on. */
record Load(int bytes, long[] bytesByKind) {
  static final int KINDS = Traffic.values().length;
  private static final int BLUETOOTH_OVERHEAD = 20;

  static Load of(Traffic kind, int bytes) {
    long[] bytesByKind = new long[KINDS];
    bytesByKind[kind.ordinal()] = bytes;
    return new Load(bytes, bytesByKind);
  }

  /** A write to a Bluetooth connection. It is a piece of a stream, so the air cannot read it. */
  static Load ofWrite(byte[] bytes) {
    long[] bytesByKind = new long[KINDS];
    bytesByKind[Traffic.UNREADABLE.ordinal()] = bytes.length;
    bytesByKind[Traffic.HEADER.ordinal()] = BLUETOOTH_OVERHEAD;
    return new Load(bytes.length + BLUETOOTH_OVERHEAD, bytesByKind);
  }

  static Load ofFrame(Link.Medium medium, byte[] frame) {
    int overhead =
        switch (medium) {
          case BLUETOOTH -> BLUETOOTH_OVERHEAD;
          case WIFI -> 48;
          case INTERNET -> 0;
        };
    long[] bytesByKind = new long[KINDS];
    int offset = medium == Link.Medium.WIFI ? Lan.frameOffset(frame) : 0;
    if (medium == Link.Medium.WIFI && offset == frame.length) return of(Traffic.UPKEEP, frame.length + overhead);
    Traffic.tally(offset == 0 ? frame : Arrays.copyOfRange(frame, offset, frame.length), bytesByKind);
    bytesByKind[Traffic.HEADER.ordinal()] += offset + overhead;
    return new Load(frame.length + overhead, bytesByKind);
  }
}
