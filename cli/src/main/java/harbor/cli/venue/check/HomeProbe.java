package harbor.cli.venue.check;

import harbor.node.link.internet.HomeListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Asks a home server for its certificate, in a handshake with small or full packets each way. */
record HomeProbe(InetSocketAddress home, int patienceMillis) {
  /** So many names of protocols, of 250 bytes each, make a hello fill two packets. */
  private static final int FILLERS = 12;

  boolean answersSmallPackets() {
    return showsItsCertificate(false);
  }

  boolean answersFullPackets() {
    return showsItsCertificate(true);
  }

  /**
   * No authority vouches for a home server, so a handshake that gets as far as its certificate
   * fails for that.
   */
  private boolean showsItsCertificate(boolean isPadded) {
    String host = home.getHostString();
    SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(host, home.getPort()), patienceMillis);
      socket.setSoTimeout(patienceMillis);
      SSLSocket tls = (SSLSocket) factory.createSocket(socket, host, home.getPort(), false);
      SSLParameters parameters = tls.getSSLParameters();
      if (isPadded) {
        parameters.setApplicationProtocols(
            IntStream.range(0, FILLERS).mapToObj("%0250d"::formatted).toArray(String[]::new));
        parameters.setServerNames(List.of(HomeListener.FULL_PACKETS));
      }
      tls.setSSLParameters(parameters);
      tls.startHandshake();
      return true;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
    }
  }
}
