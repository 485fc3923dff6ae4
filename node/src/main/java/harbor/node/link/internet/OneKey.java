package harbor.node.link.internet;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collections;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Always offers the same key. A key store would do, but spends a start's time encrypting it. */
final class OneKey extends X509ExtendedKeyManager {
  private static final String ALIAS = "device";
  private static final String PADDED_ALIAS = "padded";

  /** So many certificates fill two packets. */
  private static final int PADDED_COPIES = 5;

  private final PrivateKey key;
  private final X509Certificate certificate;

  OneKey(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return key;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    int copies = alias.equals(PADDED_ALIAS) ? PADDED_COPIES : 1;
    return Collections.nCopies(copies, certificate).toArray(new X509Certificate[0]);
  }

  @Override
  public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String type, Principal[] issuers, SSLEngine engine) {
    if (!type.equals(key.getAlgorithm())) return null;
    // Android's library fails if it is asked for its session here, and no home server runs on it.
    if (!engine.getClass().getName().startsWith("sun.")) return ALIAS;
    return engine.getHandshakeSession() instanceof ExtendedSSLSession session
            && session.getRequestedServerNames().contains(HomeListener.FULL_PACKETS)
        ? PADDED_ALIAS
        : ALIAS;
  }

  @Override
  public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return type.equals(key.getAlgorithm()) ? ALIAS : null;
  }

  @Override
  public String[] getClientAliases(String type, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String[] getServerAliases(String type, Principal[] issuers) {
    return new String[] {ALIAS};
  }
}
