package harbor.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.scenario.Scenario;
import harbor.lab.sim.Simulation;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The fuzzer's seeds that still fail, by kind: see journal/bugs/kb11-seeds-that-still-fail.md. */
class OpenSeedsTest {
  @Test
  @ExpectedToFail(value = "A join needs its room's creation", withExceptions = AssertionError.class)
  void aRoomThatThePhoneHasNeverSeenIsJoinedInTime() {
    assertHold(Generator::scenario, 5440, 70248, 910237, 910502, 911311);
    assertHold(Strangers::scenario, 920043);
  }

  @Test
  @ExpectedToFail(value = "It waits, or refuses", withExceptions = AssertionError.class)
  void aServerSoonTakesABanOrAKick() {
    assertHold(Generator::scenario, 5054, 910044, 910401, 910574);
  }

  @Test
  @ExpectedToFail(value = "Some of it is shown in the end", withExceptions = AssertionError.class)
  void talkFromAfterABanIsRejected() {
    assertHold(Generator::scenario, 910087, 911059, 911313);
  }

  /** In each, a slow home server or a fast moderator has the ban dated ahead of a gateway. */
  @ParameterizedTest
  @ValueSource(longs = {910087, 911059, 1101597, 1300712, 1301527})
  void aBanWhoseDateMisledAServerIsToldFromAFault(long seed) {
    List<String> findings = Trial.findings(Scenario.parse(Generator.scenario(seed)));

    assertThat(findings).hasSize(2).endsWith(Trial.MISDATED_BAN);
  }

  /** The gateway g1 writes m9 and m7 long after its ban, and before it hears of that. */
  @Test
  void underRightClocksNoDateExplainsSuchTalk() {
    String slow = Generator.scenario(1300712);
    String right = slow.replaceAll("\"clock_skew_s\":[-\\d.]+", "\"clock_skew_s\":0");

    assertThat(Simulation.rightlyRestored(Scenario.parse(slow)))
        .anyMatch(text -> text.startsWith("m9 "));
    assertThat(Simulation.rightlyRestored(Scenario.parse(right)))
        .noneMatch(text -> text.startsWith("m9 ") || text.startsWith("m7 "));
  }

  @Test
  void theOtherSeedsKeepEveryPromise() {
    assertHold(Generator::scenario, 910713);
    assertHold(ThirdDay::scenario, 70068);
  }

  private static void assertHold(LongFunction<String> scenarios, long... seeds) {
    for (long seed : seeds)
      assertThat(Trial.findings(Scenario.parse(scenarios.apply(seed)))).as("%d", seed).isEmpty();
  }
}
