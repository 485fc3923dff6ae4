package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rules of sections 5.1 and 5.2 of the protocol, in the order in which they are written. */
final class Authorization {
  private final StateGraph graph;
  private final Walk walk;
  private final Cuts cuts;
  private final Revocations revocations;
  private final Predicate<Placed> isAccepted;

  /** {@code isAccepted} is only asked about an event's membership, which is judged before it. */
  Authorization(
      StateGraph graph,
      Walk walk,
      Cuts cuts,
      Revocations revocations,
      Predicate<Placed> isAccepted) {
    this.graph = graph;
    this.walk = walk;
    this.cuts = cuts;
    this.revocations = revocations;
    this.isAccepted = isAccepted;
  }

  /** Judges a contender against the walk so far. */
  Verdict ofContender(Placed placed) {
    Verdict objection = byCuts(placed, anyCut -> true);
    if (objection == null) objection = membershipCheck(placed);
    if (objection != null) return objection;
    return walk.levels().allow(placed.roomEvent()) ? Verdict.ACCEPTED : Verdict.OVERRULED;
  }

  /** The removal check and the demotion check of a contender, by the cuts that count. */
  @Nullable Verdict byCuts(Placed placed, Predicate<Step> counts) {
    Verdict removal = removalCheck(placed, counts);
    if (removal != null) return removal;
    long required = graph.levelsSetBy(graph.powerOf(placed)).requiredFor(placed.roomEvent());
    return isDemoted(placed, required, counts) ? Verdict.DEMOTED : null;
  }

  /** Judges any but a power event against the finished walk. */
  Verdict ofOther(Placed placed, @Nullable Placed target) {
    if (revocations.revokes(placed)) return Verdict.REVOKED;
    if (placed.kind() == Kind.OPAQUE) return Verdict.UNKNOWN_KIND;
    if (isInWrongRoom(placed, target)) return Verdict.WRONG_ROOM;
    Verdict objection = removalCheck(placed, anyCut -> true);
    if (objection == null) objection = membershipCheck(placed);
    if (objection == null) objection = levelCheck(placed, target);
    if (objection != null) return objection;
    if (placed.kind() == Kind.INVITE && walk.footing(graph.replacedBy(placed)).banned()) {
      return Verdict.SUBJECT_BANNED;
    }
    return target == null || suits(target, placed) ? Verdict.ACCEPTED : Verdict.BAD_TARGET;
  }

  private static boolean isInWrongRoom(Placed placed, @Nullable Placed target) {
    return placed.kind() == Kind.PROFILE
        || placed.kind() == Kind.HOME_RECEIPT
        || target != null && !target.room().equals(placed.room());
  }

  boolean isRemoved(Placed placed) {
    return removalCheck(placed, anyCut -> true) != null;
  }

  private @Nullable Verdict removalCheck(Placed placed, Predicate<Step> counts) {
    Step anchor = walk.footing(graph.membershipOf(placed));
    if (anchor.banned()) return Verdict.BANNED;
    for (Step step : walk.sanctionsOf(senderOf(placed))) {
      if (step.removes()
          && step.isAfter(anchor)
          && !cuts.keeps(step.cut(), placed)
          && counts.test(step)) {
        return step.event().kind() == Kind.BAN ? Verdict.BANNED : Verdict.KICKED;
      }
    }
    return null;
  }

  private @Nullable Verdict membershipCheck(Placed placed) {
    Placed membership = graph.membershipOf(placed);
    Kind held = membership != null && isAccepted.test(membership) ? membership.kind() : null;
    boolean joined = held == Kind.CREATE || held == Kind.JOIN;
    boolean welcome = joined || held == Kind.INVITE;
    return switch (placed.kind()) {
      case JOIN -> welcome || cameThroughOpenDoor(placed) ? null : Verdict.NOT_INVITED;
      case LEAVE -> welcome ? null : Verdict.NOT_JOINED;
      default -> joined ? null : Verdict.NOT_JOINED;
    };
  }

