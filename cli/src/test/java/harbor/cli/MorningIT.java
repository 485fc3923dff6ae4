package harbor.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.record.Line;
import harbor.lab.record.RecordReader;
import harbor.lab.record.RecordWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Phones that were off, and a followed room, with a process for each node. */
class MorningIT {
  private static final String SCENARIO = "../lab/src/test/resources/harbor/lab/morning.json";
  private static final Path OUT = Path.of("target/processes/morning");

  @Test
  void eachFetchesWhatItSleptThroughAndNoReaderPosts() throws Exception {
    try (Launched lab = new Launched("lab", "run", SCENARIO, "--mode=processes", "--out=" + OUT)) {
      assertThat(lab.exitCode()).withFailMessage(lab::transcript).isZero();
    }

    List<Line> record = new ArrayList<>();
    RecordReader.read(OUT.resolve(RecordWriter.FILE), record::add);
    assertThat(
            record.stream()
                .filter(line -> line instanceof Line.Shown shown && !shown.id().equals("open"))
                .map(Line.Shown.class::cast)
                .collect(groupingBy(Line.Shown::node, mapping(Line.Shown::id, toSet()))))
        .isEqualTo(
            Map.of(
                "ben", Set.of("night", "doors", "dawn"),
                "cy", Set.of("dawn"),
                "dee", Set.of("doors"),
                "eve", Set.of("doors")));
    assertThat(record).filteredOn(Line.Refused.class::isInstance).hasSize(1);
  }
}
