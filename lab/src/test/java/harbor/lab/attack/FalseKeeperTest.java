package harbor.lab.attack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.mesh.Plan;
import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new phone pulls a long room through two strangers. A liar is connected to all three. */
@Execution(CONCURRENT)
class FalseKeeperTest {
  private static final int ARRIVAL = 60;
  private static final int KEEPER_LEAVES = 90;
  private static final int KEEPER_RETURNS = 270;
  private static final int ATTACK_TO = 700;
  private static final int END = 900;

  /**
   * @param isLate the liar comes in mid-pull, and the keeper is then away for three minutes
   */
  @ParameterizedTest(name = "{0}, the keeper is a {1}, late: {2}")
  @CsvSource({
    "deny, phone, false",
    "deny, gateway, true",
    "boast, phone, true",
    "boast, gateway, false",
    "counterfeit, phone, false",
    "greed, gateway, false"
  })
  void theRoomComesWithNoWrongAnswerAndLittleIsSentInReturn(
      String kind, String role, boolean isLate) {
    Plan peace = row(null, role, isLate);
    Plan siege = row(kind, role, isLate);

    double lastShown = siege.lines(Line.Shown.class).mapToDouble(Line.Shown::t).max().orElseThrow();
    long evesBytes = siege.lines(Line.Attacked.class).mapToLong(Line.Attacked::bytes).sum();
    long extraBytes = siege.airBytes("air", 0, END) - evesBytes - peace.airBytes("air", 0, END);
    assertThat(lastShown).as("while the liar is still at it").isLessThan(ATTACK_TO);
    assertThat((double) extraBytes / evesBytes).isLessThanOrEqualTo(4);
  }

  private static Plan row(@Nullable String kind, String role, boolean isLate) {
    Plan plan = new Plan(END);
    List<String> keeper = plan.nodes("keeper", role, 1);
    List<String> authors = plan.nodes("author", "phone", 8);
    List<String> relays = plan.freshPhones("relay", 2);
    List<String> newcomer = plan.freshPhones("new", 1);
    List<String> eve = plan.nodes("eve", "phone", 1);
    List<String> row = Plan.all(keeper, relays, newcomer);
    List<List<String>> pairs = new ArrayList<>();
    for (int i = 1; i < row.size(); i++) {
      pairs.add(row.subList(i - 1, i + 1));
      pairs.add(List.of(row.get(i), eve.get(0)));
    }
    List<String> reader = authors.subList(0, 1);
    pairs.add(Plan.all(reader, keeper));
    plan.cell("air", Plan.CONNECTIONS + ", 'pairs': " + pairs, Plan.all(reader, row, eve));
    plan.room("talk", role.equals("phone") ? Plan.all(authors, keeper) : authors);
    plan.talk("talk", authors, -4_000, -1_000, 0.5);
    plan.talk("talk", reader, 10, 300, 0.05);
    plan.otherRooms(authors, -4_000, -1_000, 1.5);
    plan.befall(1, "destroy", authors.subList(1, authors.size()));
    plan.befall(10, "start", relays);
    plan.befall(ARRIVAL, "start", newcomer);
    plan.join(ARRIVAL, newcomer, "talk");
    int from = isLate ? KEEPER_LEAVES - 5 : 3;
    if (isLate) {
      plan.befall(KEEPER_LEAVES, "kill", keeper);
      plan.befall(KEEPER_RETURNS, "start", keeper);
    }
    plan.befall(1, kind == null ? "destroy" : "kill", eve);
    if (kind != null) {
      String keys = "'do': 'attack', 'node': 'eve0', 'room': 'talk', 'id': 'x', 'kind': '%s',";
      int seconds = ATTACK_TO - from;
      plan.befall(from - 0.1, "start", eve);
      plan.step(from, (keys + " 'count': %d, 'for_s': %d").formatted(kind, 2 * seconds, seconds));
    }
    plan.assertHolds();
    return plan;
  }
}
