package harbor.room.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads untrusted bytes. Every value has one encoding; anything else throws {@link Malformed}. */
public final class WireReader {
  public static final long VARLONG_MAX = (1L << 56) - 1;

  private final byte[] bytes;
  private final int end;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int from, int to) {
    Malformed.unless(0 <= from && from <= to && to <= bytes.length, Flaw.TRUNCATED);
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  public int remaining() {
    return end - position;
  }

  public int u8() {
    Malformed.unless(position < end, Flaw.TRUNCATED);
    return bytes[position++] & 0xff;
  }

  /** The next byte, which is left to be read, or -1 at the end. */
  public int peek() {
    return position < end ? bytes[position] & 0xff : -1;
  }

  public boolean bool() {
    int value = u8();
    Malformed.unless(value <= 1, Flaw.OUT_OF_RANGE);
    return value == 1;
  }

  /** A big-endian number of {@code width} bytes. */
  public long fixed(int width) {
    long value = 0;
    for (int i = 0; i < width; i++) value = value << 8 | u8();
    return value;
  }

  /** LEB128 in its shortest form, below 2^31. */
  public int varint() {
    return (int) leb128(Integer.MAX_VALUE);
  }

  /** Likewise, below 2^56. */
  public long varlong() {
    return leb128(VARLONG_MAX);
  }

  private long leb128(long max) {
    long value = 0;
    for (int shift = 0; max >>> shift != 0; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        Malformed.unless(next != 0 || shift == 0, Flaw.NOT_CANONICAL);
        Malformed.unless(value <= max, Flaw.OUT_OF_RANGE);
        return value;
      }
    }
    throw new Malformed(Flaw.OUT_OF_RANGE);
  }

  public int zigzag() {
    int value = varint();
    return (value >>> 1) ^ -(value & 1);
  }

  public <E extends Enum<E>> E choice(E[] choices) {
    int index = u8();
    Malformed.unless(index < choices.length, Flaw.OUT_OF_RANGE);
    return choices[index];
  }

  public byte[] bytes(int length) {
    Malformed.unless(0 <= length && length <= remaining(), Flaw.TRUNCATED);
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  /** UTF-8. Encoding it again proves it well formed, however lenient the platform's decoder is. */
  public String text(int length) {
    byte[] encoded = bytes(length);
    String text = new String(encoded, StandardCharsets.UTF_8);
    Malformed.unless(Arrays.equals(text.getBytes(StandardCharsets.UTF_8), encoded), Flaw.BAD_TEXT);
    return text;
  }

  /** A count, then that many items. The list grows only as items are really read. */
  public <T> List<T> list(int countMax, Function<WireReader, T> item) {
    int count = varint();
    Malformed.unless(count <= countMax, Flaw.TOO_MANY);
    List<T> items = new ArrayList<>();
    for (int i = 0; i < count; i++) items.add(item.apply(this));
    return items;
  }

  public void expectEnd() {
    Malformed.unless(position == end, Flaw.TRAILING_BYTES);
  }
}
