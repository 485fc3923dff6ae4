package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.assembly.monitor.Health;
import harbor.matrix.http.Call;
import harbor.matrix.http.Document;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Sessions;
import harbor.node.folder.DataFolder;
import harbor.node.monitor.Monitor;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves /metrics. Its token is not the password, so that Prometheus cannot post as the node. */
final class Metrics {
  private static final String TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Monitor monitor;
  private final byte[] token;

  Metrics(Monitor monitor, DataFolder folder) throws IOException {
    this.monitor = monitor;
    token = folder.metricsToken().getBytes(UTF_8);
    if (token.length < Sessions.PASSWORD_LENGTH_MIN) {
      throw new IOException("the token in " + DataFolder.METRICS_TOKEN + " is too short");
    }
  }

  void addTo(Routes routes) {
    routes.addDocument("/metrics", this::scrape);
  }

  private CompletableFuture<Document> scrape(Call call) {
    String given = call.accessToken();
    if (given == null || !MessageDigest.isEqual(given.getBytes(UTF_8), token)) {
      throw new MatrixError(401, "M_UNKNOWN_TOKEN", "This needs the token for metrics.");
    }
    return new Health(monitor)
        .reading(call)
        .thenApply(reading -> Exposition.of(reading, monitor.startedAt()))
        .thenApply(text -> new Document(TYPE, text, false, Map.of("Cache-Control", "no-store")));
  }
}
