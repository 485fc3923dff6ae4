package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.assembly.monitor.ServerReport;
import harbor.cli.venue.KnownNodes;
import harbor.matrix.http.Routes;
import harbor.matrix.http.ServedCertificate;
import harbor.matrix.session.Sessions;
import harbor.matrix.view.Ids;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.erasure.Eraser;
import harbor.node.erasure.StoreWiper;
import harbor.node.folder.DataFolder;
import harbor.node.folder.GatewaysFile;
import harbor.node.folder.HeardFile;
import harbor.node.folder.LagFile;
import harbor.node.link.Network;
import harbor.node.link.badge.BadgeLink;
import harbor.node.monitor.Monitor;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a node until it is told to stop, or dies. The roles differ in badge, links and address. */
@Command(sortOptions = false, abbreviateSynopsis = true, usageHelpWidth = 100)
abstract class RoleCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 1_000;

  @Spec CommandSpec spec;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "Where the node keeps its keys and its history. Made if missing.")
  Path data;

  @Option(
      names = "--badge",
      paramLabel = "FILE",
      description =
          "A badge's code or link. Needed on the first start, and for the addresses that it holds.")
  @Nullable Path badge;

  @Option(
      names = "--api-port",
      paramLabel = "PORT",
      converter = Values.Port.class,
      description = "The Matrix API's port. Default: 8008; 0 for any.")
  int apiPort = 8008;

  @Option(
      names = "--import",
      paramLabel = "FILE",
      description =
          "Take in and pass on the venue.events of 'harbor venue', and watch it for more.")
  List<Path> imports = new ArrayList<>();

  // Keeps the history from filling a disk. It is off because a node at its quota stores and
  // confirms nothing more. Set it where other programs need the same disk. Its gain was not
  // measured. See journal/store.md.
  @Option(
      names = "--quota",
      paramLabel = "SIZE",
      converter = Values.Bytes.class,
      description = "The most that the history may take, such as 200M. Default: the whole disk.")
  long quotaBytes = Sqlite.NO_QUOTA;

  // Lets the lab give a process a wrong clock. It is off because a venue gains nothing by it, so
  // there is no figure. Set it only in tests. It has no journal entry: see docs/links.md.
  @Option(names = "--clock-skew-ms", hidden = true)
  long skewMillis;

  // Erases sooner. It is off because the day is the organiser's time to revoke a stolen badge, and
  // so undo its thief's deletions. Shorten it where a policy demands that. See journal/erasure.md.
  @Option(
      names = "--erase-after",
      paramLabel = "SECONDS",
      description = "How long what was deleted stays on this node's disk. Default: 86400, a day.")
  int eraseAfterSeconds = (int) (Eraser.USUAL_DELAY_MILLIS / 1_000);

  @Mixin LocalLinks localLinks;

  List<InetSocketAddress> homeOnTheBadge = List.of();

  private int portInUse;

  abstract Set<Role> badges();

  InetAddress apiHost() {
    return InetAddress.getLoopbackAddress();
  }

  /** A server keeps a history of its meters, and serves metrics. */
  boolean isServer() {
    return false;
  }

  /** Null for plain HTTP. */
  @Nullable ServedCertificate https() throws IOException {
    return null;
  }

  /** Tells it of the venue's other servers, before it serves. */
  void introduceOthers(Assembly assembly) {}

  void listAttendees(Node node) throws IOException {}

  /** Runs about once a second while it serves. */
  void poll() {}

  /** It has been told to stop, and still serves. */
  void handOver(Node node) throws InterruptedException {}

  /** What only this role serves. */
  Consumer<Routes> offers(Assembly assembly) throws IOException {
    return routes -> {};
  }

  /**
   * @param mention takes facts for the line that says that the node is up
   */
  abstract void openLinks(Assembly assembly, Consumer<String> mention) throws IOException;

  @Override
  public final Integer call() throws Exception {
    String mistake =
        eraseAfterSeconds < 1 ? "--erase-after must be at least 1" : localLinks.mistake();
    if (!mistake.isEmpty()) throw new ParameterException(spec.commandLine(), mistake);
    try (StopSignal stop = new StopSignal()) {
      try (DataFolder folder = new DataFolder(data)) {
        run(folder, stop);
      } catch (StorageException e) {
        if (e.reason() != StorageException.Reason.DAMAGED) throw e;
        throw new IOException(e.getMessage() + ". " + wayBack(), e);
      }
      stop.allWentWell();
    }
    return ExitCode.OK;
  }

  String wayBack() throws IOException {
    return "Rename "
        + data.resolve(DataFolder.STORE)
        + " to keep it, and start again: the history comes back from other nodes";
  }

  private void run(DataFolder folder, StopSignal stop) throws Exception {
    ServedCertificate https = https();
    BadgeLink link = badge == null ? null : Enrolling.read(badge);
    Device device = Enrolling.device(folder, link, badges());
    if (link != null) {
      localLinks.gateways = BadgeLink.gatewaysIn(link.gateways());
      homeOnTheBadge = BadgeLink.addressesIn(link.home());
    }
    run(new Launch(folder, device, folder.hasRun(), https, stop.received()));
  }

  /** Serves from the node's own disk. */
  void run(Launch launch) throws Exception {
    try (StoreLease storeLease = launch.folder().occupy(quotaBytes)) {
      serve(launch, storeLease);
    }
  }

  /** Until it is told to stop, or the tenure is lost. */
  final void serve(Launch launch, StoreLease storeLease) throws Exception {
    try {
      assembleAndServe(launch, storeLease);
    } catch (StoreWiper.StoreEmptied e) {
      OtherStores.deleteAll(data, launch.device());
      spec.commandLine().getOut().println(e.getMessage() + ".");
      apiPort = portInUse;
      assembleAndServe(launch, storeLease);
    }
  }

  private void assembleAndServe(Launch launch, StoreLease storeLease) throws Exception {
    Device device = launch.device();
    try (Assembly assembly =
        new Assembly(
            device,
            launch.hasRunBefore(),
            storeLease,
            launch.folder().orderMarks(),
            Clock.skewed(skewMillis))) {
      assembly.keepFilesIn(data.resolve(DataFolder.FILES));
      if (isServer()) assembly.keepHostedDevicesIn(data.resolve("hosted-devices"));
      Handover handover = new Handover(data, device.venue());
      Restorer.declareDebt(handover, assembly.node());
      OtherStores.declareDebt(data, assembly.node());
      List<String> facts = new ArrayList<>();
      facts.add("Matrix API on " + openApi(assembly, launch));
      openLinks(assembly, facts::add);
      launch.folder().noteRun();
      assembly.node().tell(replica -> replica.eraser().setDelay(eraseAfterSeconds * 1_000L));
      assembly.start();
      if (isServer()) watch(assembly);
      Node node = assembly.node();
      CompletableFuture<?> end =
          CompletableFuture.anyOf(launch.stop(), node.stopped(), storeLease.lost());
      List<Importer> importers = new ArrayList<>();
      for (Path file : imports)
        importers.add(new Importer(file, device.venue(), node, end, Replica::importEvent));
      for (Importer importer : importers) importer.start();
      for (Path file : imports) KnownNodes.noteImport(file, data);
      Restorer restorer = new Restorer(handover, assembly, end);
      OtherStores.takeIn(data, assembly, end);
      HeardFile heard = new HeardFile(data, Clock.SYSTEM);
      GatewaysFile gateways = new GatewaysFile(data);
      try (LagFile lag = new LagFile(data)) {
        lag.say(lagOf(node));
        if (!end.isDone()) announce(facts, device);
        while (!endsSoon(end)) {
          importers.forEach(Importer::poll);
          restorer.poll();
          poll();
          lag.say(lagOf(node));
          heard.say(answerOf(node, Replica::lastHeardAt, OptionalLong.empty()));
          gateways.say(answerOf(node, Replica::gatewaysNear, Set.of()));
        }
        if (launch.stop().isDone()) handOver(node);
      }
    }
  }

  private void watch(Assembly assembly) throws Exception {
    String name = assembly.device().enrolment().badge().name();
    String version = Version.ofThisBuild();
    Monitor monitor = assembly.monitor();
    BackupFailure backup = new BackupFailure(data);
    monitor.watch(() -> backup.chore(Instant.now()));
    monitor.sample(assembly.network(), now -> ServerReport.of(name, version, monitor, now));
  }

  /** Returns its URL. */
  private String openApi(Assembly assembly, Launch launch) throws IOException {
    DataFolder folder = launch.folder();
    String password = folder.password();
    if (password.length() < Sessions.PASSWORD_LENGTH_MIN) {
      throw new IOException(
          "the password in " + data.resolve(DataFolder.PASSWORD) + " is too short");
    }
    Consumer<Routes> pages =
        isServer() ? new Metrics(assembly.monitor(), folder)::addTo : routes -> {};
    pages = pages.andThen(ownPages(assembly)).andThen(posterPages(assembly));
    InetSocketAddress asked = new InetSocketAddress(apiHost(), apiPort);
    introduceOthers(assembly);
    listAttendees(assembly.node());
    portInUse =
        assembly.serve(asked, launch.https(), password, pages.andThen(offers(assembly))).getPort();
    return (launch.https() == null ? "http://" : "https://")
        + Network.name(new InetSocketAddress(apiHost(), portInUse));
  }

  /** What only this role serves. */
  Consumer<Routes> ownPages(Assembly assembly) throws IOException {
    return routes -> {};
  }

  Consumer<Routes> posterPages(Assembly assembly) {
    return routes -> {};
  }

  /** It names the password's file, because output ends up in logs. */
  private void announce(List<String> facts, Device device) {
    facts.add(
        "log in as "
            + Ids.user(device.user())
            + " with the password in "
            + data.resolve(DataFolder.PASSWORD));
    spec.commandLine().getOut().println(spec.qualifiedName() + ": " + String.join("; ", facts));
  }

  /** A node that is too busy to say counts as behind. */
  private static LagFile.Lag lagOf(Node node) {
    return answerOf(node, LagFile.Lag::of, LagFile.Lag.BEHIND);
  }

  static <T> T answerOf(Node node, Function<Replica, T> question, T ifBusy) {
    return node.ask(question)
        .completeOnTimeout(ifBusy, POLL_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(died -> ifBusy)
        .join();
  }

  /** Throws what the node died of. */
  private static boolean endsSoon(CompletableFuture<?> end) throws Exception {
    try {
      end.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }
}
