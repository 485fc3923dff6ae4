package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.lab.fuzz.Campaign;
import harbor.lab.fuzz.Extra;
import harbor.lab.fuzz.Trial;
import harbor.lab.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "fuzz",
    description =
        "Simulate random venues under random faults. Exits with 1 if a promise is broken.")
final class LabFuzzCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,15})(?:\\.\\.(\\d{1,15}))?");

  @Spec CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "One seed or a range; by default 1..200.")
  String seeds = "1..200";

  @Option(
      names = "--scenario",
      paramLabel = "FILE",
      description = "Try this file instead, such as a failure that was cut down.")
  @Nullable Path file;

  // Finds faults that plain venues do not: with pockets, 75 of 100 seeds once failed. It is off so
  // that a seed keeps naming the same venue. Turn it on after any change to sync or the links. See
  // journal/bugs/k9-fuzzer-extras.md, and journal/bugs/k4-y8-pocket-without-connections.md.
  @Option(
      names = "--with",
      split = ",",
      paramLabel = "EXTRA",
      description =
          "Draw these too: floors, connections, walkers, pockets, frame_sizes, filtered_wifi, overload.")
  Set<Extra> extras = EnumSet.noneOf(Extra.class);

  // Finds what starves while people talk: 4 of its first 30 seeds failed before the fixes to sync
  // under load. It is off so that a seed keeps naming the same venue. Turn it on after any change
  // to pacing or repair. See journal/bugs/k9-fuzzer-extras.md.
  @Option(
      names = "--endless",
      description = "Draw venues whose talk never stops, and whose links change for good.")
  boolean endless;

  // Finds what strands or jams a phone that is far behind. It is off so that a seed keeps naming
  // the same venue. Turn it on after any change to catching up. See
  // journal/fuzzing-the-third-day.md.
  @Option(
      names = "--third-day",
      description = "Draw venues with long histories, many small rooms, latecomers and sleepers.")
  boolean thirdDay;

  // Finds single messages that never come, which later talk would hide. It is off so that a seed
  // keeps naming the same venue. Turn it on after any change to the pull. See
  // journal/fuzzing-strangers.md.
  @Option(
      names = "--strangers",
      description = "Draw quiet halls whose members reach each other only through strangers.")
  boolean strangers;

  @Option(names = "--threads", paramLabel = "N", description = "By default one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where failing scenarios are written; by default out/fuzz.")
  Path folder = Path.of("out/fuzz");

  private int failed;

  @Override
  public Integer call() throws IOException {
    // Thousands of disks fill up on purpose, and their warnings would bury the findings.
    System.setProperty("org.slf4j.simpleLogger.log.harbor", "error");
    if (file != null) return tryFile(file);
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches()) throw new Failure("--seeds takes a number, or a range such as 1..200");
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    if (last < first || threads < 1) throw new Failure("that leaves nothing to run");
    if (endless && !extras.isEmpty()) throw new Failure("--endless takes no extras");
    if (thirdDay && (endless || !extras.isEmpty()))
      throw new Failure("--third-day takes neither extras nor --endless");
    if (strangers && (thirdDay || endless || !extras.isEmpty()))
      throw new Failure("--strangers takes no extras, and no other kind of venue");
    if (strangers) Campaign.runStrangers(first, last, threads, this::report);
    else if (thirdDay) Campaign.runThirdDay(first, last, threads, this::report);
    else if (endless) Campaign.runEndless(first, last, threads, this::report);
    else Campaign.run(first, last, extras, threads, this::report);
    out().println(failed + " of " + (last - first + 1) + " seeds failed");
    return failed == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private int tryFile(Path scenario) throws IOException {
    List<String> findings = Trial.findings(Scenario.read(scenario));
    findings.forEach(out()::println);
    if (findings.isEmpty()) out().println("every promise held");
    return findings.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void report(Campaign.Failure failure) {
    failed++;
    Path written = folder.resolve("fuzz-" + failure.seed() + ".json");
    try {
      Files.createDirectories(folder);
      Files.writeString(written, failure.scenario());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out().println("seed " + failure.seed() + " failed; wrote " + written);
    failure.findings().forEach(finding -> out().println("  " + finding));
    out().println("  replay: " + failure.replay());
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
