package harbor.node.link;

import java.security.AlgorithmConstraints;
import java.security.AlgorithmParameters;
import java.security.CryptoPrimitive;
import java.security.Key;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Keeps a TLS client from choosing a key exchange that costs the server ten or a hundred times the
 * usual. Every browser offers X25519 or P-256.
 */
public final class CheapGroups implements AlgorithmConstraints {
  private CheapGroups() {}

  public static void imposeOn(SSLEngine engine) {
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setAlgorithmConstraints(new CheapGroups());
    engine.setSSLParameters(parameters);
  }

  @Override
  public boolean permits(Set<CryptoPrimitive> uses, String name, AlgorithmParameters parameters) {
    return !name.startsWith("ffdhe") && !name.equals("secp521r1");
  }

  @Override
  public boolean permits(Set<CryptoPrimitive> uses, Key key) {
    return true;
  }

  @Override
  public boolean permits(
      Set<CryptoPrimitive> uses, String name, Key key, AlgorithmParameters parameters) {
    return true;
  }
}
