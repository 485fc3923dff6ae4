package harbor.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.json.BadFile;
import harbor.lab.record.Line;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckerTest {
  @Test
  void aSoundRecordPassesWithItsFigures() {
    assertThat(new Story().verdict().lines())
        .containsExactly(
            "Wi-Fi, 0-100 s: p50 0.20 s, p90 0.50 s, p99 0.50 s over 2 pairs",
            "Wi-Fi + internet, 0-100 s: p50 0.40 s, p90 0.60 s, p99 0.60 s over 2 pairs",
            "Bluetooth, 0-100 s: p50 1.40 s, p90 1.50 s, p99 1.50 s over 8 pairs",
            "Bluetooth + internet, 0-100 s: p50 2.00 s, p90 2.00 s, p99 2.00 s over 1 pairs",
            "airtime in hall: 2.11x message bytes, 38.1x bare text; envelope 100 B",
            "airtime in desk: 0.88x message bytes, 15.9x bare text; envelope 100 B",
            "idle in hall: 2.2 B/s",
            "caught up 0.0 s after 20 s",
            "caught up 4.0 s after 40 s",
            "story (simulated): every promise held");
  }

  @ParameterizedTest
  @EnumSource
  void aDoctoredRecordBreaksThatPromiseAndNoOther(Promise promise) {
    assertThat(Doctor.breaking(promise).verdict().broken()).containsOnlyKeys(promise);
  }

  @TestFactory
  Stream<DynamicTest> whatThePromisesExcuseIsLetPass() {
    return DynamicTest.stream(
        Doctor.excused().entrySet().stream(),
        excuse -> excuse.getKey(),
        excuse -> assertThat(excuse.getValue().get().verdict().broken()).isEmpty());
  }

  @Test
  void aMessageThatHasLeftIsOwedThoughItsSenderIsDestroyed() {
    assertThat(Doctor.destroyingTheLatecomer().verdict().lines())
        .endsWith(
            "BROKEN: nothing is lost (1): sorry",
            "story (simulated): broken: nothing is lost (sorry)");
  }

  @Test
  void aReplyMayNotBeListedFirstEvenIfItWasShownSecond() {
    assertThat(Doctor.listingTheAnswerFirst().verdict().broken())
        .containsOnlyKeys(Promise.REPLIES_FOLLOW);
  }

  @Test
  void aQuotedMessageInTheGapCountsOnlyOnceTheWindowHasReachedIt() {
    Evidence run = Backlog.story().evidence();

    assertThat(run.deliveries(-100, 0).filter(pair -> pair.reader().equals("late")))
        .filteredOn(pair -> pair.id().equals(Backlog.old(Backlog.QUOTED)))
        .extracting(Delivery::shownAt)
        .containsExactly(45.0);
    assertThat(Checker.judge(run).lines())
        .contains(
            "caught up 5.0 s after 40 s",
            "the newest 20 of each room: p50 40.5 s, p90 40.5 s, worst 40.5 s over 1 nodes");
  }

  @Test
  void aReplyInAWindowWaitsForWhatItAnswersInTheGap() {
    Story story = Backlog.story().showAt(45, "late", Backlog.old(Backlog.QUOTED));

    assertThat(story.verdict().broken()).containsOnlyKeys(Promise.REPLIES_FOLLOW);
  }

  @Test
  void withoutAWindowOneWhoWasOffOwesTheOrderOfTheSetUp() {
    Story story = Backlog.story().drop(Line.Window.class, window -> true);

    assertThat(story.verdict().broken()).containsOnlyKeys(Promise.SENDER_ORDER);
  }

  @Test
  void theRecordOfAnotherScenarioIsAnErrorAndNotAVerdict() {
    Story story = new Story().add(new Line.Sent(50, "ana", "m77", 100, null));

    assertThatThrownBy(story::verdict).isInstanceOf(BadFile.class).hasMessageContaining("m77");
  }
}
