package harbor.node;

import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import harbor.room.window.PageQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A cut withdraws whatever its signer lacks. So in a room with a gap none is signed until its
 * subject's last events have been fetched, and no closing until all the joins are here.
 */
final class BlindCuts {
  /** If nobody answers for so long, talk in the window is taken for its author's last. */
  private static final long PATIENCE_MILLIS = 30_000;

  private final Clock clock;
  private final Consumer<PageQuery> want;
  private final Map<PageQuery, Long> askedAt = new HashMap<>();
  private final Set<PageQuery> fetched = new HashSet<>();

  BlindCuts(Clock clock, Consumer<PageQuery> want) {
    this.clock = clock;
    this.want = want;
  }

  void check(Request request, History history) throws Refused {
    boolean isBlind = false;
    for (Map.Entry<EventId, OrderKey> window : history.windows().entrySet()) {
      EventId room = window.getKey();
      if (!request.room().equals(room) && !request.room().equals(EventId.VENUE)) continue;
      isBlind |=
          request.action() instanceof Action.SetJoinRule set && set.rule() == JoinRule.INVITE;
      for (UserId subject : subjectsOf(request, history))
        isBlind |=
            !knowsLastOf(new PageQuery.LastOf(room, subject), window.getValue(), request, history);
    }
    if (isBlind)
      throw new Refused(
          Refused.Reason.CATCHING_UP, "this device is still fetching the room's earlier messages");
  }

  private boolean knowsLastOf(
      PageQuery.LastOf query, OrderKey start, Request request, History history) {
    if (fetched.contains(query)) return true;
    want.accept(query);
    long since = askedAt.computeIfAbsent(query, same -> clock.steadyMillis());
    if (clock.steadyMillis() - since < PATIENCE_MILLIS) return false;
    // A ban from the venue keeps no talk, and a flood must not hold it up for good.
    if (request.room().equals(EventId.VENUE) && request.action() instanceof Action.Ban) return true;
    return history.lastOfSender(query.room(), query.user(), 1).stream()
        .anyMatch(last -> last.event().isTalk() && last.key().compareTo(start) >= 0);
  }

  private static Set<UserId> subjectsOf(Request request, History history) {
    Action action = request.action();
    if (action instanceof Action.Ban ban) return Set.of(ban.user());
    if (action instanceof Action.Kick kick) return Set.of(kick.user());
    if (action instanceof Action.Retire retire) return Set.of(retire.user());
    if (action instanceof Action.SetPower set)
      return history.demotedBy(request.room(), set.levels());
    return Set.of();
  }

  void fetched(PageQuery query) {
    fetched.add(query);
  }

  /** When the room's gap has closed or grown. */
  void forget(EventId room) {
    fetched.removeIf(query -> query.room().equals(room));
    askedAt.keySet().removeIf(query -> query.room().equals(room));
  }
}
