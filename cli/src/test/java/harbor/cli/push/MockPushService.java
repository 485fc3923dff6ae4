package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.bouncycastle.util.Arrays.concatenate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;

/** A push service on loopback with one browser's keys. It reads pushes as RFC 8291 and 8292 say. */
public final class MockPushService implements AutoCloseable {
  private static final int POINT_BYTES = 65;
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();
  private static final ObjectMapper JSON = new ObjectMapper();

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Push(String authorization, byte[] body) {}

  /** So many requests are refused first. */
  public final AtomicInteger failures = new AtomicInteger();

  volatile int failureStatus = 503;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final BlockingQueue<Push> taken = new LinkedBlockingQueue<>();
  private final byte[] auth = "sixteen bytes ok".getBytes(UTF_8);
  private final KeyPair keys;

  public MockPushService() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    keys = generator.generateKeyPair();
    server.createContext(
        "/",
        call -> {
          String authorization = call.getRequestHeaders().getFirst("Authorization");
          Push push = new Push(authorization, call.getRequestBody().readAllBytes());
          boolean fails = failures.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
          if (!fails) taken.add(push);
          call.sendResponseHeaders(fails ? failureStatus : 201, -1);
          call.close();
        });
    server.start();
  }

  public String origin() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Has a page's subscriptions lead here. The browser's own would need its maker's service. */
  public String script() {
    return """
        PushManager.prototype.getSubscription = async () => null;
        PushManager.prototype.subscribe = async () =>
          ({ toJSON: () => (%s) });
        """
        .formatted(subscription());
  }

  String subscription() {
    return """
        {"endpoint": "%s/ben", "keys": {"p256dh": "%s", "auth": "%s"}}
        """
        .formatted(origin(), BASE64.encodeToString(ownPoint()), BASE64.encodeToString(auth));
  }

  public JsonNode next() throws Exception {
    Push push = taken.poll(60, TimeUnit.SECONDS);
    if (push == null) throw new AssertionError("no push came");
    checkToken(push.authorization());
    return JSON.readTree(decrypt(push.body()));
  }

  private void checkToken(String authorization) throws Exception {
    String[] parts = authorization.replace("vapid t=", "").split("\\.|, ?k=", -1);
    Base64.Decoder base64 = Base64.getUrlDecoder();
    Signature signature = Signature.getInstance("SHA256withECDSAinP1363Format");
    signature.initVerify(keyAt(base64.decode(parts[3])));
    signature.update((parts[0] + "." + parts[1]).getBytes(UTF_8));
    assertThat(signature.verify(base64.decode(parts[2]))).isTrue();
    assertThat(JSON.readTree(base64.decode(parts[1])).path("aud").asText()).isEqualTo(origin());
  }

  private byte[] decrypt(byte[] body) throws GeneralSecurityException {
    byte[] salt = Arrays.copyOf(body, 16);
    int end = 21 + POINT_BYTES;
    byte[] senders = Arrays.copyOfRange(body, 21, end);
    KeyAgreement agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(keys.getPrivate());
    agreement.doPhase(keyAt(senders), true);
    byte[] info = concatenate("WebPush: info\0".getBytes(UTF_8), ownPoint(), senders);
    byte[] secret = hkdf(agreement.generateSecret(), auth, info, 32);
    byte[] key = hkdf(secret, salt, "Content-Encoding: aes128gcm\0".getBytes(UTF_8), 16);
    byte[] nonce = hkdf(secret, salt, "Content-Encoding: nonce\0".getBytes(UTF_8), 12);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, nonce));
    byte[] padded = cipher.doFinal(body, end, body.length - end);
    assertThat(padded).endsWith(2);
    return Arrays.copyOf(padded, padded.length - 1);
  }

  private static byte[] hkdf(byte[] secret, byte[] salt, byte[] info, int length) {
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(secret, salt, info));
    byte[] output = new byte[length];
    generator.generateBytes(output, 0, length);
    return output;
  }

  /** An encoded key ends in its point. */
  private byte[] ownPoint() {
    byte[] encoded = keys.getPublic().getEncoded();
    return Arrays.copyOfRange(encoded, encoded.length - POINT_BYTES, encoded.length);
  }

  private PublicKey keyAt(byte[] point) throws GeneralSecurityException {
    byte[] encoded = keys.getPublic().getEncoded();
    System.arraycopy(point, 0, encoded, encoded.length - POINT_BYTES, POINT_BYTES);
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
