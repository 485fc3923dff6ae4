package harbor.lab.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.json.BadFile;
import harbor.sync.frame.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordTest {
  @TempDir Path folder;

  @Test
  void everyLineComesBackAsItWasWritten() throws IOException {
    List<Line> lines =
        List.of(
            new Line.Run(-1, Line.Mode.SIMULATED),
            new Line.Sent(1.5, "p1", "m2", 150, -88.5, "m1"),
            new Line.Done(2, "p1", 3),
            new Line.Refused(3, "p1", 4, "the disk is full"),
            new Line.Attacked(4, "x1", "x", 30, 4_000),
            new Line.Left(5, "p1", "m2"),
            new Line.Shown(6, "p2", "m2"),
            new Line.Hidden(7, "p2", "m2"),
            new Line.Air(
                8,
                "hall",
                120,
                1,
                Map.of(TrafficClass.HEADER, 20L, TrafficClass.EVENTS, 100L),
                Map.of("ana", 1L)),
            new Line.View(9, "p2", "r", List.of("m1"), "ab", 2, List.of("p1"), "質問 🎉", "cd"),
            new Line.Cost(10, 1.5, 200, 3));
    List<Line> read = new ArrayList<>();

    RecordReader.read(written("record.jsonl.gz", lines), read::add);

    assertThat(read).isEqualTo(lines);
  }

  @Test
  void aLineIsOneJsonObjectAndAMissingTopicIsNull() throws IOException {
    Line view = new Line.View(9, "p", "r", List.of(), "ab", 2, List.of(), null, "cd");

    assertThat(Files.readString(written("record.jsonl", List.of(view))))
        .isEqualTo(
            """
            {"t":9.0,"is":"view","node":"p","room":"r","messages":[],"texts":"ab","joined":2,\
            "banned":[],"topic":null,"state":"cd"}
            """);
  }

  @Test
  void anUnknownLineIsAnError() throws IOException {
    Path file = Files.writeString(folder.resolve("r.jsonl"), "{\"t\": 1, \"is\": \"gossip\"}\n");

    assertThatThrownBy(() -> RecordReader.read(file, line -> {}))
        .isInstanceOf(BadFile.class)
        .hasMessageEndingWith("line 1: is: unknown line 'gossip'");
  }

  private Path written(String name, List<Line> lines) throws IOException {
    Path file = folder.resolve(name);
    try (RecordWriter writer = new RecordWriter(file)) {
      lines.forEach(writer);
    }
    return file;
  }
}
