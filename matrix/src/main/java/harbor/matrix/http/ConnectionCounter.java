package harbor.matrix.http;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts the open connections. Any thread may call it. */
final class ConnectionCounter {
  private final int totalMax;
  private final int perAddressMax;
  private final Map<InetAddress, Integer> byAddress = new HashMap<>();
  private int total;

  ConnectionCounter(int totalMax, int perAddressMax) {
    this.totalMax = totalMax;
    this.perAddressMax = perAddressMax;
  }

  synchronized boolean admit(InetAddress address) {
    int open = byAddress.getOrDefault(address, 0);
    if (total >= totalMax || open >= perAddressMax) return false;
    admitAnyway(address);
    return true;
  }

  /** For one that takes the place of another, which its own thread has yet to close. */
  synchronized void admitAnyway(InetAddress address) {
    byAddress.merge(address, 1, Integer::sum);
    total++;
  }

  synchronized boolean isAtLimit(InetAddress address) {
    return byAddress.getOrDefault(address, 0) >= perAddressMax;
  }

  synchronized void release(InetAddress address) {
    byAddress.computeIfPresent(address, (same, open) -> open == 1 ? null : open - 1);
    total--;
  }
}
