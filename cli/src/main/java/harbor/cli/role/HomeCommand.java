package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.cli.push.WebPush;
import harbor.matrix.http.Routes;
import harbor.node.Node;
import harbor.node.folder.DataFolder;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.postgres.PostgresStoreLease;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.time.Clock;
import harbor.room.identity.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "home",
    description = {
      "Run the home server, which gateways and phones dial.",
      "It stays off the local network unless --lan, --lan-port or --peer is given."
    })
public final class HomeCommand extends ServerCommand {
  private static final Logger LOG = LoggerFactory.getLogger(HomeCommand.class);

  /** A page hears within 1.5 s that it is to leave, and does so at some time in the next 2 s. */
  private static final long DRAIN_MILLIS = 4_000;

  private static final long COPY_POLL_MILLIS = 50;
  private static final long COPY_MILLIS_MAX = 2_000;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = Values.Address.class,
      description = "Where other nodes reach it, over TLS. Default: port 8428 of every address.")
  InetSocketAddress address = new InetSocketAddress(8428);

  // Lets the venue lose a home server: its clients are at another within 2 s. It is off because a
  // server cannot know the others' addresses. Give it whenever there are several, as the start
  // scripts of 'venue make' do. See journal/several-homes.md.
  @Option(
      names = "--home",
      paramLabel = "HOST:PORT,...",
      converter = Values.NameList.class,
      description =
          "All the venue's home servers, this one too. Each needs its own badge and data.")
  Values.@Nullable Names homes;

  @Option(
      names = "--home-hosts",
      paramLabel = "URL",
      split = ",",
      description = "Where those serve the app, in the same order on each. Pages spread over them.")
  List<URI> homeHosts = new ArrayList<>();

  // Allows a standby, which served clients 4.0 s after the first server was killed (5.7 s with
  // 200,000 events; medians). It is off because it needs a PostgreSQL server and is slower: 555
  // commits a second against SQLite's 616. Turn it on if the home server must outlast the loss of
  // its machine. See journal/standby.md, and docs/performance.md for the figures.
  @Option(
      names = "--database",
      paramLabel = "URL",
      converter = Values.Database.class,
      description = {
        "Keep the history in PostgreSQL: postgresql://USER@HOST:PORT/DATABASE. It is remembered.",
        "The password comes from ~/.pgpass, PGPASSFILE or PGPASSWORD.",
        "Further servers with a copy of DATA/keys stand by."
      })
  @Nullable DatabaseUrl database;

  // Lets a browser that is not Chrome, Firefox, Safari or Edge be told while it is closed. It is
  // off
  // because clients can make the server call any path of such an origin. See journal/web-push.md.
  @Option(
      names = "--push-service",
      paramLabel = "URL",
      description = "The origin of a Web Push service to trust besides the browser makers' own.")
  List<URI> pushServices = new ArrayList<>();

  @Override
  Consumer<Routes> ownPages(Assembly assembly) throws IOException {
    WebPush push = new WebPush(assembly.device(), assembly.node(), pushServices);
    assembly.onClose(push::close);
    return push::addTo;
  }

  @Override
  void run(Launch launch) throws Exception {
    DatabaseUrl url = database != null ? database : DataFolder.databaseUrl(data);
    if (url == null) super.run(launch);
    else takeTurns(launch, url);
  }

  /** Each turn starts from the database alone, since memory may lack the last one's last commit. */
  private void takeTurns(Launch launch, DatabaseUrl url) throws Exception {
    if (quotaBytes != Sqlite.NO_QUOTA) {
      throw new ParameterException(spec.commandLine(), "--quota is for SQLite only");
    }
    StoreMove.requireNoLiveStore(data);
    try (Postgres postgres =
        new Postgres(url, Keys.of(launch.device(), launch.folder().password()))) {
      Standby standby =
          new Standby(postgres, new InetSocketAddress(apiHost(), apiPort), launch.https());
      while (true) {
        try (PostgresStoreLease storeLease = awaitTurn(standby, launch, url)) {
          if (storeLease == null) return;
          takeTurn(launch, storeLease);
        }
      }
    }
  }

  private @Nullable PostgresStoreLease awaitTurn(Standby standby, Launch launch, DatabaseUrl url)
      throws Exception {
    try (StandbyFiles unused = new StandbyFiles(data.resolve(DataFolder.FILES), url)) {
      return standby.awaitTurn(launch.stop(), () -> launch.folder().keepHistoryIn(url));
    }
  }

  private void takeTurn(Launch launch, PostgresStoreLease storeLease) throws Exception {
    String why = null;
    try {
      StoreMove.intoEmpty(storeLease.store(), data, launch.device());
      serve(launch, storeLease);
    } catch (StorageException e) {
      if (e.reason() != StorageException.Reason.LOST && storeLease.holds()) throw e;
      why = e.getMessage();
    }
    why = storeLease.lost().getNow(why);
    if (why != null) LOG.warn("Stepping down: {}", why);
  }

  @Override
  String wayBack() throws IOException {
    if (DataFolder.databaseUrl(data) == null) return super.wayBack();
    return "Restore a dump, or give an empty database: the history comes back from other nodes";
  }

  @Override
  Set<Role> badges() {
    return Set.of(Role.HOME);
  }

  private List<InetSocketAddress> allHomes() {
    return homes == null ? List.of() : homes.all();
  }

  @Override
  void introduceOthers(Assembly assembly) {
    assembly.setOtherHosts(checked(otherHosts), checked(homeHosts));
    assembly.expectSiblings(Math.max(0, allHomes().size() - 1));
  }

  /** Gives its pages time to move, and another home server time to copy their last events. */
  @Override
  void handOver(Node node) throws InterruptedException {
    super.handOver(node);
    if (!answerOf(node, replica -> replica.siblings().leave(), false)) return;
    LOG.info("Handing over to the other home servers");
    Thread.sleep(DRAIN_MILLIS);

    long last = answerOf(node, replica -> replica.siblings().close(), Long.MAX_VALUE);
    long endAt = Clock.SYSTEM.steadyMillis() + COPY_MILLIS_MAX;
    while (Clock.SYSTEM.steadyMillis() < endAt
        && !answerOf(node, replica -> replica.siblings().haveCopied(last), false))
      Thread.sleep(COPY_POLL_MILLIS);
  }

  @Override
  void openLinks(Assembly assembly, Consumer<String> mention) throws IOException {
    int port = assembly.listen(address, allHomes());
    SegmentSize.limitAt(port);
    mention.accept("nodes dial TCP port " + port);
    localLinks.open(assembly, false, mention);
    DatabaseUrl url = DataFolder.databaseUrl(data);
    if (url != null) assembly.onClose(FileExchange.ofHolder(assembly.media(), url)::close);
  }
}
