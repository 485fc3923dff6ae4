package harbor.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.check.Checker;
import harbor.lab.check.Evidence;
import harbor.lab.check.Story;
import harbor.lab.json.Fields;
import harbor.lab.record.Line;
import harbor.sync.frame.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  @TempDir Path folder;

  @Test
  void itGivesTheVerdictAndEveryFigure() throws IOException {
    Evidence run = new Story().evidence();

    assertThat(report(run)).contains("Every promise held").contains(Checker.judge(run).figures());
  }

  @Test
  void itPlotsWaitsAirtimeAndCatchUpWithTheFaultsMarked() throws IOException {
    assertThat(report(new Story().evidence()))
        .contains("class='line p50'", "class='line p90'", "class='line p99'")
        .contains("No lasting path when sent<small>7 pairs")
        .contains("hall<small>bluetooth · 2.49 kB in 16 frames", "header 12.9%", "events 87.1%")
        .contains("Pairs still owed<small>peak 10 · at the end 0")
        .contains("<title>25 s: kill: ana</title>", "<title>40 s: enter hall: late</title>");
  }

  @Test
  void itLoadsNothingAndWhatARecordSaysIsOnlyText() throws IOException {
    Story story = new Story().add(new Line.Shown(50, "cy", "<script>"));

    assertThat(report(story.evidence()))
        .contains("Promises broken: 1", "only known messages are shown", "&lt;script&gt;")
        .doesNotContain("<script", "src=", "href=", "url(", "@import");
  }

  @Test
  void everyKindOfFrameHasAColourInTheStyleSheet() throws IOException {
    String report = report(new Story().evidence());

    for (TrafficClass kind : TrafficClass.values()) {
      assertThat(report).containsPattern("\\." + Fields.nameOf(kind) + "\\b.*\\{ --hue");
    }
  }

  @Test
  void aRunThatRecordedNothingStillGetsItsReport() throws IOException {
    Evidence run = Evidence.of(new Story().evidence().scenario(), List.of());

    assertThat(report(run)).contains("the record is whole").doesNotContain("NaN", "Infinity");
  }

  private String report(Evidence run) throws IOException {
    Path file = folder.resolve("report.html");
    Report.write(run, Checker.judge(run), file);
    return Files.readString(file);
  }
}
