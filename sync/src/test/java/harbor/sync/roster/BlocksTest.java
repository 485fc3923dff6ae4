package harbor.sync.roster;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlocksTest {
  private final Timers timers = new Timers(0);
  private final Blocks blocks =
      new Blocks(new SyncContext(Samples.ANA, new Shelf(List.of()), timers, new Random(1)));
  private final Event enrolment = Samples.CY.enrolment();
  private final RosterBlock first = RosterBlock.of(1, List.of(enrolment), 0);

  @Test
  void thoseOnABlockThatCannotBeMadeAnyMoreAreListedAnew() {
    blocks.add(first);
    blocks.remove(first);
    assertThat(blocks.lists(enrolment)).isFalse();
  }

  @Test
  void thoseOnABlockThatWasPushedOutAreListedAnewWhenItsTimeIsUp() {
    blocks.add(first);
    for (int i = 0; i < Blocks.COUNT_MAX; i++)
      blocks.add(RosterBlock.of(2 + i, List.of(Samples.numbered(i)), 0));
    assertThat(blocks.withLabel(first.label())).isNull();
    assertThat(blocks.lists(enrolment)).isTrue();
    timers.moveTo(1_800_000);
    blocks.dropOld();
    assertThat(blocks.lists(enrolment)).isFalse();
  }
}
