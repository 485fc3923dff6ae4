package harbor.sync.frame;

import static java.util.Objects.requireNonNull;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads or writes a value by one {@link Layout}, so that the two directions cannot disagree. Each
 * method takes a field's accessor, moves that field in the wire's direction, and returns it.
 *
 * <p>A value begins with one byte, its <i>head</i>. Flags and options take no bytes of their own:
 * they are the digits of a number that is added to the head, the first the least significant.
 */
final class Wire<T> {
  /** Passes each field over the wire in order, and makes the value of what comes back. */
  interface Layout<T> {
    T pass(Wire<T> wire);
  }

  private final @Nullable WireReader in;
  private final @Nullable WireWriter out;

  /** The value that is being written, or the part of it. */
  private @Nullable Object value;

  private int digits;
  private int scale = 1;

  private Wire(@Nullable WireReader in, @Nullable WireWriter out, int digits) {
    this.in = in;
    this.out = out;
    this.digits = digits;
  }

  /**
   * @param digits the head, less its kind's code
   */
  static <T> T read(WireReader in, int digits, Layout<T> layout) {
    Wire<T> wire = new Wire<>(in, null, digits);
    T value = layout.pass(wire);
    Malformed.unless(wire.digits == 0, Flaw.UNKNOWN_KIND);
    return value;
  }

  static <T> byte[] write(T value, int code, Layout<T> layout) {
    WireWriter out = new WireWriter().u8(0);
    Wire<T> wire = new Wire<>(null, out, 0);
    wire.visit(value, layout);
    byte[] bytes = out.toBytes();
    bytes[0] = (byte) (code + wire.digits);
    return bytes;
  }

  /** One of so many, in the head. */
  int option(int count, ToIntFunction<T> field) {
    if (in != null) {
      int digit = digits % count;
      digits /= count;
      return digit;
    }
    int digit = field.applyAsInt(value());
    Malformed.unless(0 <= digit && digit < count, Flaw.OUT_OF_RANGE);
    digits += digit * scale;
    scale *= count;
    return digit;
  }

  <E extends Enum<E>> E option(E[] all, Function<T, E> field) {
    return all[option(all.length, it -> field.apply(it).ordinal())];
  }

  boolean flag(Predicate<T> field) {
    return option(2, it -> field.test(it) ? 1 : 0) == 1;
  }

  long wide(int bytes, ToLongFunction<T> field) {
    if (in != null) return in.fixed(bytes);
    long number = field.applyAsLong(value());
    out().fixed(bytes, number);
    return number;
  }

  int fixed(int bytes, ToIntFunction<T> field) {
    return (int) (in != null ? in.fixed(bytes) : wide(bytes, field::applyAsInt));
  }

  int u8(ToIntFunction<T> field) {
    return fixed(1, field);
  }

  int varint(Function<T, Integer> field) {
    return field(field, WireReader::varint, (number, to) -> to.varint(number));
  }

  int hint(ToIntFunction<T> field) {
    return fixed(Integer.BYTES, field);
  }

  List<Integer> hints(Function<T, List<Integer>> field) {
    return field(field, FieldCodec::hints, FieldCodec::hints);
  }

  DeviceId device(Function<T, DeviceId> field) {
    return field(field, DeviceId::read, DeviceId::write);
  }

  Range range(long base, Function<T, Range> field) {
    return field(
        field, from -> FieldCodec.range(base, from), (it, to) -> FieldCodec.range(base, it, to));
  }

  /** A varint for their length, and then the bytes. */
  byte[] bytes(Function<T, byte[]> field) {
    return bytes(varint(it -> field.apply(it).length), field);
  }

  /** Likewise, where one byte does for the length. */
  byte[] shortBytes(Function<T, byte[]> field) {
    return bytes(u8(it -> field.apply(it).length), field);
  }

  private byte[] bytes(int length, Function<T, byte[]> field) {
    return in != null
        ? in.bytes(length)
        : field(field, from -> from.bytes(length), (it, to) -> to.bytes(it));
  }

  /** A field that has an encoding of its own. */
  <V> V field(Function<T, V> field, Function<WireReader, V> read, BiConsumer<V, WireWriter> write) {
    if (in != null) return read.apply(in);
    V part = field.apply(value());
    write.accept(part, out());
    return part;
  }

  /** A field that has fields of its own. It shares this value's head. */
  <V> V part(Function<T, V> field, Layout<V> layout) {
    return visit(in != null ? null : field.apply(value()), layout);
  }

  /** A part that a flag announces. */
  <V> @Nullable V optional(Function<T, @Nullable V> field, Layout<V> layout) {
    boolean isThere = flag(it -> field.apply(it) != null);
    return isThere ? part(it -> requireNonNull(field.apply(it)), layout) : null;
  }

  /** A part with a head of its own. */
  <V> V headed(Function<T, V> field, Layout<V> layout) {
    return field(
        field, from -> read(from, from.u8(), layout), (it, to) -> to.bytes(write(it, 0, layout)));
  }

  /** A varint for their number, and then the parts, which can have no flags. */
  <V> List<V> list(int countMax, Function<T, List<V>> field, Layout<V> layout) {
    return field(
        field,
        from -> from.list(countMax, same -> visit(null, layout)),
        (all, to) -> to.list(all, (each, same) -> visit(each, layout)));
  }

  /** What is read must be sound. */
  void require(boolean sound, Flaw flaw) {
    Malformed.unless(sound || in == null, flaw);
  }

  @SuppressWarnings("unchecked")
  private <V> V visit(@Nullable V part, Layout<V> layout) {
    Object whole = value;
    value = part;
    V passed = layout.pass((Wire<V>) this);
    value = whole;
    return passed;
  }

  @SuppressWarnings("unchecked")
  private T value() {
    return (T) requireNonNull(value);
  }

  private WireWriter out() {
    return requireNonNull(out);
  }
}
