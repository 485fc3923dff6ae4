package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static harbor.room.model.Terms.POWER_KINDS;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.rule;
import static harbor.room.model.Terms.sender;
import static harbor.room.model.Terms.subject;
import static harbor.room.state.Verdict.ACCEPTED;
import static harbor.room.state.Verdict.OVERRULED;
import static harbor.room.state.Verdict.UNWITNESSED;
import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Section 5.5, for one room. */
final class TalkByDate {
  private final Terms room;
  private final Walk walk;
  private final Restoring restoring;
  private final Contest contest;

  TalkByDate(Terms room, Walk walk, Restoring restoring) {
    this.room = room;
    this.walk = walk;
    this.restoring = restoring;
    contest = new Contest(room);
  }

  /** Of an event that the sections before reject. */
  Verdict verdict(Placed event, Verdict before) {
    if (is(event, REDACTION)) return deletes(event) ? UNWITNESSED : before;
    if (!restoring.couldRestore(event, false)) return before;
    if (walk.isTooLow(event) && walk.fallenLevels(event).isEmpty()) return before;
    List<Placed> acts = actsAgainst(event);
    List<Placed> grants = fallenGrants(event);
    if (acts.isEmpty() && grants.isEmpty()) return ACCEPTED;
    int anchor = walk.anchor(room.membership(event));
    for (Placed grant : grants) {
      boolean mayBeRenewed = is(grant, JOIN) && !wasSaidUnder(event, anchor);
      for (Placed act : behind(grant)) acts.add(mayBeRenewed ? renewed(act, anchor, event) : act);
    }
    return !is(event, REACTION)
            && walk.banInForce(sender(event)) == null
            && acts.stream().allMatch(act -> isDatedBefore(event, act))
        ? UNWITNESSED
        : before;
  }

  private boolean deletes(Placed redaction) {
    return !room.sanctions.bars(redaction)
        && walk.targetElsewhere(redaction) == null
        && !walk.hasBadTarget(redaction)
        && is(room.target(redaction), MESSAGE, EDIT, REACTION)
        && room.targetsOwn(redaction)
        && (!room.sanctions.revokes(redaction) || room.sanctions.revokes(room.target(redaction)));
  }

  /** Grounds 1 and 2. */
  private List<Placed> actsAgainst(Placed talk) {
    List<Placed> acts = new ArrayList<>(room.sanctions.actsThatRevoke(talk));
    for (Placed cut : walk.cutsAgainst(talk)) {
      if (wasSaidUnder(talk, position(cut))) acts.add(cut);
      else if (!isLifted(cut, talk))
        acts.add(is(cut, SET_POWER) ? cut : renewed(cut, removal(cut, sender(talk)), talk));
    }
    return acts;
  }

  /** Grounds 3 and 4. */
  private List<Placed> fallenGrants(Placed talk) {
    List<Placed> grants = new ArrayList<>();
    Placed join = requireNonNull(room.membership(talk));
    int anchor = walk.anchor(join);
    boolean isBack = isBackSince(talk, anchor) && !wasSaidUnder(talk, anchor);
    if (walk.verdict(join) != ACCEPTED && !isBack) grants.add(join);
    if (walk.isTooLow(talk) && !mayPost(sender(talk), walk.levelsNow()))
      grants.addAll(walk.fallenLevels(talk));
    return grants;
  }

  private static boolean isDatedBefore(Placed talk, Placed act) {
    long clock = act.event().clock();
    return (talk.time() < act.time() || act.room().equals(EventId.VENUE))
        && Math.min(talk.time(), talk.event().clock()) < clock;
  }

  private int removal(Placed cut, UserId user) {
    return position(is(cut, SET_JOIN_RULE) ? walk.lastPublicKickBefore(cut, user) : cut);
  }

  private Placed renewed(Placed act, int since, Placed talk) {
    return closingsWhileFree(sender(talk), since)
        .reduce((earlier, later) -> later)
        .filter(last -> last.time() > act.time() && isDatedBefore(talk, last))
        .orElse(act);
  }

