package harbor.lab.air;

import harbor.node.link.bluetooth.Deframer;
import harbor.sync.frame.TrafficClass;
import harbor.sync.link.Link;
import java.util.Arrays;

/**
 * Tells what the writes to one Bluetooth connection are spent on. A frame may span two writes, so a
 * write's bytes are divided as those of the frames that it completes, or of the last that did.
 */
final class StreamTally {
  private final Deframer deframer = new Deframer();
  private long[] shares = Load.of(TrafficClass.UNREADABLE, 1).bytesByKind();

  Load loadOf(byte[] write) {
    long[] completed = new long[Load.KINDS];
    boolean sound =
        deframer.read(
            write,
            greeting -> completed[TrafficClass.UPKEEP.ordinal()] += 1 + greeting.length,
            frame -> {
              completed[TrafficClass.HEADER.ordinal()]++;
              TrafficClass.tally(frame, completed);
            });
    if (!sound) completed[TrafficClass.UNREADABLE.ordinal()] += write.length;
    if (Arrays.stream(completed).sum() > 0) shares = completed;
    long whole = Arrays.stream(shares).sum();
    long[] bytesByKind = Arrays.stream(shares).map(share -> share * write.length / whole).toArray();
    int bytes = write.length + Load.overheadOn(Link.Medium.BLUETOOTH);
    bytesByKind[TrafficClass.HEADER.ordinal()] += bytes - Arrays.stream(bytesByKind).sum();
    return new Load(bytes, bytesByKind);
  }
}
