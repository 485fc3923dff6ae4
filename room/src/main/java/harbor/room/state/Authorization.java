package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules of sections 5.1 and 5.2 of the protocol, in the order in which they are written. */
final class Authorization {
  /** Of how many removals, or demotions, a verdict reads the kept lists. Each may cost a read. */
  private static final int LISTS_READ_MAX = 4;

  /** Each join is held against every later closing, so after this many the room stays closed. */
  private static final int CLOSINGS_MAX = 32;

  private final StateGraph graph;
  private final Walk walk;
  private final Cuts cuts;
  private final NestedCuts nested;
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
    this.nested = new NestedCuts(cuts);
    this.revocations = revocations;
    this.isAccepted = isAccepted;
  }

  NestedCuts nestedCuts() {
    return nested;
  }

  /** Judges a contender against the walk so far. */
  Verdict ofContender(Placed placed) {
    Verdict objection = byCuts(placed, anyCut -> true);
    if (objection == null) objection = membershipCheck(placed, anyCut -> true);
    if (objection != null) return objection;
    if (placed.kind() == Kind.SET_JOIN_RULE
        && StateGraph.ruleSetBy(placed) == JoinRule.PUBLIC
        && walk.closings().size() >= CLOSINGS_MAX) {
      return Verdict.OVERRULED;
    }
    return walk.allows(placed) ? Verdict.ACCEPTED : Verdict.OVERRULED;
  }

  /** The removal check and the demotion check of a contender, by the cuts that count. */
  @Nullable Verdict byCuts(Placed placed, Predicate<Step> counts) {
    Verdict removal = removalCheck(placed, null, counts);
    if (removal != null) return removal;
    long required = requiredUnder(graph.levelsGrantedBy(graph.powerOf(placed)), placed);
    return isDemoted(placed, required, counts) ? Verdict.DEMOTED : null;
  }

  /** Judges any but a power event against the finished walk. A void target is null. */
  Verdict ofOther(Placed placed, @Nullable Placed target) {
    return ofOther(placed, target, anyCut -> true);
  }

  /** Whether a join or an invitation that was accepted before the latest step still is. */
  boolean survives(Placed placed, Step latest) {
    return ofOther(placed, null, only(latest)).isAccepted();
  }

  private Verdict ofOther(Placed placed, @Nullable Placed target, Predicate<Step> counts) {
    if (revocations.revokes(placed)) return Verdict.REVOKED;
    if (placed.kind() == Kind.OPAQUE) return Verdict.UNKNOWN_KIND;
    if (isInWrongRoom(placed, target)) return Verdict.WRONG_ROOM;
    if (lacksTarget(placed, target)) return Verdict.BAD_TARGET;
    Verdict objection = removalCheck(placed, target, counts);
    if (objection == null) objection = membershipCheck(placed, counts);
    if (objection == null) objection = levelCheck(placed, target, counts);
    if (objection != null) return objection;
    if (placed.kind() == Kind.INVITE && walk.footing(graph.replacedBy(placed)).banned()) {
      return Verdict.SUBJECT_BANNED;
    }
    return target == null || suits(target, placed) ? Verdict.ACCEPTED : Verdict.BAD_TARGET;
  }

  /** Whether nothing but its sender's rights could be held against it. A void target is null. */
  static boolean fitsTarget(Placed placed, @Nullable Placed target) {
    return !isInWrongRoom(placed, target)
        && !lacksTarget(placed, target)
        && (target == null || suits(target, placed));
  }

  private static boolean lacksTarget(Placed placed, @Nullable Placed target) {
    return target == null && placed.target() != null && placed.kind() != Kind.MESSAGE;
  }

  private static boolean isInWrongRoom(Placed placed, @Nullable Placed target) {
    return placed.kind() == Kind.PROFILE
        || placed.kind() == Kind.HOME_RECEIPT
        || placed.kind() == Kind.RETIRE
        || placed.kind() == Kind.RULES
        || target != null && !target.room().equals(placed.room());
  }

  boolean isRemoved(Placed placed) {
    return removalCheck(placed, null, anyCut -> true) != null;
  }

  private @Nullable Verdict removalCheck(
      Placed placed, @Nullable Placed target, Predicate<Step> counts) {
    if (graph.isOfficial(placed)) return null;
    Step anchor = walk.footing(graph.membershipOf(placed));
    if (anchor.banned()) return Verdict.BANNED;
    boolean isTalk = isTalk(placed, target);
    List<Step> removals = removalsBinding(placed, anchor, isTalk);
    for (int i = 0; i < removals.size(); i++) {
      Step step = removals.get(i);
      if (!counts.test(step) || keeps(step, i, placed)) continue;
      return step.event().kind() == Kind.BAN ? Verdict.BANNED : Verdict.KICKED;
    }
    return isTalk && isShutOutAfterKick(placed, anchor, counts) ? Verdict.KICKED : null;
  }

  private List<Step> removalsBinding(Placed placed, Step anchor, boolean isTalk) {
    UserId sender = senderOf(placed);
    List<Step> all = isTalk ? walk.exclusionsOf(sender) : walk.removalsOf(sender);
    return nested.toRead(anchor.laterOf(all), all, placed);
  }

  /** For any but a redaction: the removals and closings by each of which it fails that check. */
  List<Step> removalsAgainst(Placed placed) {
    List<Step> against = new ArrayList<>();
    if (graph.isOfficial(placed)) return against;
    Step anchor = walk.footing(graph.membershipOf(placed));
    boolean isTalk = isTalk(placed, null);
    List<Step> removals = removalsBinding(placed, anchor, isTalk);
    for (int i : indicesRead(removals))
      if (!keeps(removals.get(i), i, placed)) against.add(removals.get(i));
    if (isTalk)
      for (Closing each : walk.closings())
        if (isShutOutAfterKick(placed, anchor, only(each.step()))) against.add(each.step());
    return against;
  }

  /** The demotions by each of which it fails the demotion check. */
  List<Step> demotionsAgainst(Placed placed) {
    List<Step> against = new ArrayList<>();
    Placed power =
        placed.kind().governs() ? graph.powerOf(placed) : walk.standingPower(placed).event();
    long required = requiredUnder(graph.levelsGrantedBy(power), placed);
    if (required == Levels.NOTHING_REQUIRED) return against;
    List<Step> demotions = demotionsBinding(placed);
    for (int i : indicesRead(demotions))
      if (demotes(demotions.get(i), i, placed, required)) against.add(demotions.get(i));
    return against.isEmpty() || !hasDefault(placed, required, anyCut -> true) ? against : List.of();
  }

  /** The closings that shut the door by which a join came. */
  List<Step> closingsAgainst(Placed join) {
    List<Step> against = new ArrayList<>();
    if (!cameThroughOpenDoor(join, anyCut -> false)) return against;
    for (Closing each : walk.closings())
      if (!cameThroughOpenDoor(join, only(each.step()))) against.add(each.step());
    return against;
  }

  /** Whether it would fail the level check even if its sender had never been demoted. */
  boolean isTooLow(Placed placed) {
    if (graph.isOfficial(placed)) return false;
    Levels levels = graph.levelsGrantedBy(walk.standingPower(placed).event());
    long required = requiredUnder(levels, placed);
    return levels.of(senderOf(placed)) < required
        && !isLicensed(placed)
        && stepGivingDefault(placed, required) == null;
  }

  /** Beyond those that are read, the last stands for all: it is the last to be lifted. */
  private static int[] indicesRead(List<Step> binding) {
    return IntStream.range(0, Math.min(binding.size(), NestedCuts.READ_MAX + 1))
        .map(i -> i < NestedCuts.READ_MAX ? i : binding.size() - 1)
        .toArray();
  }

  private static Predicate<Step> only(Step cut) {
    return each -> each.position() == cut.position();
  }

  /** For the removal or the demotion with that index among those that bind the event. */
  private boolean keeps(Step sanction, int index, Placed placed) {
    return (index < NestedCuts.READ_MAX && sanction.keeps(placed, cuts))
        || (index < LISTS_READ_MAX && cuts.lists(sanction.event(), placed));
  }

  /**
   * What a kick from a public room leaves alone, since its subject could come back and do the same:
   * posts, deletions of one's own, and the joins and leaves that those rest on.
   */
  private static boolean isTalk(Placed placed, @Nullable Placed target) {
    return switch (placed.kind()) {
      case MESSAGE, EDIT, REACTION, JOIN, LEAVE -> true;
      case REDACTION -> shareSender(placed, requireNonNull(target));
      default -> false;
    };
  }

  /** Once the room is closed there is no coming back, so the closing's cut ends such talk. */
  private boolean isShutOutAfterKick(Placed placed, Step anchor, Predicate<Step> counts) {
    List<Step> kicks = anchor.laterOf(walk.publicKicksOf(senderOf(placed)));
    if (kicks.isEmpty()) return false;
    for (Closing closing : walk.closingsAfter(kicks.get(0))) {
      if (counts.test(closing.step()) && !closing.cutKeeps(placed, cuts)) {
        return !kicks.get(0).keeps(placed, cuts);
      }
    }
    return false;
  }

  private @Nullable Verdict membershipCheck(Placed placed, Predicate<Step> counts) {
    Placed membership = graph.membershipOf(placed);
    Kind held = membership != null && isAccepted.test(membership) ? membership.kind() : null;
    boolean joined = held == Kind.CREATE || held == Kind.JOIN;
    boolean welcome = joined || held == Kind.INVITE;
    return switch (placed.kind()) {
      case JOIN -> welcome || cameThroughOpenDoor(placed, counts) ? null : Verdict.NOT_INVITED;
      case LEAVE -> welcome ? null : Verdict.NOT_JOINED;
      default -> joined ? null : Verdict.NOT_JOINED;
    };
  }

  private boolean cameThroughOpenDoor(Placed join, Predicate<Step> counts) {
    Step rule = walk.footing(graph.ruleOf((Body.Join) join.roomEvent().body()));
    if (StateGraph.ruleSetBy(rule.event()) != JoinRule.PUBLIC) return false;
    if (graph.isOfficial(join)) return true;
    for (Closing closing : walk.closings()) {
      Step step = closing.step();
      if (step.isAfter(rule) && counts.test(step) && !keeps(closing, join)) return false;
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
    if (closing.keepsAsWitnessed(join)) return true;
    Placed membership = graph.membershipOf(join);
    return walk.footing(membership).position() > 0
        ? closing.cutKeeps(join, cuts)
        : closing.keepsFirstJoin(join, membership == null);
  }

  private @Nullable Verdict levelCheck(
      Placed placed, @Nullable Placed target, Predicate<Step> counts) {
    if (placed.kind() == Kind.REDACTION && shareSender(placed, requireNonNull(target))) return null;
    if (graph.isOfficial(placed)) return null;
    Levels levels = graph.levelsGrantedBy(walk.standingPower(placed).event());
    long required = requiredUnder(levels, placed);
    if (levels.of(senderOf(placed)) < required && !isLicensed(placed)) {
      Step unlisting = walk.lastUnlistingNamedBy(placed);
      if (unlisting == null || levels.table().usersDefault() < required)
        return Verdict.LEVEL_TOO_LOW;
      return hasDefault(placed, required, counts) ? null : Verdict.DEMOTED;
    }
    return isDemoted(placed, required, counts) ? Verdict.DEMOTED : null;
  }

  private long requiredUnder(Levels cited, Placed placed) {
    List<Levels> named = new ArrayList<>();
    for (Step step : walk.powersReliedOnBy(placed)) named.add(graph.levelsGrantedBy(step.event()));
    return cited.requiredFor(placed.roomEvent().body(), named);
  }

  private boolean isLicensed(Placed placed) {
    boolean isPost = placed.kind().isPost();
    Placed power = graph.powerOf(placed);
    Levels cited = graph.levelsGrantedBy(power);
    return isPost && isLicence(power) && cited.of(senderOf(placed)) >= requiredUnder(cited, placed);
  }

  /** Levels that lost to no cut, only to a rival. Posts that relied on them are not withdrawn. */
  boolean isLicence(Placed levels) {
    return walk.isNearMiss(levels) && byCuts(levels, anyCut -> true) == null;
  }

  private boolean isDemoted(Placed placed, long required, Predicate<Step> counts) {
    return required != Levels.NOTHING_REQUIRED
        && isDemotedBy(demotionsBinding(placed), placed, required, counts)
        && !hasDefault(placed, required, counts);
  }

  /**
   * Whether its power's default is enough for an event that names levels which do not list its
   * sender. Those may be out of date, so the level must also have been in force once both stood.
   */
  private boolean hasDefault(Placed placed, long required, Predicate<Step> counts) {
    Step since = stepGivingDefault(placed, required);
    if (since == null) return false;
    List<Step> all = walk.demotionsOf(senderOf(placed));
    return !isDemotedBy(nested.toRead(since.laterOf(all), all, placed), placed, required, counts);
  }

  private @Nullable Step stepGivingDefault(Placed placed, long required) {
    Step unlisting = walk.lastUnlistingNamedBy(placed);
    if (unlisting == null) return null;
    Step power = walk.standingPower(placed);
    Step later = unlisting.isAfter(power) ? unlisting : power;
    boolean isEnough =
        graph.levelsGrantedBy(power.event()).table().usersDefault() >= required
            && walk.levelAfter(later, senderOf(placed)) >= required;
    return isEnough ? later : null;
  }

  private boolean isDemotedBy(
      List<Step> demotions, Placed placed, long required, Predicate<Step> counts) {
    for (int i = 0; i < demotions.size(); i++) {
      Step demotion = demotions.get(i);
      if (counts.test(demotion) && demotes(demotion, i, placed, required)) return true;
    }
    return false;
  }

  private boolean demotes(Step demotion, int index, Placed placed, long required) {
    return index >= NestedCuts.READ_MAX
        || (leavesTooLow(demotion, placed, required) && !spares(demotion, index, placed));
  }

  /** The lowest that a demotion which counts, and does not keep this event, leaves its sender. */
  long levelLeft(Placed placed, Predicate<Step> counts) {
    long level = graph.citedLevel(placed);
    List<Step> demotions = demotionsBinding(placed);
    for (int i = 0; i < demotions.size(); i++) {
      Step demotion = demotions.get(i);
      if (!counts.test(demotion)) continue;
      if (i >= NestedCuts.READ_MAX) return ResolvedOrder.BELOW_EVERY_LEVEL;
      if (!spares(demotion, i, placed)) {
        level = Math.min(level, levelLeftBy(demotion, placed));
      }
    }
    return level;
  }

  /**
   * Those of its sender that come after its standing power. The last one before that binds too, if
   * the levels that the event relies on were written without it and still grant what it took.
   */
  private List<Step> demotionsBinding(Placed placed) {
    if (graph.isOfficial(placed)) return List.of();
    UserId sender = senderOf(placed);
    Step power = walk.standingPower(placed);
    List<Step> all = walk.demotionsOf(sender);
    int first = all.size() - power.laterOf(all).size();
    boolean isStale =
        first > 0
            && walk.levelAfter(power, sender) < graph.levelsGrantedBy(power.event()).of(sender);
    return nested.toRead(all.subList(isStale ? first - 1 : first, all.size()), all, placed);
  }

  /**
   * Of the earlier demotions only the last is read, and its subject could sign one for the purpose.
   * So its cut counts only if it is the one that took the level which the event relies on.
   */
  private boolean spares(Step demotion, int index, Placed placed) {
    Step power = walk.standingPower(placed);
    UserId sender = senderOf(placed);
    return keeps(demotion, index, placed)
        && (demotion.isAfter(power)
            || walk.levelBefore(demotion, sender)
                >= graph.levelsGrantedBy(power.event()).of(sender));
  }

  /** An earlier demotion takes neither what was given back since, nor what a lower default took. */
  private long levelLeftBy(Step demotion, Placed placed) {
    Step power = walk.standingPower(placed);
    UserId sender = senderOf(placed);
    long listed = StateGraph.levelsListedIn(demotion.event()).of(sender);
    // Its author may have made up the default that it lists.
    if (demotion.isAfter(power)) {
      long granted = graph.levelsGrantedBy(demotion.event()).of(sender);
      return Math.min(listed, Math.max(granted, walk.levelAfter(demotion, sender)));
    }
    long left = Math.min(listed, walk.levelBefore(demotion, sender));
    return Math.max(left, walk.levelAfter(power, sender));
  }

  /** A power event's author may have made up the levels that it cites, to require nothing. */
  private boolean leavesTooLow(Step demotion, Placed placed, long required) {
    long level = levelLeftBy(demotion, placed);
    Levels listed = graph.levels(StateGraph.levelsListedIn(demotion.event()));
    return level < required
        || placed.kind().governs() && level < listed.requiredFor(placed.roomEvent().body());
  }

  private static boolean suits(Placed target, Placed placed) {
    // A redaction of version 2 binds whatever time its target has.
    if ((placed.kind().isPost() || placed.event().isTalk()) && !follows(placed, target))
      return false;
    return switch (placed.kind()) {
      case EDIT -> target.kind() == Kind.MESSAGE && shareSender(placed, target);
      case REDACTION -> target.isRedactable();
      default -> true;
    };
  }

  /** An author chooses its event's time, and could choose one before what it answers. */
  static boolean follows(Placed answer, Placed answered) {
    return answer.room().equals(answered.room()) && answer.key().compareTo(answered.key()) > 0;
  }

  private static boolean shareSender(Placed one, Placed other) {
    return senderOf(one).equals(senderOf(other));
  }

  private static UserId senderOf(Placed placed) {
    return placed.roomEvent().sender();
  }
}
