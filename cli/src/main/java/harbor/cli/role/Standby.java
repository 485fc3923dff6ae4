package harbor.cli.role;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.http.ServedCertificate;
import harbor.node.link.Network;
import harbor.node.postgres.Postgres;
import harbor.node.postgres.PostgresStoreLease;
import harbor.node.store.StorageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A home server that waits for its database: for the lease, or just for an answer. Meanwhile it
 * sends clients on with a 503, and nodes cannot dial it.
 */
final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final long POLL_MILLIS = 200;
  private static final long RETRY_MILLIS = 1_000;

  /** Runs whenever the database has answered, and is this server's to use. */
  interface Reached {
    void run() throws IOException;
  }

  private final Postgres postgres;
  private final InetSocketAddress api;
  private final @Nullable ServedCertificate https;
  private String lastSaid = "";

  Standby(Postgres postgres, InetSocketAddress api, @Nullable ServedCertificate https) {
    this.postgres = postgres;
    this.api = api;
    this.https = https;
  }

  /** Null if it was told to stop first. */
  @Nullable PostgresStoreLease awaitTurn(CompletableFuture<?> stop, Reached reached)
      throws IOException, InterruptedException, ExecutionException {
    lastSaid = "";
    try (Network network = new Network();
        HttpServer unused = serve(network)) {
      while (!stop.isDone()) {
        PostgresStoreLease storeLease = claim(reached);
        if (storeLease != null) return storeLease;
        try {
          stop.get(POLL_MILLIS, MILLISECONDS);
        } catch (TimeoutException notYet) {
          // Time to ask again.
        }
      }
      return null;
    }
  }

  private @Nullable PostgresStoreLease claim(Reached reached) throws IOException {
    try {
      PostgresStoreLease storeLease = postgres.claim();
      // If this fails the process ends, and the lease runs out.
      reached.run();
      if (storeLease == null) say("another home server holds the lease");
      return storeLease;
    } catch (StorageException e) {
      boolean mayPass =
          switch (e.reason()) {
            case LOST, FULL -> true;
            case FAILED -> postgres.wasReached();
            case DAMAGED, TOO_NEW, TOO_OLD, IN_USE -> false;
          };
      if (!mayPass) throw e;
      say(String.valueOf(e.getMessage()));
      return null;
    }
  }

  private void say(String why) {
    if (!why.equals(lastSaid)) LOG.info("Standing by: {}", why);
    lastSaid = why;
  }

  private HttpServer serve(Network network) throws IOException {
    Routes routes = new Routes();
    routes.add("GET", "/health/live", call -> completedFuture(Json.object().put("status", "ok")));
    routes.refuseOthersWith(
        () ->
            new MatrixError(503, "CHAT.HARBOR_STANDBY", "This home server is standing by.")
                .retryAfter(RETRY_MILLIS));
    try {
      HttpLimits limits = HttpLimits.forHeap(Runtime.getRuntime().maxMemory());
      return new HttpServer(api, https, routes, limits, network.loop());
    } catch (IOException e) {
      throw Network.cannotListen(api, e);
    }
  }
}
