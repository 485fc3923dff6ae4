package harbor.sync.pull;

import static harbor.sync.pull.PullTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import harbor.sync.Bench;
import harbor.sync.NoPages;
import harbor.sync.frame.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A room has had a message every second, for 100 s. */
class OpeningPageTest {
  private final Bench holder = new Bench();
  private final List<PageQuery> read = new ArrayList<>();

  @ParameterizedTest(name = "at {0} s, {1} messages are asked for and {2} given")
  @CsvSource({"100, 60, 60", "217, 60, 55", "3600, 60, 52", "3600, 200, 200"})
  void itsMarginIsWhatHasLatelyBeenSaid(int seconds, int asked, int given) {
    List<Event> talk = IntStream.range(0, 100).mapToObj(i -> PullTest.said(1_000 * i)).toList();
    PullTest.withRoom(talk).forEach(holder.shelf::add);
    holder.shelf.rooms.add(ROOM);
    holder.shelf.paging =
        new NoPages(Set.of()) {
          @Override
          public @Nullable Page page(PageQuery query) {
            read.add(query);
            return null;
          }
        };
    holder.context.eventAges.readTimeFrom(() -> 1_000L * seconds);
    holder.context.rooms.of(ROOM.hint());
    holder.pass(1_000);

    new QueryEvaluator(holder.context, () -> false)
        .answer(new Question.PageOf(PageQuery.newest(ROOM, asked)), true);

    assertThat(read).containsExactly(PageQuery.newest(ROOM, given));
  }
}
