package harbor.sync.pull;

import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.window.PageQuery;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.RoomHints;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A sweep of one room, or of one of the venue's topics. A room that lacks more than a page gets its
 * newest page first.
 */
final class RoomSweep extends Sweep {
  /** No gap is opened for fewer. */
  private static final int PAGED_FROM = 70;

  /** A room of which so few are held has only just been joined. */
  private static final int FRESH_BELOW = 8;

  /** So few were most likely lost on the way, and those behind this node lack them too. */
  private static final int REPAIR_MAX = 8;

  private static final int LISTED_ON_BLUETOOTH = 300;

  /** No more are given, since each is read for its needs. */
  static final int LISTED_ON_A_NETWORK = 1_000;

  private static final long REVISIT_MILLIS = 8_000;
  private static final long REVISIT_IN_A_CROWD_MILLIS = 30_000;

  /** A source that is catching up itself may yet get events so much older than the newest. */
  private static final long RECENT_MILLIS = 300_000;

  private final Means means;
  private final @Nullable EventId room;
  private final boolean pressing;
  private final Set<Integer> named = new HashSet<>();
  private final HistoryTurn historyTurn;
  private final long begunAt;
  private long revisitedAt;
  private @Nullable SingleQueryRound page;
  private boolean paged;
  private @Nullable SingleQueryRound widening;
  private int gainedAtWidening;
  private @Nullable PageQuery lastWidening;
  private long widenedAt = Timers.LONG_AGO;

  /** What does not wait for the {@link HistoryTurn}, once it has been set apart. */
  private @Nullable Range recent;

  /**
   * @param room null for one of the venue's topics
   * @param pressing a user may be waiting for the newest of it
   */
  RoomSweep(
      Means means,
      Neighbour source,
      int reach,
      int topic,
      @Nullable EventId room,
      boolean pressing,
      HistoryTurn historyTurn) {
    super(means, source, reach, topic, new Stretch(Range.ALL, 0, 0));
    this.means = means;
    this.room = room;
    this.pressing = pressing;
    this.historyTurn = historyTurn;
    this.begunAt = context.timers.now();
    this.revisitedAt = begunAt;
    if (room != null && !context.holdings.paging().hasGap(room)) historyTurn.reset();
  }

  /** Of a topic that has no pages. */
  RoomSweep(Means means, Neighbour source, int reach, int topic) {
    this(means, source, reach, topic, null, false, new HistoryTurn(means.local().timers));
  }

  @Override
  boolean hasItsPage() {
    return page == null && isBackfilling();
  }

  @Override
  boolean hasOrdered() {
    return super.hasOrdered() || (page != null && page.hasOrdered());
  }

  @Override
  boolean advance() {
    if (page != null) {
      if (!page.advance()) return false;
      // A source that has no page to give may still have the events. But those that come without
      // one keep a later page from opening a window, so where a server has a page it is asked
      // again.
      boolean lacksPage =
          means.routes().leadsToServer() ? !page.hasBroughtPage() : !page.wasAnswered();
      if ((pressing && (page.fetchJob.missed() > 0 || lacksPage)) || !source.lane.isOpen()) fail();
      followsLostOrphans |= page.fetchJob.mayHaveLostOrphans();
      noteCount(page.sourceCount());
      expectAsCounted();
      page = null;
      // If the page has not come, the creation may still be lacking under a hint that is held.
      if (room != null && context.held.hasHint(topic) && !context.holdings.holds(room))
        fetchJob.add(topic, source, true, false);
      // The page opens its gap with the next commit. Until then the backfill would pass for urgent.
      if (!hasFailed()) return false;
    }
    fetchJob.review();
    leftHistory = !hasFailed() && !isAsking() && isBackfilling() && hasBetterSource();
    if (leftHistory) {
      fetchJob.cancel();
      return true;
    }
    if (isOfHolder()) fetchJob.abandonIfTrickling(source);
    if (room != null && !isBackfilling()) turnToHolderOf(topic);
    widenWindow();
    revisitRecent();
    boolean isOver = super.advance();
    if (isOver) checkWhatCame();
    return isOver;
  }

  @Override
  void order(Answer answer, List<Integer> lacking, boolean urgent, boolean spreads) {
    named.addAll(lacking);
    super.order(answer, lacking, urgent, spreads);
  }

  /** An event of another topic may share the hint of one that was named. */
  private void checkWhatCame() {
    RoomHints mine = context.rooms.of(topic);
    named.removeIf(hint -> !context.held.hasHint(hint) || context.refusedIds.contains(hint));
    if (mine != null
        && !hasFailed()
        && !named.isEmpty()
        && (room != null || topic == HeldRooms.VENUE))
      fetchJob.noteMistaken(named.size() - mine.among(Range.ALL, List.copyOf(named)).size());
  }

  @Override
  boolean putsOff(Stretch next, @Nullable RoomHints mine) {
    if (yieldsToTalk(next)) return true;
    boolean isFresh = mine == null || isForPage || (pressing && mine.size() < FRESH_BELOW);
    boolean isFarBehind = next.lead() > PAGED_FROM;
    if (room == null || paged || !(isFresh || isFarBehind))
      return mine != null && (isLeftToReconciliation() || (paged && mustWait(isFarBehind)));
    paged = true;
    page =
        means
            .pages()
            .fetch(means, PageQuery.newest(room, PageQuery.OPENING_MESSAGES), source, reach);
    return true;
  }

