package suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real forks run the samples below, which their names keep out of the suite itself. */
class SuiteTest {
  private static final List<Integer> FOUR = List.of(0, 1, 2, 3);

  @TempDir Path folder;

  static class Mixed {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void passes(int number) {
      assertThat(number).isPositive();
    }

    @Test
    void fails() {
      throw new AssertionError("on purpose");
    }

    @Test
    void isSkipped() {
      assumeTrue(false);
    }

    @Test
    @ExpectedToFail
    void hasAnOpenBug() {
      throw new AssertionError("known");
    }
  }

  @ParameterizedClass
  @ValueSource(ints = {1, 2})
  record Template(int number) {
    @Test
    void passes() {
      assertThat(number).isPositive();
    }

    @Test
    void passesToo() {
      assertThat(number).isLessThan(3);
    }
  }

  static class Exits {
    @Test
    void withZero() {
      Runtime.getRuntime().halt(0);
    }
  }

  static class CannotStart {
    @BeforeAll
    static void start() {
      throw new IllegalStateException("no fixture");
    }

    @Test
    void isNeverReached() {}
  }

  static class Empty {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theShardsTogetherRunEachTestOnce(int shards) throws Exception {
    List<Job> jobs = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++)
      for (Class<?> sample : List.of(Mixed.class, Template.class))
        jobs.add(fork(sample, shard, shards));

    assertThat(run(jobs))
        .contains("Expected to fail, for open bugs: 1 in", "Skipped: 1 in", "on purpose")
        .endsWith("\n7 passed, 1 failed, 2 skipped\n");
  }

  @Test
  void aForkThatDiesAndAClassThatDoesNotRunFailAndTheRestGoesOn() throws Exception {
    String report =
        run(
            List.of(
                fork(Exits.class, 0, 1), fork(CannotStart.class, 0, 1), fork(Empty.class, 0, 1)));

    assertThat(report)
        .contains("ended before its tests had", "no fixture", "It ran no test", "Exits0.log")
        .endsWith("\n0 passed, 3 failed, 0 skipped\n");
  }

  @Test
  void aJobThatHangsIsStopped() throws Exception {
    List<Integer> processors = Suite.processors();
    assertThat(sleeper(1, 1, 1).run(() -> processors, 0))
        .anyMatch(result -> result.detail().contains("was stopped"));
  }

  @Test
  void theLongestStartFirstWithinTheCoresAndTheMemory() {
    Job huge = sleeper(40, 9, 1);
    Job first = sleeper(30, 2, 5);
    Job second = sleeper(20, 1, 3);
    Job hungry = sleeper(10, 1, 1);
    Budget budget = new Budget(4, 8, FOUR, List.of(hungry, second, huge, first));

    assertThat(budget.start()).containsExactly(huge);
    budget.release(huge);
    assertThat(budget.start()).containsExactly(first, second);
    budget.release(second);
    assertThat(budget.start()).containsExactly(hungry);
  }

  @Test
  void aJobWithDeadlinesStartsFirstAndSharesItsProcessorsWithNobody() {
    Job first = sleeper(20, 2, 1, "deadlines");
    Job second = sleeper(10, 1, 1, "deadlines");
    Job longest = sleeper(90, 1, 1);
    Job wide = sleeper(80, 2, 1);
    Budget budget = new Budget(8, 8, FOUR, List.of(longest, wide, second, first));

    assertThat(budget.start())
        .map(job -> Map.entry(job, budget.processorsOf(job)))
        .containsExactly(
            Map.entry(first, List.of(0, 1)),
            Map.entry(second, List.of(2)),
            Map.entry(longest, List.of(3)));
    budget.release(second);
    assertThat(budget.start()).containsExactly(wide);
    assertThat(List.of(wide, longest)).map(budget::processorsOf).containsOnly(List.of(3, 2));
  }

