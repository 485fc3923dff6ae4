package harbor.lab;

import static harbor.lab.check.Promise.CAUGHT_UP;
import static harbor.lab.check.Promise.LATENCY;
import static harbor.lab.check.Promise.NOTHING_LOST;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.check.Promise;
import harbor.lab.check.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownMissTest {
  private static final KnownMiss ONE_ROOM = new KnownMiss(LATENCY, "room ", "88% in time");
  private static final List<String> LATE_ROOM = List.of("room lobby: 80% in time");
  private static final Verdict HELD = new Verdict("run", List.of(), Map.of());
  private static final Verdict MISSED = new Verdict("run", List.of(), Map.of(LATENCY, LATE_ROOM));

  @Test
  void theMissIsExpectedToFailAndItsAbsencePasses() {
    assertThatThrownBy(() -> keeps(MISSED.broken()))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("expected to fail");
    assertThatCode(() -> keeps(HELD.broken())).doesNotThrowAnyException();
  }

  @Test
  void anyOtherFlawFails() {
    for (Map<Promise, List<String>> broken :
        List.of(
            Map.of(LATENCY, LATE_ROOM, NOTHING_LOST, List.of("m1")),
            Map.of(CAUGHT_UP, LATE_ROOM),
            Map.of(LATENCY, List.of(LATE_ROOM.get(0), "Wi-Fi 2 s, not 1 s"))))
      assertThatThrownBy(() -> keeps(broken)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aRareMissFailsOnceItIsCommon() {
    assertThatThrownBy(() -> ONE_ROOM.assertRare(List.of(HELD, MISSED), 1))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> ONE_ROOM.assertRare(List.of(MISSED, MISSED), 1))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aLossCannotBeAKnownMiss() {
    assertThatThrownBy(() -> new KnownMiss(NOTHING_LOST, "one message"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static void keeps(Map<Promise, List<String>> broken) {
    KnownMiss.assertKeeps(new Verdict("run", List.of(), broken), List.of(ONE_ROOM));
  }
}
