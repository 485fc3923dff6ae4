package harbor.node.link.internet;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Looks up one name on a thread of its own. Just when the internet is down a look-up blocks for
 * many seconds, and the network's thread has the hall to serve.
 */
final class DnsLookup {
  private final EventLoop loop;
  private final String host;
  private boolean busy;
  private Consumer<List<InetAddress>> found = addresses -> {};
  private Consumer<Throwable> failed = cause -> {};

  DnsLookup(EventLoop loop, String host) {
    this.loop = loop;
    this.host = host;
  }

  /** On the network's thread. A look-up that is still under way answers the latest caller. */
  void find(Consumer<List<InetAddress>> found, Consumer<Throwable> failed) {
    this.found = found;
    this.failed = failed;
    if (busy) return;
    busy = true;
    Thread thread = new Thread(this::block, "harbor-lookup");
    thread.setDaemon(true);
    thread.start();
  }

  private void block() {
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(host));
      finish(() -> found.accept(addresses));
    } catch (UnknownHostException | SecurityException e) {
      // Android throws the second where the app may not use the network.
      finish(() -> failed.accept(new UnknownHostException("its name is not found")));
    }
  }

  private void finish(Runnable answer) {
    if (loop.isShuttingDown()) return;
    loop.execute(
        () -> {
          busy = false;
          answer.run();
        });
  }
}
