package harbor.lab.check;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import harbor.lab.record.RecordWriter;
import harbor.lab.scenario.Scenario;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@Execution(ExecutionMode.CONCURRENT)
class RefereeAgreementTest {
  @TempDir Path folder;

  @BeforeEach
  void findTheReferee() {
    assumeTrue(Referee.isPresent(), "there is no ../shared/referee to compare with");
  }

  @Test
  void onSoundAndExcusedRecords() throws Exception {
    assertAgreesOn(new Story());
    for (Supplier<Story> excused : Doctor.excused().values()) assertAgreesOn(excused.get());
  }

  @ParameterizedTest
  @EnumSource
  void onADoctoredRecordForEachPromise(Promise promise) throws Exception {
    assertAgreesOn(Doctor.breaking(promise));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onStoriesAlteredAtRandom(long seed) throws Exception {
    assertAgreesOn(Scrambler.story(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onFloorsWithWalkers(long seed) throws Exception {
    assertAgreesOn(Scrambler.storyOnAFloor(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onBacklogsAndWindowsAlteredAtRandom(long seed) throws Exception {
    assertAgreesOn(Scrambler.storyWithABacklog(seed));
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("scrambles", 100));
  }

  private void assertAgreesOn(Story story) throws Exception {
    Path scenario = Files.writeString(folder.resolve("story.json"), story.scenarioJson());
    Path record = folder.resolve("record.jsonl");
    try (RecordWriter writer = new RecordWriter(record)) {
      story.record().forEach(writer);
    }
    Verdict verdict = Checker.judge(Evidence.read(Scenario.read(scenario), record));
    Referee.assertAgrees(verdict, scenario, record);
  }
}
