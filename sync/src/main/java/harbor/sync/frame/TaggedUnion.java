package harbor.sync.frame;

import static java.util.Objects.requireNonNull;

import harbor.room.wire.WireReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The kinds of a sealed type on the {@link Wire}. Each has the heads from its code to the next. */
final class TaggedUnion<T> {
  private record Kind<K>(int code, Class<K> type, Wire.Layout<K> layout) {
    byte[] write(Object value) {
      return Wire.write(type.cast(value), code, layout);
    }
  }

  private final Class<T> type;
  private final Kind<?>[] byHead = new Kind<?>[256];
  private final Map<Class<?>, Kind<?>> byType = new HashMap<>();

  TaggedUnion(Class<T> type) {
    this.type = type;
  }

  /** In the order of their codes, from 0. */
  <K extends T> void add(int code, Class<K> subtype, Wire.Layout<K> layout) {
    Kind<K> kind = new Kind<>(code, subtype, layout);
    Arrays.fill(byHead, code, byHead.length, kind);
    byType.put(subtype, kind);
  }

  T read(WireReader in) {
    int head = in.u8();
    return type.cast(Wire.read(in, head - byHead[head].code, byHead[head].layout));
  }

  byte[] write(T value) {
    Kind<?> kind = requireNonNull(byType.get(value.getClass()));
    byte[] bytes = kind.write(value);
    if (kind.code != byHead[bytes[0] & 0xff].code)
      throw new IllegalStateException("too few heads for " + kind.type);
    return bytes;
  }
}
