package harbor.sync.time;

import java.util.LinkedHashMap;
import java.util.Map;

/** A table that strangers may fill: beyond its size, the oldest entry goes. */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1;

  private final int sizeMax;

  public BoundedMap(int sizeMax) {
    this.sizeMax = sizeMax;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > sizeMax;
  }
}