  @Test
  void patientJobsUseTheCoresOfThoseWithDeadlinesAndMakeNoRoomForOthers() {
    Job timed = sleeper(10, 2, 1, "deadlines");
    Job patient = sleeper(90, 2, 1, "patient");
    Job first = sleeper(80, 2, 1);
    Job second = sleeper(70, 1, 1);
    Budget budget = new Budget(4, 8, FOUR, List.of(timed, patient, first, second));

    assertThat(budget.start()).containsExactly(timed, patient, first);
    assertThat(budget.processorsOf(patient)).isEqualTo(FOUR);
    budget.release(patient);
    assertThat(budget.start()).isEmpty();
  }

  @Test
  void onASmallMachineAJobWithDeadlinesRunsAlone() {
    Job timed = sleeper(20, 4, 1, "deadlines");
    Job other = sleeper(90, 1, 1);
    Budget budget = new Budget(8, 8, List.of(0, 1), List.of(other, timed));

    assertThat(budget.start()).containsExactly(timed);
    assertThat(budget.processorsOf(timed)).containsExactly(0, 1);
    budget.release(timed);
    assertThat(budget.start()).containsExactly(other);
    assertThat(budget.processorsOf(other)).containsExactly(0, 1);
  }

  @Test
  void onASmallMachinePatientJobsDoNotWaitBehindThoseThatHaveNoProcessor() {
    Job timed = sleeper(20, 4, 1, "deadlines");
    Job other = sleeper(90, 1, 1);
    Job patient = sleeper(80, 1, 1, "patient");
    Budget budget = new Budget(4, 8, FOUR, List.of(other, patient, timed));

    assertThat(budget.start()).containsExactly(timed, patient);
    budget.release(timed);
    assertThat(budget.start()).containsExactly(other);
  }

  @Test
  void aJobRunsOnlyOnTheProcessorsThatItIsGiven() throws Exception {
    List<String> command = List.of("grep", "Cpus_allowed_list", "/proc/self/status");
    Job job =
        new Job(
            "grep", Cost.QUICK_CLASSES, folder, command, folder.resolve("log"), Job::readExitCode);
    int processor = Suite.processors().get(0);

    assertThat(job.run(() -> List.of(processor), 600)).isEmpty();
    assertThat(job.log()).content().endsWith("\t" + processor + "\n");
  }

  @Test
  void aRunningJobAndItsChildrenMoveToTheProcessorsThatItIsGivenLater() throws Exception {
    List<Integer> all = Suite.processors();
    String last = "Cpus_allowed_list:." + all.get(all.size() - 1);
    String child = "(touch begun; until grep -qx '%s' /proc/self/status; do sleep 0.1; done); true";
    List<String> command = List.of("sh", "-c", child.formatted(last));
    Job job =
        new Job(
            "sh", Cost.QUICK_CLASSES, folder, command, folder.resolve("log"), Job::readExitCode);
    Path begun = folder.resolve("begun");

    assertThat(job.run(() -> List.of(all.get(Files.exists(begun) ? all.size() - 1 : 0)), 600))
        .isEmpty();
  }

  private String run(List<Job> jobs) throws Exception {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    Report report =
        Suite.run(
            new Budget(2, 8, Suite.processors(), jobs),
            jobs.size(),
            new PrintStream(text, true, UTF_8));
    assertThat(report.sumUp(List.of(), folder)).isFalse();
    return text.toString(UTF_8);
  }

  private Job sleeper(int seconds, int cores, int gibibytes, String... marks) {
    Cost cost = new Cost(seconds, cores, gibibytes, 1, List.of(marks));
    return new Job(
        "sleep", cost, folder, List.of("sleep", "600"), folder.resolve("log"), Job::readExitCode);
  }

  private Job fork(Class<?> sample, int shard, int shards) {
    String name = sample.getSimpleName() + shard;
    Path results = folder.resolve(name);
    List<String> command =
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Fork.class.getName(),
            results.toString(),
            shard + "/" + shards,
            sample.getName());
    return new Job(
        name,
        Cost.QUICK_CLASSES,
        folder,
        command,
        folder.resolve(name + ".log"),
        (job, exitCode) -> job.readResults(results, exitCode));
  }
}
