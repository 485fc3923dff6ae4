package harbor.matrix.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the connections that the server has closed, by reason. Any thread may call it. */
@SuppressWarnings({"FutureReturnValueIgnored", "EnumOrdinal"})
final class CloseCounter {
  private final AtomicLongArray counts = new AtomicLongArray(CloseReason.values().length);

  void watch(Channel channel) {
    channel
        .closeFuture()
        .addListener(
            closed -> {
              CloseReason reason = CloseReason.of(channel);
              if (reason != null) counts.incrementAndGet(reason.ordinal());
            });
  }

  /** The handlers of TLS close a connection themselves, and name no reason. */
  static void watchTls(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {
                CloseReason.TLS.note(channel);
                context.close(promise);
              }
            });
  }

  Map<String, Long> byReason() {
    Map<String, Long> byReason = new TreeMap<>();
    for (CloseReason reason : CloseReason.values())
      byReason.put(reason.name().toLowerCase(Locale.ROOT), counts.get(reason.ordinal()));
    return byReason;
  }
}
