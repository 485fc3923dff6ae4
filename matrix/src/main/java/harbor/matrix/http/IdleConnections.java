package harbor.matrix.http;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;

/** The connections on which the server is waiting for its client. Any thread may call it. */
final class IdleConnections {
  private final Set<Channel> oldestFirst = new LinkedHashSet<>();

  synchronized void add(Channel channel) {
    oldestFirst.add(channel);
  }

  synchronized void remove(Channel channel) {
    oldestFirst.remove(channel);
  }

  /** Returns false if there is none. On its own event loop, it is closed before this returns. */
  synchronized boolean closeOldest() {
    if (oldestFirst.isEmpty()) return false;
    Channel oldest = oldestFirst.iterator().next();
    oldestFirst.remove(oldest);
    var unused = oldest.close();
    return true;
  }
}
