package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The latest slices that went one way over a connection, by their indexes. Both ends keep one. */
final class SliceHistory {
  /** An index is one byte. */
  static final int SLOTS = 256;

  static final int DICTIONARY_SLICES = 48;
  private static final int ENTRY_BYTES_MAX = 176;
  private static final int CHECKSUM_MODULUS = 251;

  private final Map<Integer, byte[]> entries = new HashMap<>();

  static int lengthWithoutSignature(Item.Slice slice) {
    int signature = slice.first() == null ? VerifyingKey.SIGNATURE_BYTES : 0;
    return Math.max(0, slice.bytes().length - signature);
  }

  /** Against a history that differs, and not against lies. */
  static int checksum(byte[] bytes) {
    return Math.floorMod(Arrays.hashCode(bytes), CHECKSUM_MODULUS);
  }

  /** An event's id is kept with it, since later ones cite that. */
  void put(int index, Item.Slice slice) {
    int length = Math.min(ENTRY_BYTES_MAX, lengthWithoutSignature(slice));
    WireWriter entry = new WireWriter().bytes(Arrays.copyOf(slice.bytes(), length));
    try {
      if (slice.first() == null) Event.decode(slice.bytes()).id().write(entry);
    } catch (Malformed noEvent) {
      // Then nothing cites it.
    }
    entries.put(Math.floorMod(index, SLOTS), entry.toBytes());
  }

  /** As far back as none is missing. Deflate counts from the end, so one end may have more. */
  byte[] dictionaryBefore(int end) {
    ArrayDeque<byte[]> run = new ArrayDeque<>(DICTIONARY_SLICES);
    int length = 0;
    while (run.size() < DICTIONARY_SLICES) {
      byte[] entry = entries.get(Math.floorMod(end - 1 - run.size(), SLOTS));
      if (entry == null) break;
      run.addFirst(entry);
      length += entry.length;
    }
    ByteBuffer dictionary = ByteBuffer.allocate(length);
    run.forEach(dictionary::put);
    return dictionary.array();
  }

  /** Keeps the dictionary before {@code end}, and all from there to just before {@code next}. */
  void keepOnly(int end, int next) {
    int from = end - DICTIONARY_SLICES;
    entries.keySet().removeIf(index -> Math.floorMod(index - from, SLOTS) >= next - from);
  }

  long memoryBytes() {
    return 2L * ENTRY_BYTES_MAX * entries.size();
  }

  void clear() {
    entries.clear();
  }
}