  private boolean cameThroughOpenDoor(Placed join) {
    Step rule = walk.footing(graph.ruleOf((Body.Join) join.roomEvent().body()));
    if (StateGraph.ruleSetBy(rule.event()) != JoinRule.PUBLIC) return false;
    for (Closing closing : walk.closings()) {
      if (closing.step().isAfter(rule) && !keeps(closing, join)) return false;
    }
    return true;
  }

  /** Whether a senior's later closing, of those that count, leaves out a standing event's join. */
  boolean isLeftOut(Placed placed, Predicate<Step> counts) {
    Placed join = requireNonNull(graph.membershipOf(placed));
    for (Closing closing : walk.closings()) {
      if (closing.step().isAfter(walk.footing(placed))
          && closing.outranks(senderOf(placed))
          && !keeps(closing, join)
          && counts.test(closing.step())) {
        return true;
      }
    }
    return false;
  }

  private boolean keeps(Closing closing, Placed join) {
    Placed membership = graph.membershipOf(join);
    return walk.footing(membership).position() > 0
        ? closing.keepsRejoin(join, cuts)
        : closing.keepsFirstJoin(join, membership == null);
  }

  private @Nullable Verdict levelCheck(Placed placed, @Nullable Placed target) {
    if (placed.kind() == Kind.REDACTION && shareSender(placed, requireNonNull(target))) return null;
    Levels levels = graph.levelsSetBy(walk.standingPower(placed).event());
    long required = levels.requiredFor(placed.roomEvent());
    if (levels.of(senderOf(placed)) < required && !isLicensed(placed)) return Verdict.LEVEL_TOO_LOW;
    return isDemoted(placed, required, anyCut -> true) ? Verdict.DEMOTED : null;
  }

  private boolean isLicensed(Placed placed) {
    boolean isPost = placed.kind().isPost();
    Placed power = graph.powerOf(placed);
    Levels cited = graph.levelsSetBy(power);
    return isPost
        && isLicence(power)
        && cited.of(senderOf(placed)) >= cited.requiredFor(placed.roomEvent());
  }

  /** Levels that lost to no cut, only to a rival. Posts that relied on them are not withdrawn. */
  boolean isLicence(Placed levels) {
    return walk.isNearMiss(levels) && byCuts(levels, anyCut -> true) == null;
  }

  private boolean isDemoted(Placed placed, long required, Predicate<Step> counts) {
    for (Step demotion : walk.demotionsOf(senderOf(placed))) {
      if (leaveTooLow(graph.levelsSetBy(demotion.event()), placed, required)
          && reaches(demotion, placed)
          && counts.test(demotion)) {
        return true;
      }
    }
    return false;
  }

  /** The lowest that a demotion which counts, and does not keep this event, leaves its sender. */
  long levelLeft(Placed placed, Predicate<Step> counts) {
    long level = graph.citedLevel(placed);
    for (Step demotion : walk.demotionsOf(senderOf(placed))) {
      if (reaches(demotion, placed) && counts.test(demotion)) {
        level = Math.min(level, graph.levelsSetBy(demotion.event()).of(senderOf(placed)));
      }
    }
    return level;
  }

  private boolean reaches(Step demotion, Placed placed) {
    return demotion.isAfter(walk.standingPower(placed)) && !cuts.keeps(demotion.cut(), placed);
  }

  /** A power event's author may have made up the levels that it cites, to require nothing. */
  private static boolean leaveTooLow(Levels next, Placed placed, long required) {
    long level = next.of(senderOf(placed));
    return level < required
        || placed.kind().governs() && level < next.requiredFor(placed.roomEvent());
  }

  private static boolean suits(Placed target, Placed placed) {
    return switch (placed.kind()) {
      case EDIT -> target.kind() == Kind.MESSAGE && shareSender(placed, target);
      case REDACTION -> target.isRedactable();
      default -> true;
    };
  }

  private static boolean shareSender(Placed one, Placed other) {
    return senderOf(one).equals(senderOf(other));
  }

  private static UserId senderOf(Placed placed) {
    return placed.roomEvent().sender();
  }
}
