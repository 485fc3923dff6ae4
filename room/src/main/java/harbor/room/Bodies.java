package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.RoomState;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Turns an action into what its event says: with what it replaces, and what its cut keeps. */
final class Bodies {
  private final Cuts cuts;

  Bodies(Cuts cuts) {
    this.cuts = cuts;
  }

  /** {@code room} is null for the venue's own room. */
  Body of(Action action, @Nullable RoomState room) throws Refused {
    if (action instanceof Action.Post post) return new Body.Message(post.text(), post.options());
    if (action instanceof Action.Edit edit) return new Body.Edit(edit.text());
    if (action instanceof Action.React react) return new Body.Reaction(react.key());
    if (action instanceof Action.Redact redact) return new Body.Redaction(redact.reason());
    if (action instanceof Action.Leave leave) return new Body.Leave(leave.reason());
    if (action instanceof Action.Configure set) return new Body.Setting(set.key(), set.value());
    if (action instanceof Action.Rename rename) return new Body.Profile(rename.name());
    if (action instanceof Action.Acknowledge receipt) return receiptFor(receipt.events());
    if (room == null && action instanceof Action.Ban ban) {
      return new Body.SetMembership(Kind.BAN, ban.user(), null, Cut.KEEPS_NOTHING);
    }
    if (room == null) throw new Refused(Verdict.WRONG_ROOM);
    if (action instanceof Action.Join join) return new Body.Join(currentRule(room), join.reason());
    if (action instanceof Action.Invite invite)
      return grant(Kind.INVITE, invite.user(), invite.reason(), room);
    if (action instanceof Action.Unban unban)
      return grant(Kind.UNBAN, unban.user(), unban.reason(), room);
    if (action instanceof Action.Kick kick)
      return removal(Kind.KICK, kick.user(), kick.reason(), room);
    if (action instanceof Action.Ban ban) return removal(Kind.BAN, ban.user(), ban.reason(), room);
    if (action instanceof Action.SetPower set) {
      return new Body.SetPower(set.levels(), cutOf(room.demotedBy(set.levels()), room));
    }
    if (action instanceof Action.SetJoinRule set) return joinRule(set.rule(), room);
    throw new Refused(Verdict.WRONG_ROOM);
  }

  static @Nullable EventId targetOf(Action action) {
    if (action instanceof Action.Post post) return post.replyTo();
    if (action instanceof Action.Edit edit) return edit.target();
    if (action instanceof Action.React react) return react.target();
    if (action instanceof Action.Redact redact) return redact.target();
    return null;
  }

  static @Nullable EventId currentMembership(UserId user, RoomState room) {
    Member member = room.roster().member(user);
    return member == null ? null : member.since().id();
  }

  private static Body receiptFor(List<EventId> events) {
    Set<Long> prefixes = new TreeSet<>();
    for (EventId id : events) prefixes.add(id.high());
    return new Body.HomeReceipt(new ArrayList<>(prefixes));
  }

  private static Body joinRule(JoinRule rule, RoomState room) {
    // Even in a closed room, INVITE keeps: it becomes the closing if the earlier one loses.
    return rule == JoinRule.INVITE
        ? new Body.SetJoinRule(rule, currentRule(room), room.everJoined(), room.rejoins())
        : new Body.SetJoinRule(rule, currentRule(room), List.of(), Cut.KEEPS_NOTHING);
  }

  private static Body grant(Kind kind, UserId user, String reason, RoomState room) {
    return new Body.SetMembership(
        kind, user, currentMembership(user, room), Cut.KEEPS_NOTHING, reason);
  }

  private Body removal(Kind kind, UserId user, String reason, RoomState room) {
    return new Body.SetMembership(
        kind, user, currentMembership(user, room), cutOf(Set.of(user), room), reason);
  }

  private Cut cutOf(Set<UserId> users, RoomState room) {
    return cuts.keepingAll(users, List.of(room.creation().id()));
  }

  private static @Nullable EventId currentRule(RoomState room) {
    Placed rule = room.joinRuleEvent();
    return rule.kind() == Kind.CREATE ? null : rule.id();
  }
}
