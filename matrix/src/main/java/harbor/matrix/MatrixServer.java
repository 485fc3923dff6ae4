package harbor.matrix;

import harbor.matrix.api.Api;
import harbor.matrix.http.HttpLimits;
import harbor.matrix.http.HttpServer;
import harbor.matrix.http.Routes;
import harbor.matrix.http.ServedCertificate;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.DeviceLedger;
import harbor.matrix.session.Sessions;
import harbor.node.Node;
import harbor.node.media.Media;
import harbor.node.monitor.Reading;
import harbor.node.time.Clock;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The Matrix Client-Server API of one node, as docs/client-api.md describes it. */
public final class MatrixServer implements AutoCloseable {
  private final HttpServer http;
  private final HttpLimits limits;
  private final Sessions sessions;
  private final AccountData accountData;
  private final @Nullable ServedCertificate https;

  private MatrixServer(
      HttpServer http,
      HttpLimits limits,
      Sessions sessions,
      AccountData accountData,
      @Nullable ServedCertificate https) {
    this.https = https;
    this.accountData = accountData;
    this.http = http;
    this.limits = limits;
    this.sessions = sessions;
  }

  /**
   * Listens until it is closed. The node may be started before or after this, and is to be closed
   * after it.
   *
   * @param https null for plain HTTP
   * @param password a random secret of at least {@link Sessions#PASSWORD_LENGTH_MIN} characters. It
   *     logs the node's own user in, and is itself an access token
   * @param limitsClock times each attendee's limits on messages and new rooms. Null lifts those
   * @param pages adds what is served beside the API
   * @param loops NIO event loops, which stay the caller's
   * @throws IOException if the address cannot be listened on
   */
  public static MatrixServer start(
      InetSocketAddress address,
      @Nullable ServedCertificate https,
      Node node,
      @Nullable Media media,
      String password,
      DeviceLedger ledger,
      @Nullable Clock limitsClock,
      Clock clock,
      BiConsumer<Routes, Sessions> pages,
      EventLoopGroup loops)
      throws IOException {
    Sessions sessions = new Sessions(node, password, ledger, clock);
    AccountData accountData = new AccountData(node);
    sessions.watchCalls(accountData::noteGuest);
    Routes routes =
        Api.routes(
            node,
            media,
            sessions,
            accountData,
            limitsClock,
            (millis, task) -> {
              var unused = loops.schedule(task, millis, TimeUnit.MILLISECONDS);
            });
    pages.accept(routes, sessions);
    HttpLimits limits = HttpLimits.forHeap(Runtime.getRuntime().maxMemory());
    return new MatrixServer(
        new HttpServer(address, https, routes, limits, loops),
        limits,
        sessions,
        accountData,
        https);
  }

  /** With the port that was chosen, if 0 was asked for. */
  public InetSocketAddress address() {
    return http.address();
  }

  public Sessions sessions() {
    return sessions;
  }

  public AccountData accountData() {
    return accountData;
  }

  public Reading.Clients clients() {
    return new Reading.Clients(
        sessions.guestCount(),
        http.connectionCount(),
        limits.connections(),
        http.closesByReason(),
        https == null ? null : https.notAfter());
  }

  /** Closes every connection. Not to be called on an event loop. */
  @Override
  public void close() {
    http.close();
  }
}
