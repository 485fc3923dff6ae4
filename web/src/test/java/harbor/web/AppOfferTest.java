package harbor.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Routes;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppOfferTest {
  // More than the kernel takes for a client that does not read.
  private static final int APP_BYTES = 8 << 20;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @TempDir Path folder;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aCrowdOfStalledDownloadsAllFinishThoughTheBacklogCouldNotHoldOneCopy() throws Exception {
    Path file = zipOf("AndroidManifest.xml");
    byte[] apk = Files.readAllBytes(file);
    Routes routes = new Routes();
    new AppOffer(file).addTo(routes);
    Site.addTo(routes);
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpLimits limits = new HttpLimits(100, 100, APP_BYTES / 4, 600_000, 100, false);
    try (HttpServer server = new HttpServer(loopback, null, routes, limits, loops)) {
      List<Socket> phones = new ArrayList<>();
      for (int i = 0; i < 20; i++) phones.add(beginDownload(server));

      for (Socket phone : phones) {
        try (phone) {
          byte[] got = phone.getInputStream().readAllBytes();
          int head = got.length - apk.length;
          assertThat(head).isPositive();
          assertThat(new String(got, 0, head, US_ASCII))
              .contains("application/vnd.android.package-archive")
              .endsWith("\r\n\r\n");
          assertThat(Arrays.mismatch(got, head, got.length, apk, 0, apk.length)).isEqualTo(-1);
        }
      }
    }
  }

  @Test
  void aFileThatIsNoAppIsRefusedAtTheStart() throws Exception {
    Path text = Files.writeString(folder.resolve("badge"), "a secret");
    for (Path file : List.of(text, zipOf("Harbor.class"))) {
      assertThatThrownBy(() -> new AppOffer(file)).hasMessageContaining("not an Android app");
    }
  }

  private static Socket beginDownload(HttpServer server) throws IOException {
    Socket phone = new Socket();
    phone.setReceiveBufferSize(64 << 10);
    phone.setSoTimeout(60_000);
    phone.connect(server.address());
    String request = "GET /harbor.apk HTTP/1.1\r\nConnection: close\r\n\r\n";
    phone.getOutputStream().write(request.getBytes(US_ASCII));
    assertThat(phone.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 200");
    return phone;
  }

  private Path zipOf(String entry) throws IOException {
    byte[] noise = new byte[APP_BYTES];
    new Random(1).nextBytes(noise);
    Path file = folder.resolve("app.apk");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry(entry));
      zip.write(noise);
    }
    return file;
  }
}
