package harbor.sync.frame;

import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fragmentation and reassembly, for links whose MTU is too small for the largest item. A fragment
 * is never sent again: if one is lost, so is its frame, and sync repairs that like any other loss.
 *
 * <p>A fragment is one byte (the bits 0100, two for the last index, two for its own), two bytes of
 * the whole frame's hash, and its part of the frame. The hash says which fragments belong together,
 * on a link that does not tell senders apart, and checks that they did.
 */
public final class Fragments {
  /**
   * Every item must fit into a frame of this size. Most are cut to the room that there is, but not
   * those that carry a {@link Piece}, nor a {@link Item.Recalled}, which takes up to 212 bytes.
   */
  public static final int FRAME_BYTES_MIN = 224;

  /**
   * A stream shows that it lives only by whole frames. One of this size takes 2 s on the slowest
   * line that must work.
   */
  private static final int STREAM_FRAME_BYTES_MAX = 4_000;

  private static final int MARKER = 0x40;
  private static final int HASH_BYTES = 2;
  private static final int HEADER_BYTES = 1 + HASH_BYTES;

  /** No link that needs fragments has larger ones, and a stranger must not fill the memory. */
  private static final int FRAGMENT_BYTES_MAX = 255;

  /** The fragments of a frame are sent together, so few frames can come between them. */
  private static final int INCOMPLETE_MAX = 64;

  private final Map<Integer, byte[][]> incompleteByHash = new BoundedMap<>(INCOMPLETE_MAX);

  /** The largest frame to build for a link: its MTU, or else what fills the fewest fragments. */
  public static int frameBytesMax(int mtu, boolean isStream) {
    if (isStream && mtu > STREAM_FRAME_BYTES_MAX) return STREAM_FRAME_BYTES_MAX;
    if (mtu >= FRAME_BYTES_MIN) return mtu;
    int partBytes = mtu - HEADER_BYTES;
    return (FRAME_BYTES_MIN + partBytes - 1) / partBytes * partBytes;
  }

  /** The frame itself if it fits, and otherwise its fragments, of which there can be four. */
  public static List<byte[]> split(byte[] frame, int mtu) {
    if (frame.length <= mtu) return List.of(frame);
    int partBytes = mtu - HEADER_BYTES;
    int last = (frame.length - 1) / partBytes;
    if (last > 3) throw new IllegalArgumentException(frame.length + " bytes at an MTU of " + mtu);
    int hash = hashOf(frame);
    List<byte[]> fragments = new ArrayList<>();
    for (int index = 0; index <= last; index++) {
      int end = Math.min(frame.length, (index + 1) * partBytes);
      WireWriter out = new WireWriter().u8(MARKER | last << 2 | index).fixed(HASH_BYTES, hash);
      fragments.add(out.bytes(Arrays.copyOfRange(frame, index * partBytes, end)).toBytes());
    }
    return fragments;
  }

  /**
   * Takes whatever a link delivered, in any order.
   *
   * @return the frame that these bytes are or complete, if any
   */
  public byte @Nullable [] reassemble(byte[] bytes) {
    if (bytes.length <= HEADER_BYTES || (bytes[0] & 0xf0) != MARKER) return bytes;
    WireReader in = new WireReader(bytes);
    int head = in.u8();
    int count = (head >> 2 & 3) + 1;
    int index = head & 3;
    int hash = (int) in.fixed(HASH_BYTES);
    if (index >= count || bytes.length > FRAGMENT_BYTES_MAX) return null;
    byte[][] parts = incompleteByHash.get(hash);
    if (parts == null || parts.length != count) {
      parts = new byte[count][];
      incompleteByHash.put(hash, parts);
    }
    parts[index] = in.bytes(in.remaining());
    WireWriter joined = new WireWriter();
    for (byte[] part : parts) {
      if (part == null) return null;
      joined.bytes(part);
    }
    byte[] frame = joined.toBytes();
    // A part may be left over from another frame with this hash. The right one will replace it.
    if (hashOf(frame) != hash) return null;
    incompleteByHash.remove(hash);
    return frame;
  }

  /** The most that the incomplete frames can take. */
  public long memoryBytes() {
    return 4L * FRAGMENT_BYTES_MAX * incompleteByHash.size();
  }

  public void clear() {
    incompleteByHash.clear();
  }

  private static int hashOf(byte[] frame) {
    return (int) new WireReader(Sha256.of(frame)).fixed(HASH_BYTES);
  }
}
