package harbor.node.link.bluetooth;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A note on each of the last few phones. Strangers can make up any number of them. */
final class PhoneTable<V> {
  private final Map<Integer, V> notes = new LinkedHashMap<>();
  private final int sizeMax;

  PhoneTable(int sizeMax) {
    this.sizeMax = sizeMax;
  }

  void put(int phone, V note) {
    notes.remove(phone);
    notes.put(phone, note);
    if (notes.size() > sizeMax) notes.remove(notes.keySet().iterator().next());
  }

  @Nullable V get(int phone) {
    return notes.get(phone);
  }

  void removeOldestWhile(Predicate<V> isOld) {
    Iterator<V> oldestFirst = notes.values().iterator();
    while (oldestFirst.hasNext() && isOld.test(oldestFirst.next())) oldestFirst.remove();
  }
}
