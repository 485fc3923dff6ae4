package harbor.lab.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Passes TCP connections on to a port of this machine, and counts their bytes. */
final class CountingRelay implements AutoCloseable {
  private final ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicLong bytes = new AtomicLong();

  CountingRelay(int port) throws IOException {
    var unused = threads.submit(() -> serve(port));
  }

  String address() {
    return "127.0.0.1:" + door.getLocalPort();
  }

  /** In both directions. */
  long bytes() {
    return bytes.get();
  }

  /** Ends by an exception, when the door is closed. */
  private Void serve(int port) throws IOException {
    while (true) {
      Socket near = door.accept();
      Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
      threads.execute(() -> copy(near, far));
      threads.execute(() -> copy(far, near));
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer)) > 0; bytes.addAndGet(count))
        to.getOutputStream().write(buffer, 0, count);
    } catch (IOException hungUp) {
      // Both ends see that, and the phone dials again.
    }
  }

  @Override
  public void close() throws IOException {
    door.close();
    threads.shutdown();
  }
}
