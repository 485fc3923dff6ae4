package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.time.BoundedMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Deflates the events to one peer, with those that it got before as the dictionary. They share
 * devices, rooms, clocks and words, and cite each other's ids. As in QPACK (RFC 9204), only what is
 * known to have arrived is referred to, so a lost frame holds up no other.
 */
final class Compressor {
  /** With more under way than this, the peer's history would wrap around. */
  private static final int LAG_MAX = SliceHistory.SLOTS - 2 * SliceHistory.DICTIONARY_SLICES;

  /** The pull finds any more that the peer could not read. */
  private static final int TAKEN_BACK_MAX = 16;

  private final SliceHistory sliceHistory = new SliceHistory();
  private final Map<Integer, Item.Slice> latest = new BoundedMap<>(TAKEN_BACK_MAX);

  /** By index, how many were under way when each slice was packed. */
  private final byte[] lags = new byte[SliceHistory.SLOTS];

  private int count;
  private int delivered;

  /** How many slices it has packed. */
  int count() {
    return count;
  }

  /** So many of them have arrived. */
  void delivered(int count) {
    delivered = Math.max(delivered, count);
    sliceHistory.keepOnly(delivered, this.count);
  }

  /**
   * @param items encoded, and the last is a slice
   * @return null, and nothing is remembered, if they would not fit
   */
  byte @Nullable [] pack(byte[] items, int room) {
    if (count - delivered > LAG_MAX || wouldOverwriteADictionary() || room < items.length * 3 / 5)
      return null;
    List<Item> all = Frame.decodeItems(items);
    Item.Slice slice = (Item.Slice) all.remove(all.size() - 1);
    byte[] deflated = deflate(slice);
    boolean gains = deflated.length < slice.bytes().length;
    int index = Math.floorMod(count, SliceHistory.SLOTS);
    int lag = gains ? count - delivered : Item.Indexed.PLAIN;
    all.add(new Item.Indexed(index, lag, SliceHistory.checksum(slice.bytes())));
    all.add(gains ? slice.withBytes(deflated) : slice);
    WireWriter out = new WireWriter();
    for (Item item : all) out.bytes(Frame.encode(item));
    if (out.size() > room) return null;
    lags[index] = (byte) (count - delivered);
    sliceHistory.put(count++, slice);
    latest.put(index, slice);
    return out.toBytes();
  }

  /** The oldest slice under way may be lost, and overtaken by all the others. */
  private boolean wouldOverwriteADictionary() {
    int lag = Byte.toUnsignedInt(lags[Math.floorMod(delivered, SliceHistory.SLOTS)]);
    return count - delivered + lag + SliceHistory.DICTIONARY_SLICES >= SliceHistory.SLOTS;
  }

  /** The peer could not read this one, so its history is not what was thought. */
  Item.@Nullable Slice takeBack(int index) {
    reset();
    return latest.remove(index);
  }

  void reset() {
    sliceHistory.clear();
    delivered = count;
  }

  /** A signature would only grow, and follows as it is. */
  private byte[] deflate(Item.Slice slice) {
    byte[] bytes = slice.bytes();
    int length = SliceHistory.lengthWithoutSignature(slice);
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    byte[] dictionary = sliceHistory.dictionaryBefore(delivered);
    if (dictionary.length > 0) deflater.setDictionary(dictionary);
    deflater.setInput(bytes, 0, length);
    deflater.finish();
    byte[] out = new byte[length];
    int size = deflater.deflate(out);
    boolean fits = deflater.finished();
    deflater.end();
    if (!fits || size * Decompressor.GROWTH_MAX < length) return bytes;
    return new WireWriter()
        .bytes(Arrays.copyOf(out, size))
        .bytes(Arrays.copyOfRange(bytes, length, bytes.length))
        .toBytes();
  }
}
