package harbor.node.link.lan;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits the frames for one peer, and reassembles that peer's. A fragment is the frame's number (2
 * bytes), the count of fragments and its own index (4 bits each), and its part of the frame. None
 * is sent again: sync repairs a frame that lacks one like any other loss.
 */
final class Fragmenter {
  private static final int HEADER_BYTES = 3;
  private static final int FRAGMENTS_MAX = 3;

  /** A frame's fragments are sent together, so few frames can come between them. */
  private static final int INCOMPLETE_MAX = 4;

  /** By number and count, the oldest first. */
  private final Map<Integer, byte[][]> incomplete = new LinkedHashMap<>();

  private int number;

  /** Returns the bodies of the packets. */
  List<byte[]> split(byte[] frame, int datagramBytesMax) {
    int room = datagramBytesMax - Packet.HEADER_BYTES - HEADER_BYTES;
    int count = (frame.length + room - 1) / room;
    number = number + 1 & 0xffff;
    List<byte[]> fragments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int from = index * frame.length / count;
      int to = (index + 1) * frame.length / count;
      WireWriter out = new WireWriter().fixed(2, number).u8(count << 4 | index);
      fragments.add(out.bytes(Arrays.copyOfRange(frame, from, to)).toBytes());
    }
    return fragments;
  }

  /** Takes fragments in any order, and returns the frame that this one completes, if any. */
  byte @Nullable [] reassemble(byte[] fragment) {
    WireReader in = new WireReader(fragment);
    int head = (int) in.fixed(HEADER_BYTES);
    int key = head >> 4;
    int count = key & 15;
    int index = head & 15;
    if (index >= count || count > FRAGMENTS_MAX) return null;
    byte[][] parts = incomplete.computeIfAbsent(key, unused -> new byte[count][]);
    if (incomplete.size() > INCOMPLETE_MAX)
      incomplete.remove(incomplete.keySet().iterator().next());
    parts[index] = in.bytes(in.remaining());
    WireWriter frame = new WireWriter();
    for (byte[] part : parts) {
      if (part == null) return null;
      frame.bytes(part);
    }
    incomplete.remove(key);
    return frame.toBytes();
  }
}
