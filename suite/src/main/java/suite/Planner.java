package suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns a selection into jobs. It reads what the build has left in each module's target/. */
final class Planner {
  private final Path root;
  private final Path out;
  private final Selection selection;
  private final Map<String, Cost> costs;
  private final int cores;
  private final List<Job> jobs = new ArrayList<>();
  private final List<String> leftOut = new ArrayList<>();

  record Plan(List<Job> jobs, List<String> leftOut) {}

  Planner(Path root, Path out, Selection selection, Map<String, Cost> costs, int cores) {
    this.root = root;
    this.out = out;
    this.selection = selection;
    this.costs = costs;
    this.cores = cores;
  }

  Plan plan() throws IOException {
    List<String> all = new ArrayList<>();
    for (String module : selection.modules()) {
      List<String> classes = testClassesOf(module);
      if (classes.isEmpty()) throw new IllegalArgumentException(module + " has no built tests");
      all.addAll(classes);
      addTests(module, classes);
    }
    for (String name : selection.names())
      if (all.stream().noneMatch(each -> Selection.isNameOf(name, each)))
        throw new IllegalArgumentException("No test class is called " + name);
    if (selection.names().isEmpty()) addChecks();
    return new Plan(jobs, leftOut);
  }

  private List<String> testClassesOf(String module) throws IOException {
    Path classes = root.resolve(module).resolve("target/test-classes");
    try (Stream<Path> files = Files.walk(classes)) {
      return files
          .map(file -> classes.relativize(file).toString())
          .filter(file -> file.matches("[^$]*(Test|IT)\\.class"))
          .map(file -> file.replace(".class", "").replace('/', '.'))
          .sorted()
          .toList();
    }
  }

  /**
   * A slow class has forks of its own. Quick ones share, since a new JVM costs more than they do.
   */
  private void addTests(String module, List<String> classes) throws IOException {
    List<String> quick = new ArrayList<>();
    for (String name : classes) {
      boolean all = selection.names().isEmpty();
      List<String> targets = all ? List.of(name) : selection.targetsIn(name);
      if (targets.isEmpty()) continue;
      Cost cost = costs.getOrDefault(name, name.endsWith("IT") ? Cost.UNLISTED_IT : null);
      if (cost == null) quick.addAll(targets);
      else if (selection.quick() || (all && cost.isLarge() && !selection.large()))
        leftOut.add(name);
      else
        for (int shard = 0; shard < cost.shards(); shard++) {
          String job =
              name.replaceFirst("^harbor\\.", "") + (cost.shards() > 1 ? "-" + (shard + 1) : "");
          addFork(job, cost, module, shard + "/" + cost.shards(), targets);
        }
    }
    Cost slow = costs.get("harbor." + module);
    if (slow != null && selection.quick()) {
      leftOut.addAll(quick);
      return;
    }
    Cost cost = slow == null ? Cost.QUICK_CLASSES : slow;
    int forks = Math.min(cost.shards(), quick.size());
    for (int i = 0; i < forks; i++) {
      List<String> part = quick.subList(i * quick.size() / forks, (i + 1) * quick.size() / forks);
      addFork(module + "-" + (i + 1), cost, module, "0/1", part);
    }
  }

  private void addFork(String name, Cost cost, String module, String shard, List<String> targets)
      throws IOException {
    Path folder = root.resolve(module);
    Path results = out.resolve(name + ".results");
    int threads = (int) Math.min(cores, Math.ceil(cost.cores()));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
    // What a JVM takes by itself on the smallest machine that runs the tests.
    command.addAll(List.of("-ea", "-Xmx6g", "-XX:ActiveProcessorCount=" + Math.max(2, threads)));
    command.add("@" + root.resolve("scripts/test.options"));
    command.add("-Djunit.jupiter.execution.parallel.config.strategy=fixed");
    command.add("-Djunit.jupiter.execution.parallel.config.fixed.parallelism=" + threads);
    command.add("-Dharbor.jar=" + root.resolve("cli/target/harbor.jar"));
    if (Files.exists(folder.resolve("src/test/jvm.options"))) command.add("@src/test/jvm.options");
    command.addAll(selection.properties());
    command.addAll(List.of("-cp", classPath(folder.resolve("target")), "suite.Fork"));
    command.addAll(List.of(results.toString(), shard));
    command.addAll(targets);
    add(name, cost, folder, command, (job, exitCode) -> job.readResults(results, exitCode));
  }

  private String classPath(Path target) throws IOException {
    List<String> entries = new ArrayList<>();
    entries.add(target.resolve("test-classes").toString());
    entries.add(target.resolve("classes").toString());
    entries.add(Files.readString(target.resolve("test.classpath")).strip());
    // The Android archives that android/pom.xml unpacks.
    try (Stream<Path> jars =
        Files.find(target, 3, (file, attributes) -> file.endsWith("classes.jar"))) {
      jars.forEach(jar -> entries.add(jar.toString()));
    }
    entries.add(root.resolve("suite/target/classes").toString());
    return String.join(":", entries);
  }

  private void addChecks() {
    List<String> lint = maven("test-compile", "-am");
    // A file that has not changed can still break a rule, by another's change. Only a full run sees
    // that.
    if (selection.quick())
      lint.addAll(
          List.of("-Dmaven.clean.skip", "-Dmaven.compiler.useIncrementalCompilation=false"));
    add("java-lint", new Cost(300, 1, 3, 1, List.of()), root, lint, Job::readExitCode);
    add(
        "java-format",
        new Cost(60, 1, 2, 1, List.of()),
        root,
        maven("spotless:check"),
        Job::readExitCode);
    if (!selection.modules().contains("web")) return;
    Path web = root.resolve("web");
    add(
        "web-lint",
        Cost.QUICK_CLASSES,
        web,
        List.of("npm", "run", "--silent", "check"),
        Job::readExitCode);
    add("web-tests", Cost.QUICK_CLASSES, web, List.of("node", "test.js"), Job::readNodeCounts);
  }

  private List<String> maven(String... words) {
    List<String> command =
        new ArrayList<>(List.of("mvn", "-B", "-q", "--fail-at-end", "-T2", "-Dlint"));
    command.addAll(List.of("-pl", String.join(",", selection.modules())));
    command.addAll(List.of(words));
    return command;
  }

  private void add(String name, Cost cost, Path folder, List<String> command, Job.Reader reader) {
    jobs.add(new Job(name, cost, folder, command, out.resolve(name + ".log"), reader));
  }
}
