package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.state.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits changes of a room's state, after Matrix's checks that depend on the present state.
 *
 * <p>The room's own rules cannot make these checks: they must accept the kick of someone who had
 * left meanwhile on the far side of a split. Any thread may call it.
 */
final class StateChanges {
  /** A second join within this time is taken for the same one. */
  private static final long RETRY_MILLIS = 60_000;

  // A check must see the user's change before it, or two like requests would both pass.
  private final Map<UserId, CompletableFuture<ObjectNode>> lastChanges = new HashMap<>();

  /** Gives the event's id. See {@link #equivalent} for what makes no new event. */
  synchronized CompletableFuture<ObjectNode> submit(Exchange exchange, Action action) {
    EventId room = exchange.roomId();
    UserId user = exchange.session().user();
    CompletableFuture<ObjectNode> change =
        lastChanges
            .getOrDefault(user, completedFuture(Json.object()))
            .handle((done, failure) -> action)
            .thenCompose(
                next ->
                    exchange
                        .node()
                        .<@Nullable ClientEvent>ask(replica -> check(exchange, replica, next)))
            .thenCompose(
                earlier ->
                    earlier == null
                        ? handOnBansBefore(action, exchange)
                            .thenCompose(done -> exchange.submit(room, action))
                            .thenApply(Exchange::receipt)
                        : completedFuture(receipt(earlier)));
    // A browser may never sign the draft that it is given, so nothing waits for its changes.
    if (!exchange.session().keyInBrowser()) lastChanges.put(user, change);
    return change;
  }

  /**
   * In a closed room only a member can ban a replacement badge. An opening follows these bans in
   * its author's chain, so no node places it without them.
   */
  private static CompletableFuture<?> handOnBansBefore(Action action, Exchange exchange) {
    if (!(action instanceof Action.SetJoinRule set) || set.rule() != JoinRule.PUBLIC)
      return completedFuture(null);
    return exchange
        .node()
        .ask(replica -> replica.history().inheritedBans().dueIn(exchange.view(replica).room()))
        .thenCompose(
            bans -> {
              CompletableFuture<?> last = completedFuture(null);
              for (Action ban : bans)
                last = last.thenCompose(done -> exchange.submit(exchange.roomId(), ban));
              return last;
            });
  }

  static ObjectNode receipt(ClientEvent earlier) {
    return Exchange.receipt(earlier.placed().roomEvent()).put("event_id", earlier.matrixId());
  }

  /** Returns the event that the action would only repeat, if there is one. */
  private static @Nullable ClientEvent check(Exchange exchange, Replica replica, Action action) {
    UserId user = exchange.session().user();
    // The node refuses these itself, and knows better whether more history could change that.
    if (replica.room(exchange.roomId()) == null) return null;
    RoomView view = exchange.view(replica);
    Room room = view.room();
    // A browser signs one event for each request, and so must ask for the join that a leave needs.
    if (action instanceof Action.Join
        && replica.followers().needsNoJoin(room, exchange.session().device())
        && !exchange.call().body().flag("chat.harbor.signed"))
      return view.current(StateKey.member(user));
    // The node signs a follower's join by itself, and her act after it.
    boolean isMember = room.membership(user) == Membership.JOINED;
    if (!isMember && !replica.followers().onlyFollows(room, user)) return null;

    SpecialRooms.requireFitting(action, room, exchange, replica);
    String objection = objection(action, room, replica.history());
    if (objection != null) throw Exchange.missing(replica, MatrixError.forbidden(objection));
    if (!isMember) return null;

    // What a node that is behind takes for the present state may have been replaced since.
    // That can last for hours, so repeats may spend only half of a badge's share.
    if (replica.status().catchingUp()
        && 2 * replica.history().honestShareLeft(user) > Allowance.USUAL.honestShare()) return null;
    if (action instanceof Action.Join
        && replica.history().lacksOfficialJoin(exchange.session().device(), room.id())) return null;
    ClientEvent current = equivalent(action, view, user);
    if (current == null || !current.placed().roomEvent().sender().equals(user)) return null;
    return action instanceof Action.Join && mayBeUndone(current, replica) ? null : current;
  }

  /**
   * Any node may have missed a kick, or a leave on another device, beyond a split. But bots join
   * all their rooms at each start. So such joins may spend only a quarter of a badge's share where
   * the node is online, and half at a gateway that is not.
   */
  private static boolean mayBeUndone(ClientEvent join, Replica replica) {
    Status status = replica.status();
    long left = replica.history().honestShareLeft(join.placed().id().author());
    long share = Allowance.USUAL.honestShare();
    boolean isAffordable =
        status.online() ? 4 * left > 3 * share : status.role() != Role.GATEWAY || 2 * left > share;
    long age = Clock.SYSTEM.wallMillis() - join.placed().event().clock();
    return isAffordable && Math.abs(age) > RETRY_MILLIS;
  }

  private static @Nullable String objection(Action action, Room room, History history) {
    if (action instanceof Action.Kick kick) {
      Membership membership = room.membership(kick.user());
      if (membership != Membership.JOINED && membership != Membership.INVITED)
        return "That user is not in the room.";
    } else if (action instanceof Action.Ban ban) {
      // The rules protect her only from her official join on.
      if (room.joinRule() == JoinRule.PUBLIC && history.isStaff(ban.user()))
        return "An organiser cannot be banned from a public room.";
    } else if (action instanceof Action.SetJoinRule set) {
      if (set.rule() == JoinRule.PUBLIC && room.isSealed())
        return "An encrypted room cannot be made public.";
    } else if (action instanceof Action.Unban unban) {
      if (room.membership(unban.user()) != Membership.BANNED) return "That user is not banned.";
    } else if (action instanceof Action.Invite invite) {
      if (room.membership(invite.user()) == Membership.JOINED)
        return "That user is in the room already.";
      if (history.isBadgeRevoked(invite.user())) return "That badge no longer works.";
    }
    return null;
  }

  /**
   * Clients join, and put the levels back as they are, without meaning a change. Any other repeat
   * is signed: what it repeats may have been replaced on the far side of a split.
   */
  private static @Nullable ClientEvent equivalent(Action action, RoomView view, UserId user) {
    if (action instanceof Action.Join) return view.current(StateKey.member(user));
    // An event changes only the entries that differ, so this one would change none anywhere.
    if (action instanceof Action.SetPower set && set.levels().equals(view.room().levels()))
      return view.current(StateKey.sole(StateKey.LEVELS));
    return null;
  }
}
