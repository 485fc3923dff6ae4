package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.KnownMiss;
import harbor.lab.check.Promise;
import harbor.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few seeds of each kind of venue that {@link FuzzTest} does not simulate. */
class ExtrasTest {
  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final List<String> failures = new ArrayList<>();

  /** These seeds once failed. */
  @ParameterizedTest
  @ValueSource(longs = {12, 15, 20})
  void messagesAreShownWhileTheTalkGoesOn(long seed) {
    Campaign.runEndless(seed, seed, THREADS, this::note);
    assertThat(failures).isEmpty();
  }

  /** Latecomers waited 100 s or more in these halls while every phone wanted everything. */
  @ParameterizedTest
  @ValueSource(longs = {3, 5})
  void phonesThatAreFarBehindCatchUpWhileTheTalkGoesOn(long seed) {
    Campaign.runThirdDay(seed, seed, THREADS, this::note);
    assertThat(failures).isEmpty();
  }

  @Test
  void soDoThoseInAHallOfSlowRoundTrips() {
    new KnownMiss(Promise.RECENT, "98 to 133 s on some draws, for 90")
        .assertSoleFinding(Trial.findings(Scenario.parse(ThirdDay.scenario(8))));
  }

  @ParameterizedTest
  @EnumSource
  void venuesWithOneExtraKeepEveryPromise(Extra extra) {
    Campaign.run(1, 3, Set.of(extra), THREADS, this::note);
    assertThat(failures).isEmpty();
  }

  @Test
  void venuesWithAllExtrasKeepEveryPromise() {
    Campaign.run(2, 3, EnumSet.allOf(Extra.class), THREADS, this::note);
    assertThat(failures).isEmpty();
  }

  @Test
  void soDoesTheFirstWhoseHallFallsQuietLate() {
    List<String> findings =
        Trial.findings(Scenario.parse(Generator.scenario(1, EnumSet.allOf(Extra.class))));

    assertThat(findings)
        .as("under 270 B/s")
        .allMatch(each -> each.matches(".* c1 2[0-6]\\d\\.\\d B/s, not 200"));
    new KnownMiss(Promise.IDLE, "c1 ", "256 B/s, for 200").assertSoleFinding(findings);
  }

  @Test
  void aFloorWithAllExtrasFallsQuiet() {
    Scenario venue = Scenario.parse(Generator.scenario(4, EnumSet.allOf(Extra.class)));
    new KnownMiss(Promise.IDLE, "floor ", "1,375 B/s, for 1,240")
        .assertSoleFinding(Trial.findings(venue));
  }

  @Test
  void aFloorWithWalkersAndPocketsFallsQuiet() {
    Set<Extra> extras = EnumSet.of(Extra.CONNECTIONS, Extra.WALKERS, Extra.POCKETS);
    Scenario floor = Scenario.parse(Generator.scenario(923_820, extras));
    List<String> findings = new ArrayList<>(Trial.findings(floor));
    for (int seed = 1; seed <= 16; seed++) findings.addAll(Trial.findings(floor.withSeed(seed)));
    assertThat(findings).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A copy for each phone fills the channel for longer",
      withExceptions = AssertionError.class)
  void aCrowdOnAThinChannelGetsALargeBacklogWithinTenMinutes() {
    Campaign.run(62, 62, EnumSet.allOf(Extra.class), THREADS, this::note);
    assertThat(failures).isEmpty();
  }

  private void note(Campaign.Failure failure) {
    failures.add(failure.replay() + ": " + failure.findings());
  }
}
