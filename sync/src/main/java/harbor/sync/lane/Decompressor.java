package harbor.sync.lane;

import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Restores the events that one peer's {@link Compressor} has packed. */
final class Decompressor {
  /** Or one forged frame could have hundreds of signatures checked. */
  static final int GROWTH_MAX = 6;

  private final SliceHistory sliceHistory = new SliceHistory();

  /**
   * @param inOrder no earlier frame is still to come
   * @param complain is given what to tell the peer of each slice that cannot be read
   */
  List<Item> unpack(List<Item> items, boolean inOrder, Consumer<Item> complain) {
    List<Item> plain = new ArrayList<>();
    Item before = null;
    for (Item item : items) {
      if (before instanceof Item.Indexed place && item instanceof Item.Slice packed) {
        boolean isPlain = place.lag() == Item.Indexed.PLAIN;
        int end = place.index() - place.lag();
        Item.Slice slice = isPlain ? packed : packed.withBytes(inflate(packed.bytes(), end));
        if (slice.bytes().length > 0 && SliceHistory.checksum(slice.bytes()) == place.checksum()) {
          sliceHistory.put(place.index(), slice);
          if (inOrder && !isPlain) sliceHistory.keepOnly(end, place.index() + 1);
          plain.add(slice);
        } else {
          complain.accept(new Item.Unreadable(place.index()));
        }
      } else if (!(item instanceof Item.Indexed)) {
        plain.add(item);
      }
      before = item;
    }
    return plain;
  }

  long memoryBytes() {
    return sliceHistory.memoryBytes();
  }

  void clear() {
    sliceHistory.clear();
  }

  /** Empty if they cannot be read. What follows the deflated part is taken as it is. */
  private byte[] inflate(byte[] bytes, int end) {
    Inflater inflater = new Inflater(true);
    byte[] dictionary = sliceHistory.dictionaryBefore(end);
    if (dictionary.length > 0) inflater.setDictionary(dictionary);
    inflater.setInput(bytes);
    byte[] out = new byte[GROWTH_MAX * bytes.length + 1];
    try {
      int size = inflater.inflate(out);
      if (!inflater.finished()) return new byte[0];
      return new WireWriter()
          .bytes(Arrays.copyOf(out, size))
          .bytes(Arrays.copyOfRange(bytes, bytes.length - inflater.getRemaining(), bytes.length))
          .toBytes();
    } catch (DataFormatException spoiled) {
      return new byte[0];
    } finally {
      inflater.end();
    }
  }
}
