package harbor.android.store;

import android.security.keystore.KeyGenParameterSpec;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.Key;
import java.security.KeyStoreSpi;
import java.security.Provider;
import java.security.ProviderException;
import java.security.SecureRandom;
import java.security.Security;
import java.security.cert.Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Collections;
import java.util.Date;
import java.util.Enumeration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.crypto.KeyGeneratorSpi;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Robolectric has no Keystore. This one keeps AES keys in memory. */
public final class FakeKeystore {
  private static final String NAME = "AndroidKeyStore";

  final Map<String, SecretKey> keys = new ConcurrentHashMap<>();
  final Map<String, KeyGenParameterSpec> specs = new ConcurrentHashMap<>();
  private volatile boolean busy;

  private FakeKeystore() {}

  /** An empty one, in place of the last test's. */
  public static FakeKeystore install() {
    FakeKeystore keystore = new FakeKeystore();
    Security.removeProvider(NAME);
    Security.addProvider(keystore.new Services());
    return keystore;
  }

  /** Returns what brings them back. */
  public Runnable loseKeys() {
    Map<String, SecretKey> lost = Map.copyOf(keys);
    keys.clear();
    return () -> keys.putAll(lost);
  }

  public void setBusy(boolean busy) {
    this.busy = busy;
  }

  private void checkAnswers() {
    if (busy) throw new ProviderException("Keystore operation failed");
  }

  @SuppressWarnings("serial")
  private final class Services extends Provider {
    Services() {
      super(NAME, "1", "for tests");
      offer("KeyStore", NAME, () -> new Keys());
      offer("KeyGenerator", "AES", () -> new Generator());
    }

    private void offer(String type, String algorithm, Supplier<Object> make) {
      putService(
          new Service(this, type, algorithm, "", null, null) {
            @Override
            public Object newInstance(@Nullable Object parameter) {
              return make.get();
            }
          });
    }
  }

  private final class Generator extends KeyGeneratorSpi {
    private String name = "";

    @Override
    protected void engineInit(AlgorithmParameterSpec parameters, SecureRandom random) {
      KeyGenParameterSpec spec = (KeyGenParameterSpec) parameters;
      name = spec.getKeystoreAlias();
      specs.put(name, spec);
    }

    @Override
    protected void engineInit(SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected void engineInit(int bits, SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SecretKey engineGenerateKey() {
      checkAnswers();
      byte[] bytes = new byte[32];
      new SecureRandom().nextBytes(bytes);
      SecretKey key = new SecretKeySpec(bytes, "AES");
      keys.put(name, key);
      return key;
    }
  }

  private final class Keys extends KeyStoreSpi {
    @Override
    public @Nullable Key engineGetKey(String name, char[] password) {
      checkAnswers();
      return keys.get(name);
    }

    @Override
    public void engineLoad(InputStream in, char[] password) {}

    @Override
    public Enumeration<String> engineAliases() {
      return Collections.enumeration(keys.keySet());
    }

    @Override
    public Certificate[] engineGetCertificateChain(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Certificate engineGetCertificate(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Date engineGetCreationDate(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String name, Key key, char[] password, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String name, byte[] key, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetCertificateEntry(String name, Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineDeleteEntry(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineContainsAlias(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int engineSize() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsKeyEntry(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsCertificateEntry(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String engineGetCertificateAlias(Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineStore(OutputStream out, char[] password) {
      throw new UnsupportedOperationException();
    }
  }
}
