package harbor.lab.process;

import harbor.lab.drive.Director;
import harbor.lab.drive.Machine;
import harbor.lab.record.Line;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.share.Exchange;
import harbor.lab.share.Gauges;
import harbor.lab.share.Pace;
import harbor.lab.share.Share;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.lab.time.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Runs a scenario in real time, with a JVM and a database for each node. */
public final class ProcessRun {
  /** From the moment that all nodes are up, to zero: twice as long as a node may hold its sends. */
  private static final long SETTLE_MICROS = 20 * Micros.SECOND;

  private static final long STARTING_MICROS_MAX = 600 * Micros.SECOND;
  private static final long UP_CHECK_MICROS = 100 * Micros.MILLISECOND;
  private static final long LAST_VIEWS_MICROS_MAX = 60 * Micros.SECOND;

  private final RealTime time;
  private final Agenda agenda;
  private final List<ProcessMachine> machines = new ArrayList<>();

  private ProcessRun(long startMicros) {
    time = new RealTime(startMicros);
    agenda = time.agenda();
  }

  /**
   * @param folder gets a log for each node
   * @param lines takes the record, in order
   * @param progress is told the scenario's clock about once for each of its seconds
   */
  public static Pace run(
      Scenario scenario,
      Program program,
      Path folder,
      Consumer<Line> lines,
      DoubleConsumer progress)
      throws IOException, InterruptedException {
    ProcessRun run = new ProcessRun(-SETTLE_MICROS - STARTING_MICROS_MAX);
    try (Fleet fleet = new Fleet(scenario, Share.whole(scenario), program, folder, run.time)) {
      Gauges gauges = new Gauges(fleet.share, run.time);
      Director director = run.begin(scenario, fleet, lines);
      run.awaitNodes();
      run.play(director, Micros.ofSeconds(scenario.durationSeconds()), progress);
      lines.accept(fleet.finish());
      return gauges.read();
    }
  }

  /**
   * Runs one machine's share, while the others run theirs. Zero is at the time that they agreed.
   *
   * @param folder gets its journal, and those that it keeps for others
   * @param onUp is run once all of this machine's nodes have started
   */
  public static void runShare(
      Scenario scenario,
      Share share,
      Program program,
      Path folder,
      DoubleConsumer progress,
      Runnable onUp)
      throws IOException, InterruptedException {
    ProcessRun run = new ProcessRun(microsSinceZero(share));
    try (Fleet fleet = new Fleet(scenario, share, program, folder, run.time)) {
      run.time.skipTo(microsSinceZero(share));
      if (!share.resumes()) run.requireNodesUpAtZero();
      Gauges gauges = new Gauges(share, run.time);
      try (Exchange exchange =
          new Exchange(share, folder, fleet.air(), run.time, fleet.network, gauges)) {
        Director director = run.begin(scenario, fleet, exchange.journal());
        run.whenUp(onUp);
        run.play(director, Micros.ofSeconds(scenario.durationSeconds()), progress);
        exchange.journal().accept(fleet.finish());
      }
    }
  }

  private static long microsSinceZero(Share share) {
    return ChronoUnit.MICROS.between(Instant.ofEpochMilli(share.zeroMillis()), Instant.now());
  }

  private Director begin(Scenario scenario, Fleet fleet, Consumer<Line> lines) {
    Director director =
        new Director(scenario, fleet.setup(), fleet.air(), agenda, n -> machine(fleet, n), lines);
    director.begin(Line.Mode.PROCESSES);
    return director;
  }

  private void requireNodesUpAtZero() {
    boolean late = agenda.nowMicros() >= 0;
    agenda.at(
        0,
        () -> {
          if (!late && areUp()) return;
          throw new UncheckedIOException(
              new IOException("the nodes were not up at the start time"));
        });
  }

  private Machine machine(Fleet fleet, NodeSpec node) {
    if (!fleet.share.has(node.id())) return new Elsewhere(fleet.air().station(node.id()));
    ProcessMachine machine = new ProcessMachine(fleet, fleet.handset(node.id()));
    machines.add(machine);
    return machine;
  }

  /** Nobody knows how long that takes, so the clock starts early and then skips what is left. */
  private void awaitNodes() throws IOException, InterruptedException {
    agenda.runUntil(agenda.nowMicros());
    time.runUntil(() -> areUp() || agenda.nowMicros() >= -SETTLE_MICROS);
    if (!areUp()) throw new IOException("the nodes did not start in ten minutes");
    time.skipTo(-SETTLE_MICROS);
  }

  private void whenUp(Runnable task) {
    agenda.after(
        UP_CHECK_MICROS,
        () -> {
          if (areUp()) task.run();
          else whenUp(task);
        });
  }

  private boolean areUp() {
    return machines.stream().noneMatch(ProcessMachine::isStarting);
  }

  /** A node that never gives its last view is left for the checker to find. */
  private void play(Director director, long endMicros, DoubleConsumer progress)
      throws InterruptedException {
    for (long t = -SETTLE_MICROS; t < endMicros; t += Micros.SECOND) {
      agenda.at(t, () -> progress.accept(agenda.nowSeconds()));
    }
    agenda.at(endMicros, () -> progress.accept(agenda.nowSeconds()));
    time.runUntil(
        () -> director.isOver() || agenda.nowMicros() > endMicros + LAST_VIEWS_MICROS_MAX);
  }
}
