package harbor.room.graph;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** A bounded cache that forgets what was used least recently. */
final class LruCache<K, V> {
  private final Map<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final int countMax;
  private final Function<K, V> load;

  LruCache(int countMax, Function<K, V> load) {
    this.countMax = countMax;
    this.load = load;
  }

  V get(K key) {
    V value = entries.computeIfAbsent(key, load);
    if (entries.size() > countMax) entries.remove(entries.keySet().iterator().next());
    return value;
  }

  void forget(K key) {
    entries.remove(key);
  }
}
