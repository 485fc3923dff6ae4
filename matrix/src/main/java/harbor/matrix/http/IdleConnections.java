package harbor.matrix.http;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The connections on which the server is waiting for its client. Any thread may call it. */
final class IdleConnections {
  private final Map<Channel, InetAddress> oldestFirst = new LinkedHashMap<>();
  private final Map<InetAddress, Set<Channel>> byAddress = new HashMap<>();

  synchronized void add(Channel channel, InetAddress peer) {
    oldestFirst.put(channel, peer);
    byAddress.computeIfAbsent(peer, same -> new LinkedHashSet<>()).add(channel);
  }

  synchronized void remove(Channel channel) {
    InetAddress peer = oldestFirst.remove(channel);
    if (peer == null) return;
    byAddress.computeIfPresent(
        peer,
        (same, channels) -> {
          channels.remove(channel);
          return channels.isEmpty() ? null : channels;
        });
  }

  /** Returns false if there is none. On its own event loop, it is closed before this returns. */
  synchronized boolean closeOldest() {
    return closeFirst(oldestFirst.keySet());
  }

  synchronized boolean closeOldestOf(InetAddress peer) {
    return closeFirst(byAddress.getOrDefault(peer, Set.of()));
  }

  private boolean closeFirst(Set<Channel> channels) {
    if (channels.isEmpty()) return false;
    Channel oldest = channels.iterator().next();
    remove(oldest);
    CloseReason.EVICTED.note(oldest);
    // From the head of the pipeline, since a TLS goodbye would keep the place taken meanwhile.
    var unused = oldest.pipeline().firstContext().close();
    return true;
  }
}