  private Stream<Placed> closingsWhileFree(UserId user, int position) {
    if (!walk.isBannedAfter(user, position)) return walk.closingsAfter(position);
    Placed unban = firstUnbanAfter(user, position);
    return unban == null ? Stream.empty() : walk.closingsAfter(position(unban));
  }

  private boolean isLifted(Placed cut, Placed talk) {
    UserId user = sender(talk);
    if (!is(cut, SET_POWER)) return isBackSince(talk, removal(cut, user));
    return IntStream.range(position(cut), walk.standing.size())
        .anyMatch(at -> mayPost(user, walk.levelsAfter(at)));
  }

  private boolean mayPost(UserId user, PowerLevels levels) {
    return room.level(user, levels) >= levels.neededFor(Right.POST);
  }

  private boolean isBackSince(Placed talk, int position) {
    UserId user = sender(talk);
    if (closingsWhileFree(user, position)
        .map(closing -> ((Body.SetJoinRule) Terms.body(closing)).rejoins())
        .anyMatch(cut -> room.placement.keeps(cut, talk))) return true;
    for (Placed event : room.events) {
      if (walk.isAccepted(event, CREATE, JOIN, INVITE)
          && subject(event).equals(user)
          && walk.anchor(event) >= position) return true;
    }
    return rule(walk.lastBefore(walk.standing.size(), SET_JOIN_RULE)) == JoinRule.PUBLIC
        && (!walk.isBannedAfter(user, position) || firstUnbanAfter(user, position) != null);
  }

  private boolean wasSaidUnder(Placed talk, int position) {
    Placed unban = firstUnbanAfter(sender(talk), position);
    return walk.isBannedAfter(sender(talk), position)
        && !isDatedBefore(talk, walk.standing.get(position))
        && (unban == null || isDatedBefore(talk, unban));
  }

  private @Nullable Placed firstUnbanAfter(UserId user, int position) {
    return walk.standing.stream()
        .skip(position + 1L)
        .filter(act -> is(act, UNBAN) && subject(act).equals(user))
        .findFirst()
        .orElse(null);
  }

  private int position(Placed act) {
    return walk.standing.indexOf(act);
  }

  private List<Placed> behind(@Nullable Placed event) {
    if (event == null) return List.of();
    if (walk.verdict(event) == ACCEPTED) {
      boolean leavesBanned =
          is(event, BAN, KICK) && walk.isBannedAfter(subject(event), position(event));
      return leavesBanned ? List.of(event) : List.of();
    }
    boolean isPower = POWER_KINDS.contains(event.kind());
    if (isPower && !contest.isEntitled(event)) return behind(replaced(event));
    List<Placed> acts = new ArrayList<>(room.sanctions.actsThatRevoke(event));
    acts.addAll(walk.cutsAgainst(event));
    acts.addAll(behind(room.membership(event)));
    if (is(event, JOIN)) {
      acts.addAll(behind(room.namedRule(event)));
      acts.addAll(walk.closingsAgainst(event));
    } else if (is(event, INVITE)) {
      if (walk.isTooLow(event)) walk.fallenLevels(event).forEach(each -> acts.addAll(behind(each)));
      if (walk.isBannedAfter(subject(event), walk.anchor(event)))
        acts.addAll(behind(room.priorMembership(event)));
    } else if (isPower) {
      acts.addAll(behind(room.power(event)));
      if (walk.verdict(event) == OVERRULED && walk.standing.contains(room.power(event)))
        acts.add(walk.levelsEventAtTurn(event));
    }
    return acts;
  }

  private @Nullable Placed replaced(Placed act) {
    if (is(act, SET_POWER)) return room.power(act);
    return is(act, SET_JOIN_RULE) ? room.namedRule(act) : room.priorMembership(act);
  }
}
