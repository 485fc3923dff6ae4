package harbor.lab.process;

import harbor.lab.air.Air;
import harbor.lab.record.Line;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.setup.OwnRooms;
import harbor.lab.setup.Setup;
import harbor.lab.share.Share;
import harbor.lab.time.Chore;
import harbor.lab.time.RealTime;
import harbor.node.folder.DataFolder;
import harbor.node.link.Network;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Notary;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This machine's share of the nodes of a scenario, as processes, and the air between them. All are
 * off at first, with the set-up on their disks. Their ports are on loopback, and chosen by the
 * system, unless other machines must reach the home server.
 */
public final class Fleet implements AutoCloseable {
  private static final double MIB = 1 << 20;
  private static final long START_MILLIS_MAX = 3_000;

  final RealTime time;
  final Share share;
  final Workshop workshop;

  /** The run is under way, and the disks are as a power cut left them. */
  final boolean resumes;

  final StartingGate gate =
      new StartingGate(Runtime.getRuntime().availableProcessors(), START_MILLIS_MAX);
  final Network network = new Network();
  private final Executor threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("harbor-aside", true));
  private final Setup setup;
  private final OwnRooms ownRooms;
  private final Air air;
  private final Map<String, Handset> handsets = new LinkedHashMap<>();
  private @Nullable Handset home;

  /**
   * @param folder gets a log for each node, and holds their disks until this is closed
   */
  public Fleet(Scenario scenario, Share share, Program program, Path folder, RealTime time)
      throws IOException {
    this.time = time;
    this.share = share;
    this.air = new Air(scenario, time.agenda(), new SplittableRandom(scenario.seed()));
    Path logs = Files.createDirectories(folder.resolve("logs"));
    Path disks = folder.resolve("nodes-" + share.zeroMillis());
    this.resumes = share.resumes();
    if (!resumes) Disk.delete(disks);
    else if (!Files.exists(disks)) {
      throw new IOException("the start has passed, and " + folder + " has no disks to resume with");
    }
    this.workshop = new Workshop(program, disks, time);
    Path prepared = workshop.scratch.resolve("set-up");
    Disk.delete(prepared);
    try (DataFolder data = new DataFolder(prepared);
        Store store = data.openStore(Sqlite.NO_QUOTA)) {
      this.setup = new Setup(scenario, share.zeroMillis(), store, Notary.PLAIN);
      this.ownRooms = new OwnRooms(setup, store.events());
    }
    for (NodeSpec node : scenario.nodes()) {
      if (!share.has(node.id())) continue;
      Handset handset = new Handset(this, node, logs);
      handsets.put(node.id(), handset);
      if (node.role() == NodeSpec.Role.HOME) home = handset;
      if (!node.startsOff() && !resumes)
        workshop.then(() -> fillDisk(node, handset.disk, prepared));
    }
    if (!resumes) prepareThoseWhoAreOff(scenario);
  }

  /** One store grows through the set-up, and each such node gets it as it was when it went off. */
  private void prepareThoseWhoAreOff(Scenario scenario) {
    Path part = workshop.scratch.resolve("part-of-the-set-up");
    double from = Double.NEGATIVE_INFINITY;
    for (double until : scenario.offTimes()) {
      double since = from;
      workshop.then(() -> replay(since, until, part));
      for (NodeSpec node : scenario.nodes()) {
        Handset handset = handsets.get(node.id());
        if (handset != null && node.holdsUntil() == until)
          workshop.then(() -> fillDisk(node, handset.disk, part));
      }
      from = until;
    }
  }

  private void fillDisk(NodeSpec node, Disk disk, Path whole) throws IOException {
    if (!ownRooms.areAllFor(node)) {
      disk.copyFrom(whole);
      return;
    }
    Path own = workshop.scratch.resolve("own-rooms");
    Disk.delete(own);
    try (DataFolder from = new DataFolder(whole);
        Store all = from.openStore(Sqlite.NO_QUOTA);
        DataFolder to = new DataFolder(own);
        Store part = to.openStore(Sqlite.NO_QUOTA)) {
      ownRooms.copy(node, all.events(), part);
    }
    disk.copyFrom(own);
  }

  private void replay(double fromSeconds, double toSeconds, Path folder) throws IOException {
    try (DataFolder data = new DataFolder(folder);
        Store store = data.openStore(Sqlite.NO_QUOTA)) {
      setup.replay(fromSeconds, toSeconds, store);
    }
  }

  public Setup setup() {
    return setup;
  }

  public Air air() {
    return air;
  }

  public Handset handset(String node) {
    return Objects.requireNonNull(handsets.get(node), node);
  }

  /** Runs a chore on a thread of its own. What it throws ends the run, unless that is ending. */
  public void aside(Chore chore) {
    aside(chore, workshop::isClosing);
  }

  void aside(Chore chore, BooleanSupplier isMoot) {
    threads.execute(chore.failingOn(task -> tell(task, isMoot)));
  }

  /** Runs a task on the agenda's thread, unless it is moot by then. */
  void tell(Runnable task, BooleanSupplier isMoot) {
    time.execute(
        () -> {
          if (!isMoot.getAsBoolean()) task.run();
        });
  }

  /** A folder that is removed with the nodes' disks. */
  public Path scratch() {
    return workshop.scratch;
  }

  public @Nullable InetSocketAddress homeAddress() {
    if (share.home().getPort() != 0) return share.home();
    Life life = home == null ? null : home.life();
    return life == null ? null : life.streams();
  }

  /** Switches every node off, and adds up what they took. */
  Line.Cost finish() throws IOException {
    handsets.values().forEach(Handset::switchOff);
    workshop.finish();
    long cpuMillis = 0;
    long peakBytes = 0;
    long diskBytes = 0;
    for (Handset handset : handsets.values()) {
      cpuMillis += handset.usage().cpu().toMillis();
      peakBytes += handset.usage().peakBytes();
      diskBytes += handset.disk.usedBytes();
    }
    return new Line.Cost(
        time.agenda().nowSeconds(),
        cpuMillis / 1e3,
        peakBytes / MIB,
        diskBytes / MIB,
        air().usage());
  }

  @Override
  public void close() {
    workshop.close();
    network.close();
  }
}
