package harbor.lab.sim;

import harbor.lab.air.Air;
import harbor.lab.drive.Director;
import harbor.lab.drive.Machine;
import harbor.lab.record.Line;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.setup.Setup;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.carry.CarryingSpace;
import harbor.node.store.MemoryStore;
import harbor.room.event.Notary;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario on a virtual clock. The same scenario and seed give the same record on any number
 * of cores, but for its last line, the cost.
 */
public final class Simulation {
  private static final long ZERO_MILLIS = Instant.parse("2026-06-01T09:00:00Z").toEpochMilli();
  private static final long WARM_UP_MICROS = 60 * Micros.SECOND;
  private static final double MIB = 1 << 20;

  /** Fewer take seconds on one thread, where no effect need lag. */
  private static final int PARALLEL_FROM_NODES = 400;

  /** On a floor each node hears many relays, and so does several times the work. */
  private static final int PARALLEL_FROM_NODES_ON_FLOORS = 200;

  private final Agenda agenda = new Agenda(-WARM_UP_MICROS);
  private final Engine engine;
  private final StartingDisks startingDisks;
  private final List<SlowDisk> disks = new ArrayList<>();
  private final SplittableRandom random;
  private final SimulatedMachine.World world;
  private final Air air;
  private final @Nullable Auditor auditor;
  private Function<SlowDisk, Audit> watcher = disk -> Audit.NONE;

  private Simulation(Scenario scenario, boolean audited, Function<Agenda, Engine> engines) {
    engine = engines.apply(agenda);
    Notary notary = new CachingNotary();
    MemoryStore whole = new MemoryStore();
    Setup setup = new Setup(scenario, ZERO_MILLIS, whole, notary);
    boolean evicts = !new CarryingSpace(scenario.carryingBytes()).equals(CarryingSpace.USUAL);
    auditor = audited ? new Auditor(agenda, whole.events(), evicts) : null;
    startingDisks = new StartingDisks(scenario, setup, whole);
    random = new SplittableRandom(scenario.seed());
    world =
        new SimulatedMachine.World(
            setup, engine, notary, new CarryingSpace(scenario.carryingBytes()));
    air = new Air(scenario, engine, random.split());
    air.shortenFlights(engine.lagMicros());
  }

  /**
   * @param lines takes the record, in order
   * @param progress is told the scenario's clock about once for each of its seconds
   */
  public static void run(Scenario scenario, Consumer<Line> lines, DoubleConsumer progress) {
    int cores = Runtime.getRuntime().availableProcessors();
    boolean large =
        scenario.nodes().size() >= PARALLEL_FROM_NODES
            || scenario.nodes().stream().filter(node -> node.place() != null).count()
                >= PARALLEL_FROM_NODES_ON_FLOORS;
    run(
        scenario,
        lines,
        progress,
        large ? world -> new ParallelEngine(world, cores) : SerialEngine::new);
  }

  static void run(
      Scenario scenario,
      Consumer<Line> lines,
      DoubleConsumer progress,
      Function<Agenda, Engine> engines) {
    Duration cpuBefore = cpuUsed();
    Simulation simulation = new Simulation(scenario, false, engines);
    simulation.play(scenario, lines, progress);
    lines.accept(simulation.cost(cpuUsed().minus(cpuBefore)));
  }

  /**
   * Like {@link #run}, but an {@link Auditor} looks inside the nodes. That needs one thread, so the
   * record is the same only for a scenario that is not large.
   *
   * @return the breaches that it saw
   */
  public static List<String> audit(Scenario scenario, Consumer<Line> lines) {
    Simulation simulation = new Simulation(scenario, true, SerialEngine::new);
    simulation.play(scenario, lines, seconds -> {});
    lines.accept(simulation.cost(Duration.ZERO));
    return Objects.requireNonNull(simulation.auditor).close(scenario);
  }

  /** Repeats the run of {@link #audit}, for the texts of its {@link RestoredTalk}. */
  public static Set<String> rightlyRestored(Scenario scenario) {
    Simulation simulation = new Simulation(scenario, false, SerialEngine::new);
    RestoredTalk restored = new RestoredTalk();
    simulation.watcher = restored::watch;
    simulation.play(scenario, line -> {}, seconds -> {});
    return restored.texts();
  }

  private void play(Scenario scenario, Consumer<Line> lines, DoubleConsumer progress) {
    Director director = new Director(scenario, world.setup(), air, agenda, this::machine, lines);
    director.begin(Line.Mode.SIMULATED);
    long endMicros = Micros.ofSeconds(scenario.durationSeconds());
    try (engine) {
      while (agenda.nowMicros() < endMicros) {
        engine.runUntil(Math.min(agenda.nowMicros() + Micros.SECOND, endMicros));
        progress.accept(agenda.nowSeconds());
      }
      while (!director.isOver())
        engine.runUntil(Math.min(agenda.nextMicros(), agenda.nowMicros() + Micros.MILLISECOND));
    }
  }

  private Machine machine(NodeSpec node) {
    SlowDisk disk = new SlowDisk(startingDisks.of(node));
    disks.add(disk);
    long seed = random.nextLong();
    Audit audit = auditor == null ? watcher.apply(disk) : auditor.watch(node.id(), disk);
    return new SimulatedMachine(node, world, air.station(node.id()), disk, audit, seed);
  }

  /** Memory and CPU are this whole process's. The disks count as the events that they hold. */
  private Line cost(Duration cpu) {
    long peakBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .mapToLong(pool -> pool.getPeakUsage().getUsed())
            .sum();
    long diskBytes = disks.stream().mapToLong(SlowDisk::heldBytes).sum();
    return new Line.Cost(
        agenda.nowSeconds(), cpu.toMillis() / 1e3, peakBytes / MIB, diskBytes / MIB, air.usage());
  }

  private static Duration cpuUsed() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
