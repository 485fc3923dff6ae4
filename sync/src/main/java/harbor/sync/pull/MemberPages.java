package harbor.sync.pull;

import harbor.room.event.EventId;
import harbor.room.window.PageQuery;
import harbor.sync.frame.Question;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a large room's members ahead of its old talk. Most of them joined long ago and have said
 * nothing since, so a sweep from new to old would come to them last. This only changes the order:
 * whatever it fails to bring, the sweep does. See journal/serving-the-past.md.
 */
final class MemberPages {
  /** A network brings fewer within seconds, in any order. */
  private static final int MISSING_MIN = 10_000;

  /** The newest talk goes ahead. Once past it, a sweep also repairs what is lost meanwhile. */
  private static final int ORDERED_MIN = RoomSweep.LISTED_ON_A_NETWORK / 2;

  private static final int PAGES_AT_ONCE = 4;

  /** A source can make up any number of pages. */
  private static final long PRECEDENCE_MILLIS = 180_000;

  private final Round.Means means;
  private final Round sweep;
  private final EventId room;
  private final List<SingleQueryRound> open = new ArrayList<>();
  private @Nullable SingleQueryRound last;
  private long begunAt;
  private int asked;
  private boolean hasFailed;

  MemberPages(Round.Means means, Round sweep, EventId room) {
    this.means = means;
    this.sweep = sweep;
    this.room = room;
  }

  void advance() {
    for (SingleQueryRound page : List.copyOf(open)) {
      if (!page.advance()) continue;
      open.remove(page);
      hasFailed |= page.hasFailed();
    }
    if (!hasFailed && open.size() < PAGES_AT_ONCE && (last == null ? isDue() : hasMore(last)))
      askForNext();
    if (!open.isEmpty() && sweep.context.timers.since(begunAt) < PRECEDENCE_MILLIS)
      means.pages().noteMembersComing();
  }

  private void askForNext() {
    if (last == null) begunAt = sweep.context.timers.now();
    Question question = new Question.PageOf(new PageQuery.Members(room, asked++));
    last = new SingleQueryRound(means, sweep.source, sweep.reach, question, false);
    open.add(last);
  }

  /** On Bluetooth, a crowd's joins would take the air of minutes of talk. */
  private boolean isDue() {
    return sweep.sourceCount() >= MISSING_MIN
        && sweep.source.lane.isHurried()
        && sweep.source.saysServer()
        && means.host().isPartial()
        && sweep.hasItsPage()
        && sweep.fetchJob.awaitedCount() + sweep.fetchJob.gained() >= ORDERED_MIN
        && sweep.missingCount() >= MISSING_MIN;
  }

  /** A room has fewer acts than events. */
  private boolean hasMore(SingleQueryRound page) {
    return page.hasMore() && (long) asked * PageQuery.Members.ACTS_PER_RUN < sweep.sourceCount();
  }
}
