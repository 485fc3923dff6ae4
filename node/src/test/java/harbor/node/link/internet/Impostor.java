package harbor.node.link.internet;

import harbor.room.event.Device;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.util.function.Function;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** One end of the internet link on plain blocking sockets, showing whatever it likes. */
record Impostor(SSLContext context) {
  static Impostor showingNothing(Venue venue) throws GeneralSecurityException {
    return with(venue);
  }

  static Impostor showing(Venue venue, Function<PublicKey, byte[]> proof)
      throws GeneralSecurityException, IOException {
    KeyPair keys = Tls.freshKeys();
    byte[] shown = proof.apply(keys.getPublic());
    return with(venue, new OneKey(keys.getPrivate(), DeviceCertificate.selfSigned(keys, shown)));
  }

  static Impostor honestAs(Device device) throws GeneralSecurityException, IOException {
    return showing(device.venue(), key -> DeviceCertificate.proof(device, key));
  }

  /** It saw a victim's whole certificate, but has only a key of its own. */
  static Impostor copying(Device victim) throws GeneralSecurityException, IOException {
    KeyPair theirs = Tls.freshKeys();
    byte[] proof = DeviceCertificate.proof(victim, theirs.getPublic());
    return with(
        victim.venue(),
        new OneKey(Tls.freshKeys().getPrivate(), DeviceCertificate.selfSigned(theirs, proof)));
  }

  /** It saw a victim's proof, and puts that into a certificate of its own. */
  static Impostor relaying(Device victim) throws GeneralSecurityException, IOException {
    byte[] proof = DeviceCertificate.proof(victim, Tls.freshKeys().getPublic());
    return showing(victim.venue(), ownKey -> proof);
  }

  private static Impostor with(Venue venue, KeyManager... keys) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys, new TrustManager[] {new VenueTrust(venue)}, null);
    return new Impostor(context);
  }

  SSLSocket dial(int port, String protocol) throws IOException {
    SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setEnabledProtocols(new String[] {protocol});
    socket.setSoTimeout(30_000);
    return socket;
  }

  /** TLS over a connection that the caller has made. */
  SSLSocket over(Socket connected) throws IOException {
    return (SSLSocket)
        context.getSocketFactory().createSocket(connected, null, connected.getPort(), true);
  }

  SSLServerSocket listen() throws IOException {
    return (SSLServerSocket)
        context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
  }
}
