package harbor.web;

import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.matrix.http.Document;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.bouncycastle.util.io.Streams;

/** The pages that web/build.js bundled. They hold nothing of the venue, so they need no token. */
public final class Site {
  private static final Map<String, String> TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "png",
          "image/png",
          "json",
          "application/json",
          "webmanifest",
          "application/manifest+json");

  // Over plain HTTP there is no service worker, so only the browser's cache can open the app while
  // its host is down. The app has that copy renewed each time it starts.
  private static final List<String> KEPT = List.of("chat.html", "chat.js", "chat.css");
  private static final String KEPT_FOR_A_WEEK = "max-age=604800";

  // The name has the file's hash, so a copy needs no renewing.
  private static final String HASHED = "screens-[0-9a-f]+\\.js|words-[a-z-]+-[0-9a-f]+\\.json";
  private static final String KEPT_FOR_A_YEAR = "max-age=31536000";

  // A message that slipped into the page as markup could still run nothing, and fetch nothing.
  // Only a page of this same machine, as the demo's, may put the app in a frame.
  private static final String POLICY =
      "default-src 'self'; img-src 'self' data: blob:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'self' http://127.0.0.1:* http://localhost:*";

  private final Map<String, Document> files = new ConcurrentHashMap<>();

  private final String policy;
  private final boolean keptByBrowsers;

  private Site(String policy, boolean keptByBrowsers) {
    this.policy = policy;
    this.keptByBrowsers = keptByBrowsers;
  }

  /** Takes every path of one part, so it is to be added last. */
  public static void addTo(Routes routes) {
    new Site(POLICY, false).serve(routes);
  }

  /** For a gateway or the home server, whose pages go on at these other hosts if it fails. */
  public static void addRoamingTo(Routes routes, List<URI> hosts) {
    StringBuilder policy = new StringBuilder(POLICY + "; connect-src 'self'");
    for (URI host : hosts) policy.append(' ').append(host);
    new Site(policy.toString(), true).serve(routes);
  }

  /** For the demo, whose page shows the apps of other nodes of this machine. */
  public static void addFramingTo(Routes routes) {
    new Site(POLICY + "; frame-src http://127.0.0.1:*", false).serve(routes);
  }

  /** One file, for the Android app before it has a node. */
  public static Document bundled(String name) {
    return new Site(POLICY, false).file(name);
  }

  private void serve(Routes routes) {
    routes.renewServiceWorkersFrom("/service-worker.js");
    routes.addDocument("/", call -> completedFuture(file("chat")));
    routes.addDocument("/:file", call -> completedFuture(file(call.path("file"))));
  }

  private Document file(String name) {
    if (!name.matches("[a-z-]+(\\.(js|css|png|webmanifest))?|" + HASHED)) throw noSuchPage();
    return files.computeIfAbsent(name.contains(".") ? name : name + ".html", this::load);
  }

  private Document load(String file) {
    try (InputStream in = Site.class.getResourceAsStream("site/" + file + ".gz")) {
      if (in == null) throw noSuchPage();
      String type = TYPES.getOrDefault(file.substring(file.indexOf('.') + 1), "");
      Map<String, String> headers =
          Map.of(
              "Content-Security-Policy",
              policy,
              "Referrer-Policy",
              "no-referrer",
              "Service-Worker-Allowed",
              "/",
              "Cache-Control",
              cachingOf(file));
      return new Document(type, Streams.readAll(in), true, headers);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String cachingOf(String file) {
    if (keptByBrowsers && file.matches(HASHED)) return KEPT_FOR_A_YEAR;
    return keptByBrowsers && KEPT.contains(file) ? KEPT_FOR_A_WEEK : "no-cache";
  }

  private static MatrixError noSuchPage() {
    return new MatrixError(404, "M_UNRECOGNIZED", "There is no such page.");
  }
}
