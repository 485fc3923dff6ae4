package harbor.room.story;

import harbor.room.History;
import harbor.room.graph.EventStore;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes that a history keeps in memory beside its store, as a virtual machine with
 * references of four bytes lays them out. No garbage collector is asked, so the count is
 * repeatable.
 */
final class Footprint {
  private static final int HEADER_BYTES = 12;
  private static final int HASH_ENTRY_BYTES = 40;

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> unread = new ArrayDeque<>();

  private Footprint() {}

  static long bytesOf(History history) throws IllegalAccessException {
    Footprint footprint = new Footprint();
    footprint.reach(history);
    long bytes = 0;
    while (!footprint.unread.isEmpty()) {
      bytes += (HEADER_BYTES + footprint.contentBytes(footprint.unread.remove()) + 7) / 8 * 8;
    }
    return bytes;
  }

  private void reach(@Nullable Object object) {
    if (object == null || object instanceof EventStore || object instanceof Site) return;
    if (seen.add(object)) unread.add(object);
  }

  private long contentBytes(Object object) throws IllegalAccessException {
    if (object instanceof Map<?, ?> map) {
      map.keySet().forEach(this::reach);
      map.values().forEach(this::reach);
      return (long) HASH_ENTRY_BYTES * (map.size() + 1);
    }
    if (object instanceof Collection<?> items) {
      items.forEach(this::reach);
      return (items instanceof Set ? HASH_ENTRY_BYTES : 4L) * items.size() + HASH_ENTRY_BYTES;
    }
    if (object instanceof BitSet bits) return bits.size() / 8 + 24L;
    if (object instanceof Object[] items) for (Object item : items) reach(item);
    if (object.getClass().isArray())
      return 4 + widthOf(object.getClass().getComponentType()) * Array.getLength(object);
    long bytes = 0;
    for (Field field : fieldsOf(object.getClass())) {
      bytes += widthOf(field.getType());
      if (!field.getType().isPrimitive() && field.trySetAccessible()) reach(field.get(object));
    }
    return bytes;
  }

  private static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass())
      Collections.addAll(fields, each.getDeclaredFields());
    fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
    return fields;
  }

  private static long widthOf(Class<?> type) {
    return type == long.class ? 8 : type == byte.class || type == boolean.class ? 1 : 4;
  }
}
