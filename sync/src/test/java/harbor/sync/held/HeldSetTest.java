package harbor.sync.held;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.frame.Range;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldSetTest {
  private final Random random = new Random(1);
  private final Timers timers = new Timers(0);

  @Test
  void itAnswersAsAPlainListWouldWhileItGrows() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 100; i++) events.add(event(i));
    HeldSet held = setOf(events);
    for (int i = 100; i < 800; i++) {
      Event event = event(i);
      assertThat(held.hasHint(event.id().hint())).isFalse();
      events.add(event);
      held.add(event, random.nextBoolean());
      assertThat(held.hasHint(event.id().hint())).isTrue();

      long one = positionOf(events.get(random.nextInt(events.size())));
      long other = positionOf(event);
      agree(
          held,
          events,
          i % 5 == 0 ? Range.ALL : new Range(Math.min(one, other), Math.max(one, other)));
    }
    assertThat(held.size()).isEqualTo(events.size());
  }

  @Test
  void twoEventsWithOneHintHashDifferently() {
    List<Event> twins = Samples.twins(1);
    assertThat(setOf(twins.subList(0, 1)).hash(Range.ALL, 0))
        .isNotEqualTo(setOf(twins.subList(1, 2)).hash(Range.ALL, 0));
  }

  @Test
  void oneMissingEventCanBeReadFromTwoHashes() {
    List<Event> events = IntStream.range(0, 300).mapToObj(Samples::numbered).toList();
    long difference =
        setOf(events).hash(Range.ALL, 0) - setOf(events.subList(1, 300)).hash(Range.ALL, 0);
    assertThat((int) difference).isEqualTo(events.get(0).id().hint());
  }

  @Test
  void onlyLiveEventsAreNewsAndOnlyForAWhile() {
    HeldSet held = setOf(List.of());
    held.add(Samples.numbered(1), true);
    timers.moveTo(5_000);
    held.add(Samples.numbered(2), false);
    held.add(Samples.numbered(3), true);
    assertThat(held.newsWithin(4_000)).containsExactly(Samples.numbered(3).id().hint());
    assertThat(held.addedWithin(4_000)).containsExactly(positionOf(Samples.numbered(3)));
  }

  private void agree(HeldSet held, List<Event> events, Range range) {
    List<Event> inside = events.stream().filter(each -> range.contains(positionOf(each))).toList();
    assertThat(held.count(range)).isEqualTo(inside.size());
    assertThat(held.in(range).stream().sorted().toList())
        .isEqualTo(inside.stream().map(each -> each.id().hint()).sorted().toList());
    int salt = random.nextInt(2);
    long sum = inside.stream().mapToLong(each -> setOf(List.of(each)).hash(Range.ALL, salt)).sum();
    assertThat(held.hash(range, salt)).isEqualTo(sum);

    // Events that share a position cannot be parted, so a head may fall a little short.
    Range head = held.head(range, 40);
    assertThat(head.from()).isEqualTo(range.from());
    if (inside.size() <= 40) assertThat(head).isEqualTo(range);
    else assertThat(held.count(head)).isBetween(38, 40);
  }

  private Event event(int number) {
    long clock = number % 7 == 0 ? Event.CLOCK_MAX : random.nextInt(1_000);
    return number % 3 == 0 ? Samples.numbered(number) : Samples.message(clock, "Number " + number);
  }

  private HeldSet setOf(List<Event> events) {
    return new HeldSet(new Shelf(events), timers);
  }

  private static long positionOf(Event event) {
    return Range.positionOf(event.clock(), event.id().hint());
  }
}
