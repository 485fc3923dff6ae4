package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A catch-up so long that its questions are asked many times, by a node that holds ever more. */
class HalfWayTest {
  @Test
  void oneWhoHoldsThousandsIsNotToldEverythingFromTheStart() {
    List<Event> all =
        events(10_000).stream()
            .sorted(Comparator.comparingLong(each -> Range.positionOf(0, each.id().hint())))
            .toList();
    Meeting.Side speaker = new Meeting.Side(Samples.ANA, all, Link.Mode.UNICAST);
    Meeting.Side learner = new Meeting.Side(Samples.BEN, all.subList(0, 6_000), Link.Mode.UNICAST);

    new Meeting(speaker, learner).last(300_000, () -> learner.count() == all.size());

    assertThat(learner.count()).isEqualTo(all.size());
    int named =
        speaker.tap.sent(Item.Reply.class).stream()
            .filter(part -> part.index() < part.parts())
            .mapToInt(part -> part.bytes().length / Integer.BYTES)
            .sum();
    assertThat(named)
        .as("the 4,000 that it lacks, and under a third of the rest")
        .isLessThan(6_000);
  }

  @Test
  void aDigestOfAPartDoesNotMakeItForgetWhatItLacksOfTheWhole() {
    Rig behind = new Rig(Samples.ANA, events(10));
    Tap tap = attach(behind);

    behind.hear(tap, Samples.BEN, summary(Range.ALL, 1_000));
    behind.hear(tap, Samples.BEN, summary(new Range(Long.MAX_VALUE - 1, Long.MAX_VALUE), 0));

    assertThat(behind.sync.progress().missingCount()).isEqualTo(990);
    assertThat(behind.sync.progress().knowsOfGaps()).isTrue();
  }

  private static Item.Summary summary(Range range, int count) {
    return new Item.Summary(0, List.of(new Item.Digest(range, count, 0)));
  }

  private static List<Event> events(int count) {
    return IntStream.range(0, count).mapToObj(Samples::ofStrangers).toList();
  }

  private static Tap attach(Rig rig) {
    return rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
  }
}
