package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest addresses that were announced or introduced. Each mention is good for one ask. */
final class Candidates {
  private static final int COUNT_MAX = 16;

  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final Random random;

  Candidates(Random random) {
    this.random = random;
  }

  void add(InetSocketAddress address) {
    addresses.remove(address);
    addresses.add(address);
    if (addresses.size() > COUNT_MAX) addresses.remove(0);
  }

  void remove(InetSocketAddress address) {
    addresses.remove(address);
  }

  @Nullable InetSocketAddress takeAnyBut(Predicate<InetSocketAddress> known, boolean newest) {
    addresses.removeIf(known);
    if (addresses.isEmpty()) return null;
    return addresses.remove(newest ? addresses.size() - 1 : random.nextInt(addresses.size()));
  }
}
