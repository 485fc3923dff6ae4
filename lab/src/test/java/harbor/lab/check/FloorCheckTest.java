package harbor.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The story again, with its hall as a floor whose range is 15 m and whose fringe ends at 20 m. */
class FloorCheckTest {
  @Test
  void aSoundRecordHoldsAndItsAirtimeCountsForEachCopy() {
    Verdict verdict = benAt(15).verdict();

    assertThat(verdict.broken()).isEmpty();
    assertThat(verdict.lines())
        .anyMatch(line -> line.contains("1.05x message bytes for each of 2"));
  }

  @Test
  void theFringeIsNoPathThoughAMessageMayCrossIt() {
    assertThat(isTimedToBen(benAt(15))).isTrue();
    assertThat(isTimedToBen(benAt(16))).isFalse();
    assertThat(benAt(16).verdict().lines()).noneMatch(line -> line.matches(".*(left|one hop).*"));
  }

  @Test
  void aPathMustLastWhileSomeoneWalks() {
    assertThat(isTimedToBen(benAt(0).walk(10, "ben", 30, 5))).isFalse();
    assertThat(isTimedToBen(benAt(0).walk(10, "ben", 30, 6))).isTrue();
  }

  @Test
  void beyondTheFringeNothingLeavesAndNothingArrivesInOneHop() {
    Verdict verdict = benAt(21).verdict();

    assertThat(verdict.broken().get(Promise.LEFT_TRUTHFUL)).containsExactly("answer");
    assertThat(verdict.broken().get(Promise.LINKS_SHAPED))
        .contains("question reached ben in one hop");
  }

  private static Story benAt(double metres) {
    return new Story().onAFloor(node -> node.equals("ben") ? metres : 0);
  }

  /** The question is sent at 1 s, so a path must last until 13 s. */
  private static boolean isTimedToBen(Story story) {
    Evidence run = story.evidence();
    return run.deliveries(1, 2)
        .anyMatch(pair -> pair.reader().equals("ben") && run.route(pair).isPresent());
  }
}
