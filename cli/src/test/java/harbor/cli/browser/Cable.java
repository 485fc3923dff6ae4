package harbor.cli.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A path to a port on loopback that can be cut. Its near end stays put when the far end moves. */
final class Cable implements AutoCloseable {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final ServerSocket door = new ServerSocket(0, 50, HERE);
  private final List<Socket> sockets = new ArrayList<>();
  private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
  private int farPort;
  private boolean isCut;
  private volatile boolean isSilent;
  private volatile @Nullable String lastWords;
  private volatile boolean lastWordsArrive;
  private volatile boolean hasFailed;
  private volatile Predicate<String> isRefused = request -> false;

  Cable(int farPort) throws IOException {
    this.farPort = farPort;
    inBackground(
        () -> {
          while (true) connect(door.accept());
        });
  }

  int port() {
    return door.getLocalPort();
  }

  /** All that the near end has sent, as an eavesdropper has it: a letter for each byte. */
  String overheard() {
    return sent.toString(ISO_8859_1);
  }

  synchronized void leadTo(int port) {
    farPort = port;
  }

  /** A connection on which the near end sends such a request is closed. */
  void refuse(Predicate<String> request) {
    isRefused = request;
  }

  /** Whether the test has ever done harm to it, or to what is at its far end. */
  boolean hasFailed() {
    return hasFailed;
  }

  void noteFailure() {
    hasFailed = true;
  }

  synchronized void cut() {
    noteFailure();
    isCut = true;
    for (Socket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    sockets.clear();
  }

  /** As when a machine loses power: connections stay open, and nothing gets through. */
  void silence() {
    noteFailure();
    isSilent = true;
  }

  /** Falls silent once the near end sends this, just before or just after the far end gets it. */
  void silenceAt(String words, boolean theyArrive) {
    lastWordsArrive = theyArrive;
    lastWords = words;
  }

  boolean isSilent() {
    return isSilent;
  }

  synchronized void mend() {
    // What was swallowed has left holes in the streams.
    if (isSilent) cut();
    lastWords = null;
    isSilent = false;
    isCut = false;
  }

  private synchronized void connect(Socket near) throws IOException {
    try {
      if (isCut) throw new IOException("cut");
      if (isSilent) {
        sockets.add(near);
        return;
      }
      Socket far = new Socket(HERE, farPort);
      sockets.addAll(List.of(near, far));
      inBackground(() -> pass(near, far, sent));
      inBackground(() -> pass(far, near, OutputStream.nullOutputStream()));
    } catch (IOException noWayThrough) {
      near.close();
    }
  }

  private void pass(Socket from, Socket to, OutputStream copy) throws IOException {
    try {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      byte[] bytes = new byte[16_384];
      for (int count; (count = in.read(bytes)) >= 0; ) {
        copy.write(bytes, 0, count);
        String text = new String(bytes, 0, count, ISO_8859_1);
        if (copy.equals(sent) && isRefused.test(text)) return;
        if (letsThrough(text, copy.equals(sent))) to.getOutputStream().write(bytes, 0, count);
      }
    } finally {
      from.close();
      if (!isSilent) to.close();
    }
  }

  private boolean letsThrough(String text, boolean isFromNearEnd) {
    String words = lastWords;
    if (!isFromNearEnd || words == null || !text.contains(words)) return !isSilent;
    lastWords = null;
    silence();
    return lastWordsArrive;
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inBackground(Work work) {
    new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // Its work is done.
              }
            })
        .start();
  }

  @Override
  public void close() throws IOException {
    door.close();
    cut();
  }
}
