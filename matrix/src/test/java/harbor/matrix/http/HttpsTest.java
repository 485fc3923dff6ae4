package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong file is named at the start. {@code OnboardingIT} serves a browser with right ones. */
class HttpsTest {
  private static final String PASSWORD = "secret";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA"})
  void onlyACertificateWithItsOwnKeyIsTaken(String algorithm) throws Exception {
    KeyStore made = selfSigned(algorithm);
    byte[] secret = made.getKey("mykey", PASSWORD.toCharArray()).getEncoded();
    byte[] other =
        KeyPairGenerator.getInstance(algorithm).generateKeyPair().getPrivate().getEncoded();
    Path certificate = pem("CERTIFICATE", made.getCertificate("mykey").getEncoded());
    Path key = pem("PRIVATE KEY", secret);

    assertThat(Https.of(certificate, key).isServer()).isTrue();
    assertThat(Https.complaintAbout(certificate, Instant.now().plusSeconds(60))).isNull();
    assertThat(
            Https.complaintAbout(
                certificate, Https.notAfter(certificate).minusSeconds(13 * 86_400)))
        .contains("renew it");
    assertThat(Https.complaintAbout(certificate, Instant.MAX)).contains("expired");
    assertRefused(certificate, pem("PRIVATE KEY", other), "is not the key of");
    assertRefused(certificate, pem(algorithm + " PRIVATE KEY", secret), "openssl pkcs8");
    assertRefused(certificate, certificate, certificate + " holds no PEM private key");
    assertRefused(key, certificate, key + " holds no PEM certificate");
  }

  @Test
  void aRenewalIsTakenUpOnlyOnceBothOfItsFilesAreThere() throws Exception {
    KeyStore old = selfSigned("EC");
    Path chain = pem("CERTIFICATE", old.getCertificate("mykey").getEncoded());
    Path key = pem("PRIVATE KEY", old.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    ServedCertificate served = new ServedCertificate(chain, key);
    SslContext first = served.get();
    Files.delete(folder.resolve("store"));
    KeyStore renewed = selfSigned("RSA");

    Files.delete(chain);
    served.poll(Instant.now());
    Files.writeString(chain, "-----BEGIN CERTIFICATE-----\nMII");
    served.poll(Instant.now());
    Files.write(
        chain,
        Files.readAllBytes(pem("CERTIFICATE", renewed.getCertificate("mykey").getEncoded())));
    served.poll(Instant.now());
    assertThat(served.get()).isSameAs(first);

    byte[] secret = renewed.getKey("mykey", PASSWORD.toCharArray()).getEncoded();
    Files.write(key, Files.readAllBytes(pem("PRIVATE KEY", secret)));
    served.poll(Instant.now());
    assertThat(served.get()).isNotSameAs(first);
    assertThat(served.notAfter()).isEqualTo(Https.notAfter(chain));
  }

  @Test
  void anExpiredCertificateDoesNotReplaceOneThatEndsLater() throws Exception {
    KeyStore good = selfSigned("EC");
    Path chain = pem("CERTIFICATE", good.getCertificate("mykey").getEncoded());
    Path key = pem("PRIVATE KEY", good.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    ServedCertificate served = new ServedCertificate(chain, key);
    SslContext first = served.get();
    Files.delete(folder.resolve("store"));
    KeyStore old = selfSigned("EC -startdate -100d");

    byte[] secret = old.getKey("mykey", PASSWORD.toCharArray()).getEncoded();
    Files.write(key, Files.readAllBytes(pem("PRIVATE KEY", secret)));
    Files.write(
        chain, Files.readAllBytes(pem("CERTIFICATE", old.getCertificate("mykey").getEncoded())));
    served.poll(Instant.now());

    assertThat(served.get()).isSameAs(first);
  }

  @Test
  void aHandshakeIsNotWorkedOutOnTheThreadThatServesConnections() throws Exception {
    KeyStore made = selfSigned("EC");
    PrivateKey key = (PrivateKey) made.getKey("mykey", PASSWORD.toCharArray());
    X509Certificate certificate = (X509Certificate) made.getCertificate("mykey");
    // The server asks whether it trusts a client's certificates as it answers the hello.
    Set<Thread> workers = ConcurrentHashMap.newKeySet();
    SslContext https =
        SslContextBuilder.forServer(key, certificate)
            .clientAuth(ClientAuth.OPTIONAL)
            .trustManager(trustingAll(() -> workers.add(Thread.currentThread())))
            .build();
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {trustingAll(() -> {})}, null);
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (HttpServer server =
            new HttpServer(any, () -> https, new Routes(), HttpLimits.forHeap(1 << 28), loops);
        SSLSocket socket = (SSLSocket) client.getSocketFactory().createSocket()) {
      workers.clear();
      socket.connect(server.address());
      socket.startHandshake();

      assertThat(workers).isNotEmpty().noneMatch(loops.next()::inEventLoop);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void aClientIsServedButCannotUpdateItsKeysOrShakeHandsWithoutEnd() throws Exception {
    KeyStore made = selfSigned("EC");
    SslContext https =
        SslContextBuilder.forServer(
                (PrivateKey) made.getKey("mykey", PASSWORD.toCharArray()),
                (X509Certificate) made.getCertificate("mykey"))
            .build();
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {trustingAll(() -> {})}, null);
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (HttpServer server =
            new HttpServer(any, () -> https, new Routes(), HttpLimits.forHeap(1 << 28), loops);
        SSLSocket socket = (SSLSocket) client.getSocketFactory().createSocket()) {
      socket.connect(server.address());
      socket.setSoTimeout(30_000);
      // Each byte is a record of its own.
      String request = "PUT /none HTTP/1.1\r\nContent-Length: 900\r\n\r\n" + "x".repeat(900);
      for (byte each : request.getBytes(US_ASCII)) socket.getOutputStream().write(each);

      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 404");
      assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.2");
      try {
        for (int i = 0; i < 100; i++) socket.startHandshake();
        socket.getInputStream().readAllBytes();
      } catch (IOException e) {
        assertThat(e).as("a reset or an alert").isNotInstanceOf(SocketTimeoutException.class);
      }
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static TrustManager trustingAll(Runnable whenAsked) {
    return new X509TrustManager() {
      @Override
      public void checkClientTrusted(X509Certificate[] chain, String kind) {}

      @Override
      public void checkServerTrusted(X509Certificate[] chain, String kind) {}

      @Override
      public X509Certificate[] getAcceptedIssuers() {
        whenAsked.run();
        return new X509Certificate[0];
      }
    };
  }

  private static void assertRefused(Path certificate, Path key, String why) {
    assertThatIOException().isThrownBy(() -> Https.of(certificate, key)).withMessageContaining(why);
  }

  private KeyStore selfSigned(String algorithm) throws Exception {
    String options = "-genkeypair -keyalg %s -dname CN=test -keystore store -storepass %s";
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(options.formatted(algorithm, PASSWORD).split(" ", -1)));
    assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
    return KeyStore.getInstance(folder.resolve("store").toFile(), PASSWORD.toCharArray());
  }

  private Path pem(String kind, byte[] bytes) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(bytes);
    return Files.writeString(
        Files.createTempFile(folder, "", ".pem"),
        "-----BEGIN " + kind + "-----\n" + text + "\n-----END " + kind + "-----\n");
  }
}
