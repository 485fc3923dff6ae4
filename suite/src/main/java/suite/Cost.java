package suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a job takes. scripts/test.costs has one for each slow class, and explains the columns. */
record Cost(int seconds, double cores, double gibibytes, int shards, List<String> marks) {
  static final Cost QUICK_CLASSES = new Cost(150, 1, 1, 1, List.of());
  static final Cost UNLISTED_IT = new Cost(60, 1, 2, 1, List.of());

  static Map<String, Cost> read(Path file) throws IOException {
    Map<String, Cost> costs = new HashMap<>();
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank() || line.startsWith("#")) continue;
      List<String> words = List.of(line.trim().split(" +", -1));
      costs.put(
          "harbor." + words.get(0),
          new Cost(
              Integer.parseInt(words.get(1)),
              Double.parseDouble(words.get(2)),
              Double.parseDouble(words.get(3)),
              Integer.parseInt(words.get(4)),
              words.subList(5, words.size())));
    }
    return costs;
  }

  /** Whether it measures promises about real time. */
  boolean hasDeadlines() {
    return marks.contains("deadlines");
  }

  /** Whether it counts only virtual time, and can wait for whatever the others leave. */
  boolean isPatient() {
    return marks.contains("patient");
  }

  /**
   * Who gets a core first when all are full. Real processes go before simulations, since a page or
   * a node takes a peer that is starved for three seconds to be dead.
   */
  List<String> priority(boolean startsProcesses) {
    // Linux takes a processor that runs only such threads to be free, which niceness does not do.
    if (isPatient()) return List.of("chrt", "--idle", "0");
    int niceness = marks.contains("critical") ? 8 : hasDeadlines() || startsProcesses ? 0 : 14;
    return List.of("nice", "-n", "" + niceness);
  }

  /** Whether it needs a larger machine than continuous integration has. */
  boolean isLarge() {
    return marks.contains("large");
  }
}
