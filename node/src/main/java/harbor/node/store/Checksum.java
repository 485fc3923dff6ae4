package harbor.node.store;

import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** SQLite has no checksums on its pages, so each row carries one. */
final class Checksum {
  private static final int COPIED_BYTES_MAX = 128;

  private Checksum() {}

  /** It covers the position too, so that no row can pass for another. */
  static int ofRow(long position, @Nullable Object... values) {
    CRC32 checksum = new CRC32();
    WireWriter out = new WireWriter().fixed(Long.BYTES, position);
    for (Object value : values) {
      out.bool(value != null);
      if (value instanceof Number number) out.fixed(Long.BYTES, number.longValue());
      else if (value instanceof String text) out.sizedText(text);
      else if (value instanceof byte[] bytes) out = add(bytes, out.varint(bytes.length), checksum);
    }
    checksum.update(out.toBytes());
    return (int) checksum.getValue();
  }

  /** Returns what is still to be summed. A long value is summed where it lies, without a copy. */
  private static WireWriter add(byte[] bytes, WireWriter unsummed, CRC32 checksum) {
    if (bytes.length <= COPIED_BYTES_MAX) return unsummed.bytes(bytes);
    checksum.update(unsummed.toBytes());
    checksum.update(bytes);
    return new WireWriter();
  }

  /** The values, then their checksum, then the position: the arguments that write a row. */
  static @Nullable Object[] seal(int position, @Nullable Object... values) {
    @Nullable Object[] row = Arrays.copyOf(values, values.length + 2);
    row[values.length] = ofRow(position, values);
    row[values.length + 1] = position;
    return row;
  }

  static int of(WireWriter content) {
    CRC32 checksum = new CRC32();
    checksum.update(content.toBytes(), 0, content.size());
    return (int) checksum.getValue();
  }
}
