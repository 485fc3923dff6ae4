package harbor.node.link.internet;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Open connections, by whom they are from, the oldest first. One that closes leaves by itself. */
final class ConnectionTable<K> {
  private final Map<K, List<Channel>> byOrigin = new HashMap<>();
  private int size;

  void add(K origin, Channel channel) {
    byOrigin.computeIfAbsent(origin, none -> new ArrayList<>()).add(channel);
    size++;
    channel.closeFuture().addListener(closed -> remove(origin, channel));
  }

  private void remove(K origin, Channel channel) {
    List<Channel> channels = byOrigin.get(origin);
    if (channels == null || !channels.remove(channel)) return;
    size--;
    if (channels.isEmpty()) byOrigin.remove(origin);
  }

  int size() {
    return size;
  }

  List<Channel> from(K origin) {
    return byOrigin.getOrDefault(origin, List.of());
  }

  /** Those of the origin that has most. The crowd must not be empty. */
  List<Channel> greediest() {
    return Collections.max(byOrigin.values(), Comparator.comparingInt(List::size));
  }
}
