package harbor.lab.share;

import harbor.lab.json.BadFile;
import harbor.lab.record.Line;
import harbor.lab.record.RecordReader;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Makes one record of those of all the shares of a run. Times stay as each machine read them. */
public final class Merger {
  private record Reading(double t, String cell) {}

  private final List<Line> lines = new ArrayList<>();
  private final Map<Reading, Line.Air> air = new LinkedHashMap<>();
  private Line.Cost cost = new Line.Cost(0, 0, 0, 0);

  private Merger() {}

  /**
   * @param folders of the shares, in any order
   * @param lost the machines that are gone for good. Other shares hold copies of their journals
   * @param happened gets the scenario that the record is to be held against: see {@link Hindsight}
   * @return what befell the machines, and whether the lab itself kept up, in a few lines
   * @throws BadFile unless they are all the shares of one run
   */
  public static List<String> merge(
      Path scenarioFile,
      List<Path> folders,
      Set<Integer> lost,
      Path happened,
      Consumer<Line> record)
      throws IOException {
    Scenario scenario = Scenario.read(scenarioFile);
    List<Fate> fates = fatesIn(folders);
    requireOneRun(fates, folders.size() + lost.size());
    Merger merger = new Merger();
    List<Step.Fault> faults = new ArrayList<>();
    List<String> about = new ArrayList<>();
    for (Fate fate : fates) {
      fate.require(lost.contains(fate.machine()));
      List<String> nodes = Share.nodesOf(fate.machine(), scenario, fates.size());
      faults.addAll(fate.faults(nodes, scenario.durationSeconds()));
      about.addAll(fate.story());
      for (Stint stint : fate.stints()) {
        boolean first = merger.lines.isEmpty();
        stint.lines().forEach(line -> merger.take(line, first));
      }
    }
    Hindsight hindsight = new Hindsight(scenarioFile, faults);
    hindsight.write(happened);
    merger.lines.addAll(merger.air.values());
    // The sort is stable, so each node's lines keep their order.
    merger.lines.sort(Comparator.comparingDouble(Line::t));
    merger.lines.forEach(line -> record.accept(hindsight.renumbered(line)));
    record.accept(merger.cost);
    about.addAll(Punctuality.of(fates.stream().map(Fate::pace).toList()));
    return about;
  }

  /** Of each journal, the copy that goes furthest. */
  private static List<Fate> fatesIn(List<Path> folders) throws IOException {
    RecordReader reader = new RecordReader();
    Map<Integer, Map<Integer, Stint>> stints = new TreeMap<>();
    for (Path folder : folders) {
      for (Shelf.Volume volume : Shelf.volumesIn(folder)) {
        Stint stint = Stint.read(volume.file(), reader);
        if (stint == null) continue;
        stints
            .computeIfAbsent(volume.title().machine(), unused -> new TreeMap<>())
            .merge(volume.title().stint(), stint, Merger::further);
      }
    }
    List<Fate> fates = new ArrayList<>();
    stints.forEach((machine, own) -> fates.add(new Fate(machine, List.copyOf(own.values()))));
    return fates;
  }

  private static Stint further(Stint one, Stint other) {
    if (one.pace().fingerprint() != other.pace().fingerprint()) throw differentRuns();
    return other.ranToTheEnd() || other.until() > one.until() ? other : one;
  }

  private static void requireOneRun(List<Fate> fates, int named) {
    if (fates.isEmpty()) throw new BadFile("these folders hold no journal");
    Pace first = fates.get(0).pace();
    for (Fate fate : fates) {
      if (fate.pace().fingerprint() != first.fingerprint()) throw differentRuns();
    }
    if (named != first.machines()) {
      throw new BadFile(
          "give each of the " + first.machines() + " shares once, or name it as lost");
    }
    for (int machine = 0; machine < named; machine++) {
      if (machine >= fates.size() || fates.get(machine).machine() != machine) {
        throw new BadFile("no copy of the journal of share " + machine + " is left");
      }
    }
  }

  private static BadFile differentRuns() {
    return new BadFile("the shares are of different runs");
  }

  private void take(Line line, boolean ofFirstShare) {
    if (line instanceof Line.Air reading) {
      air.merge(new Reading(reading.t(), reading.cell()), reading, Merger::sum);
    } else if (line instanceof Line.Cost more) {
      cost =
          new Line.Cost(
              Math.max(cost.t(), more.t()),
              cost.cpuSeconds() + more.cpuSeconds(),
              cost.peakMib() + more.peakMib(),
              cost.diskMib() + more.diskMib(),
              cost.usage().plus(more.usage()));
    } else {
      boolean inEveryShare = line instanceof Line.Run || line.t() < 0;
      if (ofFirstShare || !inEveryShare) lines.add(line);
    }
  }

  private static Line.Air sum(Line.Air one, Line.Air other) {
    return new Line.Air(
        one.t(),
        one.cell(),
        one.bytes() + other.bytes(),
        one.frames() + other.frames(),
        sum(one.kinds(), other.kinds()),
        sum(one.senders(), other.senders()));
  }

  private static <K> Map<K, Long> sum(Map<K, Long> one, Map<K, Long> other) {
    Map<K, Long> sums = new HashMap<>(one);
    other.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return sums;
  }
}
