package harbor.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Routes;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteTest {
  private static final int BUDGET_BYTES = 150_000;
  private static final int LATER_SCREENS_BUDGET_BYTES = 50_000;
  private static final Pattern FILE = Pattern.compile("[\"'`](/[\\w-]+\\.(?:js|css))[\"'`]");
  private static final Pattern LISTED = Pattern.compile("(/[\\w.-]+:[\\w+/]{43}=)");
  private static final Pattern WORDS = Pattern.compile("(/words-[a-z]+-\\w+\\.json)");
  private static final Pattern LATER_WORDS = Pattern.compile("(/words-[a-z]+-later-\\w+\\.json)");
  private static final Pattern ADDRESS = Pattern.compile("(\\w+://[\\w-]+\\.[\\w./-]+)");
  private static final Pattern REFERENCE =
      Pattern.compile("(?:src=|href=|url\\(|@import ?)[\"']?([^\"')]*)");

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final HttpServer server;

  SiteTest() throws Exception {
    Routes routes = new Routes();
    Site.addTo(routes);
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = new HttpServer(loopback, null, routes, HttpLimits.forHeap(64 << 20), loops);
  }

  @AfterEach
  void stop() {
    server.close();
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void allThatItTakesToSignInReadAndWriteFitsItsBudget() throws Exception {
    List<String> files = filesOfTheChatApp();
    files.remove(laterScreens());
    int bytes = largest(WORDS);
    for (String file : files) bytes += get(file, "Accept-Encoding", "gzip").body().length;

    assertThat(files).contains("/chat.js", "/chat.css", "/qr-reader.js");
    assertThat(bytes).isLessThanOrEqualTo(BUDGET_BYTES);
  }

  @Test
  void theLaterScreensFitTheirsAndTheServiceWorkerKeepsThem() throws Exception {
    String screens = laterScreens();
    assertThat(get(screens, "Accept-Encoding", "gzip").body())
        .hasSizeLessThanOrEqualTo(LATER_SCREENS_BUDGET_BYTES - largest(LATER_WORDS));
    assertThat(found(LISTED, "/")).anyMatch(each -> each.startsWith(screens.concat(":")));
    assertThat(get("/screens-000000000000.js").statusCode()).as("another release's").isEqualTo(404);
  }

  @Test
  void thePageGivesTheDigestOfEachFileThatTheServiceWorkerIsToKeep() throws Exception {
    List<String> listed = found(LISTED, "/");

    assertThat(listed).anyMatch(each -> each.startsWith("/chat.js:"));
    for (String each : listed) {
      String file = each.substring(0, each.indexOf(':'));
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(get(file).body());
      assertThat(each).isEqualTo(file + ":" + Base64.getEncoder().encodeToString(digest));
    }
  }

  @Test
  void aServiceWorkerFromAnyAddressIsRenewedWithTheTrueOne() throws Exception {
    assertThat(get("/a/thief.js", "Service-Worker", "script").body())
        .isEqualTo(get("/service-worker.js", "Service-Worker", "script").body())
        .asString()
        .contains("skipWaiting");
  }

  @Test
  void soIsOneThatBearsTheTrueOnesTag() throws Exception {
    String tag = header(get("/service-worker.js"), "ETag");

    assertThat(get("/service-worker.js", "Service-Worker", "script", "If-None-Match", tag).body())
        .asString()
        .contains("skipWaiting");
  }

  @Test
  void theChatAppNamesNoOtherHost() throws Exception {
    for (String file : filesOfTheChatApp()) {
      // Those of the W3C are the names of XML namespaces.
      assertThat(found(ADDRESS, file))
          .as(file)
          .allMatch(url -> url.startsWith("http://www.w3.org/"));
      if (!file.endsWith(".js")) {
        assertThat(found(REFERENCE, file)).as(file).allMatch(url -> url.matches("/\\w.*|data:.*"));
      }
    }
  }

  @Test
  void aPageMayRunAndFetchOnlyWhatThisNodeServes() throws Exception {
    HttpResponse<byte[]> page = get("/");

    assertThat(header(page, "Content-Security-Policy"))
        .startsWith("default-src 'self';")
        .contains("base-uri 'none'", "frame-ancestors")
        .doesNotContain("unsafe", "script-src");
    assertThat(header(page, "Content-Type")).isEqualTo("text/html; charset=utf-8");
    assertThat(header(page, "X-Content-Type-Options")).isEqualTo("nosniff");
    assertThat(header(page, "Referrer-Policy")).isEqualTo("no-referrer");
  }

  @Test
  void aFileIsCompressedOnlyForWhoeverAsks() throws Exception {
    HttpResponse<byte[]> packed = get("/chat.js", "Accept-Encoding", "br, gzip");
    HttpResponse<byte[]> plain = get("/chat.js");

    assertThat(header(packed, "Content-Encoding")).isEqualTo("gzip");
    assertThat(header(plain, "Content-Encoding")).isEmpty();
    assertThat(new GZIPInputStream(new ByteArrayInputStream(packed.body())))
        .hasBinaryContent(plain.body());
  }

  @Test
  void aCopyThatIsStillGoodIsNotSentAgain() throws Exception {
    String tag = header(get("/chat.js"), "ETag");

    assertThat(get("/chat.js", "If-None-Match", tag).statusCode()).isEqualTo(304);
    assertThat(get("/chat.css", "If-None-Match", tag).statusCode()).isEqualTo(200);
    assertThat(header(get("/chat.js"), "Cache-Control")).isEqualTo("no-cache");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/nothing",
        "/nothing.js",
        "/chat.js.gz",
        "/CHAT.JS",
        "/chat.js%00",
        "/chat.js%0a",
        "/..",
        "/..%2fSite.class",
        "/..%2fsite%2fchat.js",
        "/../chat.js",
        "/site/chat.js",
        "//chat.js"
      })
  void anOddPathFindsNothing(String path) throws Exception {
    assertThat(get(path).statusCode()).isEqualTo(404);
  }

  /** The compressed size of that catalogue, in the language that takes most. */
  private int largest(Pattern catalogue) throws Exception {
    List<Integer> sizes = new ArrayList<>();
    for (String file : found(catalogue, "/"))
      sizes.add(get(file, "Accept-Encoding", "gzip").body().length);
    assertThat(sizes).hasSizeGreaterThan(1);
    return Collections.max(sizes);
  }

  private String laterScreens() throws Exception {
    return found(FILE, "/chat.js").stream()
        .filter(file -> file.startsWith("/screens-"))
        .findFirst()
        .orElseThrow();
  }

  /** The page, the files that it names, and those that they name. */
  private List<String> filesOfTheChatApp() throws Exception {
    List<String> files = new ArrayList<>(List.of("/"));
    for (int i = 0; i < files.size(); i++) {
      for (String file : found(FILE, files.get(i))) if (!files.contains(file)) files.add(file);
    }
    return files;
  }

  private List<String> found(Pattern pattern, String file) throws Exception {
    HttpResponse<byte[]> response = get(file);
    assertThat(response.statusCode()).as(file).isEqualTo(200);
    return pattern
        .matcher(new String(response.body(), UTF_8))
        .results()
        .map(each -> each.group(1))
        .toList();
  }

  private HttpResponse<byte[]> get(String path, String... headers) throws Exception {
    URI uri = URI.create("http://localhost:" + server.address().getPort() + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (headers.length > 0) request.headers(headers);
    return client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static String header(HttpResponse<?> response, String name) {
    return response.headers().firstValue(name).orElse("");
  }
}
