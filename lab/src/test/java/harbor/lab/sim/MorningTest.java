package harbor.lab.sim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.check.Checker;
import harbor.lab.json.BadFile;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones that were off, a followed room, and the check of the newest talk. */
class MorningTest {
  private static final Path FILE = Path.of("src/test/resources/harbor/lab/morning.json");

  private final List<Line> record = new ArrayList<>();

  @Test
  void eachFetchesWhatItSleptThroughAndNoReaderPosts() throws IOException {
    Scenario scenario = Scenario.read(FILE);

    Simulation.run(scenario, record::add, seconds -> {});

    assertThat(Checker.judge(scenario, record).brokenLines()).isEmpty();
    assertThat(
            linesOf(Line.View.class)
                .filter(view -> view.t() < 2 && view.room().equals("talk"))
                .collect(groupingBy(Line.View::node, mapping(Line.View::messages, toSet()))))
        .isEqualTo(
            Map.of("ben", Set.of(List.of("evening")), "cy", Set.of(List.of("evening", "night"))));
    assertThat(
            linesOf(Line.Shown.class)
                .filter(shown -> !shown.id().equals("open"))
                .collect(groupingBy(Line.Shown::node, mapping(Line.Shown::id, toSet()))))
        .isEqualTo(
            Map.of(
                "ben", Set.of("night", "doors", "dawn"),
                "cy", Set.of("dawn"),
                "dee", Set.of("doors"),
                "eve", Set.of("doors")));
    assertThat(linesOf(Line.Refused.class)).extracting(Line.Refused::node).containsExactly("ben");
  }

  /** The phone holds its sends while it asks for its own past, which nobody has. */
  @Test
  void aNewPhoneFollowsARoomBeforeItMaySign() throws IOException {
    String json = Files.readString(FILE).replace("\"at\": 12,", "\"at\": 2,");

    Simulation.run(Scenario.parse(json), record::add, seconds -> {});

    assertThat(linesOf(Line.Done.class).filter(done -> done.node().equals("dee")))
        .singleElement()
        .satisfies(done -> assertThat(done.t()).isLessThan(6));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "off_since": -1000       | "off_since": 0              | nodes[2].off_since: expected a negative time
          "off_since": -1000       | "off_since": -3000          | is off by then
          "followed": true         | "followed": 1               | rooms[0].followed
          "within_s": 30           | "within_s": 30, "count": 0  | expect[0].count
          "recent", "nodes": ["ben", "cy", "dee", "eve"] | "recent", "nodes": [] | expect[0].nodes
          """)
  void aWrongValueIsAnErrorThatNamesItsPlace(String right, String wrong, String error)
      throws IOException {
    String json = Files.readString(FILE).replace(right, wrong);

    assertThatThrownBy(() -> Scenario.parse(json))
        .isInstanceOf(BadFile.class)
        .hasMessageContaining(error);
  }

  private <L extends Line> Stream<L> linesOf(Class<L> type) {
    return record.stream().filter(type::isInstance).map(type::cast);
  }
}
