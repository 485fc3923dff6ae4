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

  synchronized void cut() {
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
        if (letsThrough(new String(bytes, 0, count, ISO_8859_1), copy.equals(sent))) {
          to.getOutputStream().write(bytes, 0, count);
        }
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
    isSilent = true;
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