  /** The recent talk comes first, by pages, since only those let it be shown. */
  private boolean yieldsToTalk(Stretch next) {
    if (room == null || !isBackfilling() || !source.lane.mayBeInACrowd() || historyTurn.hasCome())
      return false;
    if (recent == null) {
      if (next.lead() < LISTED_ON_BLUETOOTH) return false;
      historyTurn.noteBehindSince(begunAt);
      recent = new Range(Range.positionOf(context.eventAges.historyEndMillis(), 0), Range.ALL.to());
      splitAt(recent.from());
      return true;
    }
    PageQuery older = context.holdings.paging().next(room, PageQuery.MESSAGES_MAX);
    boolean lacksTalk = older instanceof PageQuery.Before before && !isHistory(before.event());
    if (older != null && lacksTalk && widening == null) widenBy(older);
    if (widening != null) return true;
    if (next.range().to() >= recent.from() || next.lead() < LISTED_ON_BLUETOOTH) return false;
    if (fetchJob.awaitedCount() > 0) return true;
    if (!lacksTalk) historyTurn.noteTalkHasCome();
    if (context.timers.since(revisitedAt) > REVISIT_IN_A_CROWD_MILLIS) {
      revisitedAt = context.timers.now();
      compareAgain(recent);
    }
    return true;
  }

  private boolean isHistory(EventId id) {
    Placed placed = context.holdings.placed(id);
    return placed != null && context.eventAges.isHistory(placed.event());
  }

  /** The window moves only with the next commit, and a page may fail to move it at all. */
  private void widenBy(PageQuery older) {
    if (older.equals(lastWidening) && context.timers.since(widenedAt) < REVISIT_MILLIS) return;
    lastWidening = older;
    widening = new SingleQueryRound(means, source, reach, new Question.PageOf(older), false);
  }

  /** Without a gap, a page shows nothing until all that comes before it is here. */
  private boolean isBackfilling() {
    return paged && room != null && context.holdings.paging().hasGap(room);
  }

  private boolean hasBetterSource() {
    if (isOfHolder()) return isForPage;
    return missingCount() >= HolderSteps.MISSING_FROM
        && !source.saysServer()
        && (means.holders().of(topic) != null || means.holders().isWorthWaitingFor(topic));
  }

  /** Backfill gives way to the pages of those around, and to own ones that may share its way. */
  private boolean mustWait(boolean isFarBehind) {
    return (isFarBehind && !isOfHolder() && means.pages().takePrecedence())
        || (isBackfilling() && !means.holders().hasTurn());
  }

  /** Ranges go by clocks, so only a page can show that a stretch of the room's order is whole. */
  private void widenWindow() {
    if (widening != null) {
      if (widening.advance()) {
        widening = null;
        widenedAt = context.timers.now();
      }
    } else if (room != null && fetchJob.gained() - gainedAtWidening >= PageQuery.MESSAGES_MAX) {
      gainedAtWidening += PageQuery.MESSAGES_MAX;
      PageQuery next = context.holdings.paging().next(room, PageQuery.MESSAGES_MAX);
      // Behind a roomy lane's long queue of backfill, the window would fall ever further back.
      boolean urgent = RequestWindow.isRoomy(source.lane);
      if (next != null)
        widening = new SingleQueryRound(means, source, reach, new Question.PageOf(next), urgent);
    }
  }

  /**
   * A backfill may take many minutes, and until it ends no other sweep finds what has been lost.
   */
  private void revisitRecent() {
    if (context.timers.since(revisitedAt) < REVISIT_MILLIS
        || !source.lane.isHurried()
        || !isBackfilling()
        || isAsking()) return;
    revisitedAt = context.timers.now();
    if (missingCount() >= Pull.FAR_BEHIND_FROM) askForNeedsAgain();
    RoomHints mine = context.rooms.of(topic);
    if (mine == null) return;
    long from = Range.clockOf(mine.tail(Range.ALL, 1).from()) - RECENT_MILLIS;
    compareAgain(new Range(Range.positionOf(Math.max(0, from), 0), Range.ALL.to()));
  }

  @Override
  int missingCount() {
    RoomHints mine = context.rooms.of(topic);
    int counted =
        mine == null
            ? 0
            : Math.max(sourceCount(), page == null ? 0 : page.sourceCount()) - mine.size();
    return Math.max(counted, fetchJob.awaitedCount() + (page == null ? 0 : page.missingCount()));
  }

  /** Whether the source held about all that this node did, as a cache of recent talk would not. */
  boolean hasFoundNoLess() {
    return sourceCount() > 0 && sourceCount() + REPAIR_MAX >= countAtStart();
  }

  private boolean isLeftToReconciliation() {
    return hasOpened() && !means.host().isPartial() && means.host().isSweepingBacklog();
  }

  @Override
  int listedMax() {
    return source.lane.isHurried() ? LISTED_ON_A_NETWORK : LISTED_ON_BLUETOOTH;
  }

  @Override
  boolean isUrgent(Stretch stretch) {
    return pressing
        && !isBackfilling()
        && (!hasOpened() || (room != null && stretch.differences() <= PAGED_FROM));
  }

  @Override
  boolean wantsNeeds(Stretch stretch, int count) {
    return room == null
        || followsLostOrphans
        || context.holdings.paging().hasGap(room)
        || stretch.differences() > REPAIR_MAX
        || count < FRESH_BELOW;
  }

  @Override
  boolean spreads(Stretch stretch, Answer answer) {
    return topic == HeldRooms.VENUE
        || (!pressing
            && answer.form() == Answer.Form.DIFFERENCE
            && answer.names().size() <= REPAIR_MAX
            && stretch.range().equals(Range.ALL));
  }
}
