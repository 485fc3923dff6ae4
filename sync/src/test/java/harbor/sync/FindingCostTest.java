package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Two phones meet. Events with one clock lie in the order of their hints, so any few are scattered.
 */
class FindingCostTest {
  private static final int PATIENCE_MILLIS = 120_000;

  /** Of digests, questions, sketches and listings, both ways, until the two hold the same. */
  private record Cost(int items, int bytes) {}

  @ParameterizedTest
  @EnumSource(Link.Mode.class)
  void tenDifferencesCostAboutTheSameAmongAHundredTimesAsManyEvents(Link.Mode mode) {
    Cost few = costOfFinding(10, 2_000, mode);
    Cost many = costOfFinding(10, 200_000, mode);
    assertThat(many.items()).isLessThanOrEqualTo(few.items() + 2);
    assertThat(many.bytes()).isLessThanOrEqualTo(few.bytes() * 5 / 4).isLessThan(4 * Meeting.MTU);
  }

  @Test
  void aFewHundredDifferencesCostFarLessThanListingWhatIsHeld() {
    assertThat(costOfFinding(300, 20_000, Link.Mode.BROADCAST).bytes())
        .isLessThan(20_000 * Integer.BYTES / 4);
  }

  private static Cost costOfFinding(int differences, int held, Link.Mode mode) {
    List<Event> all = IntStream.range(0, held + differences).mapToObj(Samples::numbered).toList();
    Meeting.Side holder = new Meeting.Side(Samples.ANA, all, mode);
    Meeting.Side learner =
        new Meeting.Side(Samples.BEN, all.subList(differences, all.size()), mode);
    Meeting meeting =
        new Meeting(holder, learner).last(PATIENCE_MILLIS, () -> learner.count() == all.size());
    assertThat(learner.count()).isEqualTo(all.size());
    return new Cost(meeting.finding().size(), meeting.findingBytes());
  }
}
