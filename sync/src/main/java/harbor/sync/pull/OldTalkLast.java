package harbor.sync.pull;

import harbor.room.window.PageQuery;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.SyncContext;
import harbor.sync.time.Timers;

/**
 * A few phones that fetch a long past spend all of a server's ration for answers. Their questions
 * then get what the others leave, so that no newest page and no repair waits behind them.
 */
final class OldTalkLast {
  /** After so long with no answer one of them goes first, or a flood could shut them out. */
  private static final long YIELDS_MILLIS = 2_000;

  private final SyncContext context;
  private long answeredAt = Timers.LONG_AGO;

  OldTalkLast(SyncContext context) {
    this.context = context;
  }

  /** The lowest is answered first. */
  int rankOf(Question question) {
    if (!context.isServer || !isForOldTalk(question)) return 0;
    return context.timers.since(answeredAt) < YIELDS_MILLIS ? 1 : -1;
  }

  void noteAnswered(Question question) {
    if (isForOldTalk(question)) answeredAt = context.timers.now();
  }

  /** A user who scrolls asks for less. */
  private static boolean isForOldTalk(Question question) {
    if (question instanceof Question.PageOf of)
      return of.page() instanceof PageQuery.Before before
          && before.messages() >= PageQuery.MESSAGES_MAX;
    return question instanceof Question.Compare compare
        && compare.topic() != Question.STORE
        && compare.listed() >= RoomSweep.LISTED_ON_A_NETWORK
        && compare.range().to() < Range.ALL.to();
  }
}
