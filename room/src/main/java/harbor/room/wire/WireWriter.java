package harbor.room.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Writes what {@link WireReader} reads. */
public final class WireWriter {
  private byte[] bytes = new byte[256];
  private int size;

  public WireWriter u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public WireWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public WireWriter fixed(int width, long value) {
    for (int i = width - 1; i >= 0; i--) u8((int) (value >>> (8 * i)));
    return this;
  }

  public WireWriter varint(int value) {
    return varlong(value);
  }

  public WireWriter varlong(long value) {
    Malformed.unless(value >= 0, Flaw.OUT_OF_RANGE);
    for (; value >= 0x80; value >>>= 7) u8((int) value | 0x80);
    return u8((int) value);
  }

  public WireWriter zigzag(int value) {
    return varint(value << 1 ^ value >> 31);
  }

  public WireWriter bytes(byte[] more) {
    reserve(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
    return this;
  }

  public WireWriter text(String text) {
    return bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** The text's length in bytes, then the text. */
  public WireWriter sizedText(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return varint(encoded.length).bytes(encoded);
  }

  public <T> WireWriter list(Collection<T> items, BiConsumer<T, WireWriter> item) {
    varint(items.size());
    for (T each : items) item.accept(each, this);
    return this;
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserve(int more) {
    if (size + more > bytes.length) bytes = Arrays.copyOf(bytes, 2 * (size + more));
  }
}
