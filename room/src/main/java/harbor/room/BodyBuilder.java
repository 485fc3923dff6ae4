package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.graph.CutBuilder;
import harbor.room.graph.EventStore;
import harbor.room.graph.KeptListBuilder;
import harbor.room.graph.Placed;
import harbor.room.identity.Disowning;
import harbor.room.identity.Issuance;
import harbor.room.identity.Reservation;
import harbor.room.identity.UserId;
import harbor.room.limit.Accounts;
import harbor.room.state.Member;
import harbor.room.state.RoomState;
import harbor.room.state.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns an action into what its event says: with what it replaces, and what its cut keeps. */
final class BodyBuilder {
  /** A subject with hundreds of chains must not make its own ban use up the moderator's share. */
  private static final int SHARES_PER_CUT = 32;

  /** What a cut may have for each of its subjects, however little of that share is left. */
  private static final int TIPS_MIN = 16;

  /** Lists must leave a moderator enough for further bans, and a host enough for its own work. */
  private static final int SHARE_NOT_FOR_LISTS = 1 << 20;

  private final EventStore store;
  private final Accounts accounts;
  private final Predicate<EventId> isVoid;

  BodyBuilder(EventStore store, Accounts accounts, Predicate<EventId> isVoid) {
    this.store = store;
    this.accounts = accounts;
    this.isVoid = isVoid;
  }

