package harbor.node.link.internet;

import harbor.node.link.CheapGroups;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.Venue;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;

/** TLS between two enrolled devices of one venue. See {@link DeviceCertificate}. */
final class Tls {
  /** Android 26 has only the second. */
  private static final List<String> PROTOCOLS = List.of("TLSv1.3", "TLSv1.2");

  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256");

  private final Venue venue;
  private final SSLContext context;

  Tls(Device device) {
    venue = device.venue();
    try {
      KeyPair keys = freshKeys();
      X509Certificate certificate =
          DeviceCertificate.selfSigned(keys, DeviceCertificate.proof(device, keys.getPublic()));
      context = SSLContext.getInstance("TLS");
      context.init(
          new KeyManager[] {new OneKey(keys.getPrivate(), certificate)},
          new TrustManager[] {new VenueTrust(venue)},
          null);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this platform lacks TLS with P-256", e);
    }
    // No client of ours resumes a session, and 0 would mean no limit.
    context.getServerSessionContext().setSessionCacheSize(1);
    context.getClientSessionContext().setSessionCacheSize(1);
  }

  static KeyPair freshKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  SslHandler client() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    return new SslHandler(restricted(engine));
  }

  /**
   * @param handshakes runs the costly steps, which any stranger can call for
   */
  SslHandler server(Executor handshakes) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    CheapGroups.imposeOn(engine);
    return new SslHandler(restricted(engine), handshakes);
  }

  /** Who is at the other end, once the handshake has succeeded. */
  Enrolment enrolmentBehind(SslHandler handler) {
    try {
      X509Certificate shown =
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return DeviceCertificate.verify(shown, venue);
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      throw new IllegalStateException("the handshake succeeded without a badge", e);
    }
  }

  private static SSLEngine restricted(SSLEngine engine) {
    engine.setEnabledProtocols(among(engine.getSupportedProtocols(), PROTOCOLS));
    engine.setEnabledCipherSuites(among(engine.getSupportedCipherSuites(), CIPHERS));
    return engine;
  }

  private static String[] among(String[] supported, List<String> wanted) {
    return wanted.stream().filter(Arrays.asList(supported)::contains).toArray(String[]::new);
  }
}
