package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One connection, for what a proper HTTP client would refuse to send. */
final class RawHttp implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?i)content-length: ([0-9]+)");

  record Response(int status, String body) {}

  private final Socket socket;
  private final InputStream in;

  RawHttp(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(60_000);
    in = new BufferedInputStream(socket.getInputStream());
  }

  static String request(String method, String path, String body) {
    return "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, Phone.PASSWORD, body.getBytes(UTF_8).length, body);
  }

  void write(String text) throws IOException {
    write(text.getBytes(UTF_8));
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  Response exchange(String request) throws IOException {
    write(request);
    return read();
  }

  Response read() throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      if (next < 0) throw new EOFException("no response");
      head.append((char) next);
    }
    Matcher length = LENGTH.matcher(head);
    byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return new Response(Integer.parseInt(head.substring(9, 12)), new String(body, UTF_8));
  }

  byte[] take(int bytes) throws IOException {
    return in.readNBytes(bytes);
  }

  /** Reads until the server hangs up, and returns how many bytes came first. */
  long drain() throws IOException {
    long count = 0;
    try {
      while (in.read() >= 0) count++;
      return count;
    } catch (SocketException reset) {
      return count;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
