package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a server's certificate and key, and finds at the start what a browser would find later. */
public final class Https {
  private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----");

  /** How long before a certificate's end people are told of it. */
  public static final Duration NOTICE = Duration.ofDays(14);

  /** From here on it may well end during the event. */
  public static final Duration LAST_NOTICE = Duration.ofDays(3);

  private Https() {}

  /**
   * The server's own certificate, if a server could start with these files.
   *
   * @throws IOException with one line that says which file is wrong, and how
   */
  public static X509Certificate checked(Path chainFile, Path keyFile) throws IOException {
    ReferenceCountUtil.release(of(chainFile, keyFile));
    return chainIn(chainFile)[0];
  }

  static Instant notAfter(Path chainFile) throws IOException {
    return chainIn(chainFile)[0].getNotAfter().toInstant();
  }

  /**
   * Why browsers refuse a certificate now or soon, or null. It is no reason not to start: the node
   * still relays, and its own clock may be what is wrong.
   */
  public static @Nullable String complaintAbout(Path chainFile, Instant now) throws IOException {
    X509Certificate first = chainIn(chainFile)[0];
    Instant from = first.getNotBefore().toInstant();
    Instant until = first.getNotAfter().toInstant();
    if (now.isAfter(until)) return chainFile + " expired at " + until + ": browsers refuse it";
    if (now.isBefore(from)) return chainFile + " is valid only from " + from;
    return now.plus(NOTICE).isAfter(until) ? chainFile + " ends at " + until + ": renew it" : null;
  }

  /**
   * @throws IOException with one line that says which file is wrong, and how
   */
  static SslContext of(Path chainFile, Path keyFile) throws IOException {
    X509Certificate[] chain = chainIn(chainFile);
    byte[] encoded = keyIn(keyFile);
    PublicKey certified = chain[0].getPublicKey();
    if (!certified.getAlgorithm().matches("RSA|EC")) {
      throw new IOException(
          chainFile + " is for a kind of key that browsers refuse: use RSA or EC");
    }
    String mismatch = keyFile + " is not the key of the first certificate in " + chainFile;
    try {
      PrivateKey key =
          KeyFactory.getInstance(certified.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encoded));
      if (!arePair(key, certified)) throw new IOException(mismatch);
      // Netty prefers BoringSSL, which signs on the event loop. With RSA, that takes too long.
      return SslContextBuilder.forServer(key, chain)
          .sslProvider(key.getAlgorithm().equals("RSA") ? SslProvider.JDK : null)
          .option(OpenSslContextOption.GROUPS, new String[] {"X25519", "P-256", "P-384"})
          .build();
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch, e);
    }
  }

  private static X509Certificate[] chainIn(Path file) throws IOException {
    String complaint = file + " holds no PEM certificate";
    try {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(Files.readAllBytes(file)))
              .toArray(new X509Certificate[0]);
      if (chain.length == 0) throw new IOException(complaint);
      return chain;
    } catch (CertificateException e) {
      throw new IOException(complaint, e);
    }
  }

  private static byte[] keyIn(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), ISO_8859_1);
    Matcher pem = PKCS8.matcher(text);
    if (!pem.find() && text.contains("PRIVATE KEY")) {
      throw new IOException(
          file + " is encrypted, or in an old form: convert it with openssl pkcs8 -topk8 -nocrypt");
    }
    try {
      if (pem.find(0)) return Base64.getMimeDecoder().decode(pem.group(1));
      throw new IOException(file + " holds no PEM private key");
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " holds a damaged key", e);
    }
  }

  private static boolean arePair(PrivateKey key, PublicKey certified)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certified);
    return signature.verify(signed);
  }
}