  /** {@code room} is null for the venue's own room. */
  Body of(UserId author, Action action, @Nullable RoomState room) throws Refused {
    if (action instanceof Action.Post post) return new Body.Message(post.text(), post.options());
    if (action instanceof Action.Edit edit) return new Body.Edit(edit.text());
    if (action instanceof Action.React react) return new Body.Reaction(react.key());
    if (action instanceof Action.Redact redact) return new Body.Redaction(redact.reason());
    if (action instanceof Action.Leave leave) return new Body.Leave(leave.reason());
    if (action instanceof Action.Configure set) return new Body.Setting(set.key(), set.value());
    if (action instanceof Action.Rename rename) return new Body.Profile(rename.name());
    if (action instanceof Action.AnnounceRules rules) return new Body.Rules(rules.version());
    if (action instanceof Action.AnnounceBadge badge)
      return new Body.Opaque(Issuance.OPAQUE_CODE, ByteBuffer.wrap(badge.issuance().encode()));
    if (action instanceof Action.Reserve step)
      return new Body.Opaque(Reservation.OPAQUE_CODE, ByteBuffer.wrap(step.reservation().encode()));
    if (action instanceof Action.Disown disown)
      return new Body.Opaque(
          Disowning.OPAQUE_CODE, ByteBuffer.wrap(new Disowning(disown.badge()).encode()));
    if (action instanceof Action.Keep keep)
      return new Body.Keep(new ArrayList<>(new TreeSet<>(keep.talk())));
    if (room == null && action instanceof Action.Ban ban) {
      Cut cut = allChainsOf(ban.user()).forVenueBan(tipsAffordable(author, 1));
      return new Body.SetMembership(Kind.BAN, ban.user(), null, cut);
    }
    if (room == null && action instanceof Action.Retire retire) return retirement(author, retire);
    if (room == null) throw new Refused(Verdict.WRONG_ROOM);
    if (action instanceof Action.Join join) return new Body.Join(currentRule(room), join.reason());
    if (action instanceof Action.Invite invite)
      return grant(Kind.INVITE, invite.user(), invite.reason(), room);
    if (action instanceof Action.Unban unban)
      return grant(Kind.UNBAN, unban.user(), unban.reason(), room);
    if (action instanceof Action.Kick kick) return kick(author, kick, room);
    if (action instanceof Action.Ban ban) return ban(author, ban, room);
    if (action instanceof Action.SetPower set) {
      Cut cut = cutOf(author, room.demotedBy(set.levels()), room);
      return new Body.SetPower(set.levels(), cut, room.levels());
    }
    if (action instanceof Action.SetJoinRule set) return joinRule(author, set.rule(), room);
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

  private Body joinRule(UserId author, JoinRule rule, RoomState room) {
    // Even in a closed room, INVITE keeps: it becomes the closing if the earlier one loses.
    return rule == JoinRule.INVITE
        ? new Body.SetJoinRule(rule, currentRule(room), room.everJoined(), closingCut(author, room))
        : new Body.SetJoinRule(rule, currentRule(room), List.of(), Cut.KEEPS_NOTHING);
  }

  /** The joins come first: their authors are members, and would lose all that they said since. */
  private Cut closingCut(UserId author, RoomState room) {
    Set<EventId> tips = new TreeSet<>(room.rejoins().tips());
    Set<EventId> talkTips = new TreeSet<>();
    Set<UserId> users = room.relyingOnAnOpenRoom();
    Cut ofUsers = chainsOf(users, room).keepingAll(tipsAffordable(author, users.size()));
    for (EventId tip : ofUsers.all()) {
      if (tips.size() + talkTips.size() == Cut.TIPS_MAX) break;
      (ofUsers.talkTips().contains(tip) ? talkTips : tips).add(tip);
    }
    return Cut.at(tips, talkTips);
  }

  private static Body grant(Kind kind, UserId user, String reason, RoomState room) {
    return new Body.SetMembership(
        kind, user, currentMembership(user, room), Cut.KEEPS_NOTHING, reason);
  }

  private Body retirement(UserId author, Action.Retire retire) throws Refused {
    CutBuilder chains = allChainsOf(retire.user());
    Cut cut = chains.forRevocation(tipsAffordable(author, 1));
    boolean keepsTalk = retire.why() != Revocation.Reason.ERASED;
    if (chains.endsLeftOutOf(cut).stream().anyMatch(end -> keepsTalk || !end.event().isTalk()))
      throw new Refused(
          Refused.Reason.RESTRICTED,
          "That badge has been used in so many rooms that some of what it did would be withdrawn."
              + " Revoke it with 'harbor venue revoke', which keeps it all.");
    return new Body.Retire(retire.user(), retire.why(), cut);
  }

  private Body kick(UserId author, Action.Kick kick, RoomState room) {
    UserId user = kick.user();
    CutBuilder chains = chainsOf(Set.of(user), room);
    boolean isPublic = room.joinRule() == JoinRule.PUBLIC;
    Cut cut = marked(author, room, isPublic ? chains::forPublicKick : chains::forSanction);
    return new Body.SetMembership(
        Kind.KICK, user, currentMembership(user, room), cut, kick.reason());
  }

  private Body ban(UserId author, Action.Ban ban, RoomState room) {
    UserId user = ban.user();
    Cut cut = marked(author, room, chainsOf(Set.of(user), room)::forBan);
    return new Body.SetMembership(Kind.BAN, user, priorOfBan(user, room), cut, ban.reason());
  }

  private Cut marked(UserId author, RoomState room, IntFunction<Cut> withTipsUpTo) {
    int tipsMax = Math.min(tipsAffordable(author, 1), Cut.TIPS_MAX - 1);
    return withTipsUpTo.apply(tipsMax).markedIn(room.creation().id());
  }

  /**
   * A ban waits for its prior, and the subject may have put a join at the end of a flood. So this
   * goes back to a membership with the same anchor that needs none of the subject's other events.
   */
  private @Nullable EventId priorOfBan(UserId user, RoomState room) {
    EventId id = currentMembership(user, room);
    while (id != null && id.author().equals(user)) {
      Placed own = store.placed(id);
      if (own == null || !own.kind().isState() || !user.equals(own.subject())) return null;
      if (own.event().needs().stream().noneMatch(need -> need.author().equals(user))) break;
      if (own.kind() != Kind.JOIN && own.kind() != Kind.LEAVE) break;
      id = own.membership();
    }
    return id;
  }

  /** See {@link History#composeKeptLists}. */
  List<RoomEvent> keptLists(Device signer, Placed act, @Nullable RoomState room) {
    List<RoomEvent> lists = new ArrayList<>();
    for (Draft draft :
        new KeptListBuilder(store, isVoid).draftsFor(act, each -> isAtStake(each, act, room)))
      lists.add(signer.sign(draft));
    long weight = lists.stream().mapToLong(Event::weight).sum();
    return accounts.affords(signer.user(), weight + SHARE_NOT_FOR_LISTS) ? lists : List.of();
  }

  private static boolean isAtStake(Placed event, Placed act, @Nullable RoomState room) {
    if (CutBuilder.isActionOnOthers(event)) return true;
    if (act.roomEvent().body() instanceof Body.SetPower set)
      return set.levels().of(event.id().author()) < set.levels().neededFor(Right.POST);
    return room != null && (act.kind() == Kind.BAN || room.joinRule() != JoinRule.PUBLIC);
  }

  private Cut cutOf(UserId author, Set<UserId> users, RoomState room) {
    return chainsOf(users, room).forSanction(tipsAffordable(author, users.size()));
  }

  private CutBuilder chainsOf(Set<UserId> users, RoomState room) {
    return new CutBuilder(store, users, List.of(room.creation().id()), isVoid);
  }

  private CutBuilder allChainsOf(UserId user) {
    return new CutBuilder(store, Set.of(user), CutBuilder.everyRoom(store), isVoid);
  }

  private int tipsAffordable(UserId author, int subjects) {
    long tips = accounts.honestShareLeft(author) / SHARES_PER_CUT / Event.TIP_WEIGHT;
    return (int) Math.min(Cut.TIPS_MAX, Math.max(tips, (long) TIPS_MIN * subjects));
  }

  private static @Nullable EventId currentRule(RoomState room) {
    Placed rule = room.joinRuleEvent();
    return rule.kind() == Kind.CREATE ? null : rule.id();
  }
}
