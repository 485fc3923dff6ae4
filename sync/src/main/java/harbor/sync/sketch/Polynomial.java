package harbor.sync.sketch;

import harbor.sync.frame.SplitMix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A polynomial over {@link Gf32}. */
final class Polynomial {
  private static final Polynomial X = new Polynomial(new int[] {0, 1});

  /** The constant term first. The last is not zero. */
  private final int[] terms;

  Polynomial(int[] terms) {
    int length = terms.length;
    while (length > 0 && terms[length - 1] == 0) length--;
    this.terms = Arrays.copyOf(terms, length);
  }

  /** Empty unless it has as many different roots as its degree. Berlekamp's trace algorithm. */
  Optional<List<Integer>> roots() {
    Polynomial monic = monic();
    List<Polynomial> powers = new ArrayList<>();
    Polynomial power = X.remainder(monic);
    while (powers.size() < Integer.SIZE) {
      powers.add(power);
      power = power.squared().remainder(monic);
    }
    // Every element of the field, and nothing else, is a root of x^(2^32) - x.
    if (!Arrays.equals(power.terms, powers.get(0).terms)) return Optional.empty();
    List<Polynomial> factors = List.of(monic);
    for (int round = 1; factors.size() < degree(); round++) {
      Polynomial trace = trace((int) SplitMix.of(round), powers);
      List<Polynomial> finer = new ArrayList<>();
      for (Polynomial factor : factors) factor.split(trace, finer);
      factors = finer;
    }
    List<Integer> roots = new ArrayList<>();
    for (Polynomial factor : factors) if (factor.degree() == 1) roots.add(factor.terms[0]);
    return Optional.of(roots);
  }

  /** It is 0 for half of the field and 1 for the rest, so it parts the roots in two. */
  private Polynomial trace(int factor, List<Polynomial> powers) {
    int[] sum = new int[degree()];
    for (Polynomial power : powers) {
      for (int i = 0; i < power.terms.length; i++) sum[i] ^= Gf32.times(factor, power.terms[i]);
      factor = Gf32.times(factor, factor);
    }
    return new Polynomial(sum);
  }

  private void split(Polynomial trace, List<Polynomial> into) {
    Polynomial common = degree() == 1 ? this : gcd(trace.remainder(this));
    if (common.degree() == 0 || common.degree() == degree()) {
      into.add(this);
    } else {
      into.add(common);
      into.add(new Polynomial(Arrays.copyOfRange(divide(common), common.degree(), terms.length)));
    }
  }

  private Polynomial gcd(Polynomial other) {
    if (other.degree() < 0) return this;
    Polynomial monic = other.monic();
    return monic.gcd(remainder(monic));
  }

  private Polynomial remainder(Polynomial monic) {
    return new Polynomial(Arrays.copyOf(divide(monic), monic.degree()));
  }

  /** Returns the remainder's terms, followed by the quotient's. */
  private int[] divide(Polynomial monic) {
    int[] work = terms.clone();
    for (int top = degree(); top >= monic.degree(); top--) {
      if (work[top] == 0) continue;
      for (int i = 0; i < monic.degree(); i++)
        work[top - monic.degree() + i] ^= Gf32.times(work[top], monic.terms[i]);
    }
    return work;
  }

  private Polynomial squared() {
    int[] square = new int[2 * terms.length];
    for (int i = 0; i < terms.length; i++) square[2 * i] = Gf32.times(terms[i], terms[i]);
    return new Polynomial(square);
  }

  private Polynomial monic() {
    int inverse = Gf32.inverse(terms[degree()]);
    int[] scaled = new int[terms.length];
    for (int i = 0; i < scaled.length; i++) scaled[i] = Gf32.times(inverse, terms[i]);
    return new Polynomial(scaled);
  }

  private int degree() {
    return terms.length - 1;
  }
}
