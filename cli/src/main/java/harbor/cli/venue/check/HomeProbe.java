package harbor.cli.venue.check;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.stream.IntStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Asks a home server for its certificate, with a hello that fits one packet or fills two. */
record HomeProbe(InetSocketAddress home, int patienceMillis) {
  boolean answersSmallPackets() {
    return showsItsCertificate(0);
  }

  boolean answersFullPackets() {
    return showsItsCertificate(12);
  }

  /**
   * No authority vouches for a home server, so a handshake that gets as far as its certificate
   * fails for that.
   *
   * @param fillers how many names of protocols, of 250 bytes each, pad the hello
   */
  private boolean showsItsCertificate(int fillers) {
    String host = home.getHostString();
    SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(host, home.getPort()), patienceMillis);
      socket.setSoTimeout(patienceMillis);
      SSLSocket tls = (SSLSocket) factory.createSocket(socket, host, home.getPort(), false);
      SSLParameters parameters = tls.getSSLParameters();
      parameters.setApplicationProtocols(
          IntStream.range(0, fillers).mapToObj("%0250d"::formatted).toArray(String[]::new));
      tls.setSSLParameters(parameters);
      tls.startHandshake();
      return true;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
    }
  }
}
