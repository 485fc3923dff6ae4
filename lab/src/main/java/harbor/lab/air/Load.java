package harbor.lab.air;

import harbor.node.link.lan.Lan;
import harbor.sync.frame.TrafficClass;
import harbor.sync.link.Link;
import java.util.Arrays;

/** What something costs on the air, and what those bytes are spent on. */
record Load(int bytes, long[] bytesByKind) {
  static final int KINDS = TrafficClass.values().length;

  static Load of(TrafficClass kind, int bytes) {
    long[] bytesByKind = new long[KINDS];
    bytesByKind[kind.ordinal()] = bytes;
    return new Load(bytes, bytesByKind);
  }

  /** One write on a stream, of bytes that the air cannot read. */
  static Load ofEncrypted(int bytes) {
    int overhead = overheadOn(Link.Medium.INTERNET);
    long[] bytesByKind = of(TrafficClass.UNREADABLE, bytes).bytesByKind;
    bytesByKind[TrafficClass.HEADER.ordinal()] = overhead;
    return new Load(bytes + overhead, bytesByKind);
  }

  /** What a frame, or a write on a stream, costs beyond its own bytes. */
  static int overheadOn(Link.Medium medium) {
    return switch (medium) {
      case BLUETOOTH -> 20;
      case WIFI -> 48;
      case INTERNET -> 80;
    };
  }

  static Load ofFrame(Link.Medium medium, byte[] frame) {
    int overhead = overheadOn(medium);
    long[] bytesByKind = new long[KINDS];
    int offset = medium == Link.Medium.WIFI ? Lan.frameOffset(frame) : 0;
    if (medium == Link.Medium.WIFI && offset == frame.length)
      return of(TrafficClass.UPKEEP, frame.length + overhead);
    TrafficClass.tally(
        offset == 0 ? frame : Arrays.copyOfRange(frame, offset, frame.length), bytesByKind);
    bytesByKind[TrafficClass.HEADER.ordinal()] += offset + overhead;
    return new Load(frame.length + overhead, bytesByKind);
  }
}
