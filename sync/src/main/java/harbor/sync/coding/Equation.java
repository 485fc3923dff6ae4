package harbor.sync.coding;

import java.util.TreeMap;

/** A sum of unknowns, each times its factor, and what it equals. */
final class Equation<K extends Comparable<K>> {
  final TreeMap<K, Integer> factors = new TreeMap<>();
  private byte[] value;

  Equation(byte[] value) {
    this.value = value;
  }

  /** Moves one that has become known to the other side. */
  void substitute(K unknown, byte[] bytes) {
    Integer factor = factors.remove(unknown);
    if (factor != null) Gf256.addMultiple(value, factor, bytes);
  }

  /** Cancels {@code pivot} with another equation, in which its factor is 1. */
  void eliminate(K pivot, Equation<K> other) {
    Integer multiple = factors.get(pivot);
    if (multiple == null) return;
    other.factors.forEach(
        (unknown, factor) -> {
          int sum = factors.getOrDefault(unknown, 0) ^ Gf256.times(multiple, factor);
          if (sum == 0) factors.remove(unknown);
          else factors.put(unknown, sum);
        });
    Gf256.addMultiple(value, multiple, other.value);
  }

  /** Scales the equation so that the factor of its first unknown is 1, and returns that one. */
  K normalise() {
    int inverse = Gf256.inverse(factors.firstEntry().getValue());
    factors.replaceAll((unknown, factor) -> Gf256.times(inverse, factor));
    byte[] scaled = new byte[value.length];
    Gf256.addMultiple(scaled, inverse, value);
    value = scaled;
    return factors.firstKey();
  }

  byte[] value() {
    return value;
  }
}
