package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.LEAVE;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.REVOCATION;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static harbor.room.model.Terms.POWER_KINDS;
import static harbor.room.model.Terms.body;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.levels;
import static harbor.room.model.Terms.rule;
import static harbor.room.model.Terms.sender;
import static harbor.room.model.Terms.subject;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * What Harbor promises its users, said without the rules that are meant to deliver it. The engine
 * and the reference could agree with each other, and still break these.
 */
final class Promises {
  private Promises() {}

  static void hold(Outcome outcome) {
    for (Placed act : outcome.reference.verdicts.keySet())
      if (is(act, KICK, RETIRE, REVOCATION) && outcome.isHonest(act)) keepsAllItSaw(outcome, act);
    for (Placed event : outcome.events) {
      followsWhatItAnswers(outcome, event);
      if (outcome.story.sights.containsKey(event.event())) isWelcomeAtHome(outcome, event);
      if (!outcome.isAccepted(event) || event.kind() == CREATE) continue;
      if (outcome.isRestored(event)) {
        wasOnceAllowed(outcome, event);
        continue;
      }
      outcome.require(
          outcome.revocationsOf(event).noneMatch(act -> outcome.signedBefore(act, event)),
          event,
          "got round a revocation");
      if (event.room().equals(EventId.VENUE) || Needs.isServersKeep(event.event())) continue;
      if (outcome.isOfficial(event)) {
        outcome.require(sender(event).equals(Cast.USERS.get(0)), event, "is no organiser's");
        outcome.require(wasEverOpen(outcome, event), event, "got into a private room");
      } else {
        doesNotGetRoundABan(outcome, event);
        doesNotGetRoundADemotion(outcome, event);
      }
      if (event.kind() == SET_POWER) {
        isNotUndoneByOtherChanges(outcome, event);
        isTakenAwayOnlyByADemotion(outcome, event);
      }
      if (event.kind() == JOIN) {
        doesNotGetIntoAClosedRoom(outcome, event);
      } else {
        outcome.require(isByAMember(outcome, event), event, "is not a member's");
      }
    }
  }

  /** Whatever its subject had signed, in either form, and however its links run. */
  private static void keepsAllItSaw(Outcome outcome, Placed act) {
    for (Placed event : outcome.events) {
      if (!outcome.hadSeen(act, event) || !sender(event).equals(act.subject())) continue;
      if (is(act, KICK) && !event.room().equals(act.room())) continue;
      outcome.require(outcome.reference.placement.keeps(Terms.cut(act), event), event, "is cut");
    }
  }

  /**
   * Only posts come back, and only those of someone who was once let in and given the level. No
   * server undoes a ban in force, and nobody a theft or a ban from the venue.
   */
  private static void wasOnceAllowed(Outcome outcome, Placed event) {
    Terms room = outcome.roomOf(event);
    UserId user = sender(event);
    boolean isOwnRedaction = is(event, REDACTION) && room.targetsOwn(event);
    outcome.require(event.kind().isPost() || isOwnRedaction, event, "is restored, and no post");
    outcome.require(
        outcome.aboutSender(event, CREATE, INVITE).findAny().isPresent()
            || outcome
                .beside(event, CREATE, SET_JOIN_RULE)
                .anyMatch(act -> rule(act) == JoinRule.PUBLIC),
        event,
        "is restored for a stranger");
    List<PowerLevels> tables = outcome.beside(event, CREATE, SET_POWER).map(Terms::levels).toList();
    int most =
        tables.stream()
            .mapToInt(each -> Math.max(room.ownLevel(event, each), each.usersDefault()))
            .max()
            .orElseThrow();
    outcome.require(
        isOwnRedaction || tables.stream().anyMatch(each -> each.neededFor(Right.POST) <= most),
        event,
        "is restored for someone who could never post");
    outcome.require(
        outcome
            .revocationsOf(event)
            .allMatch(
                act ->
                    isOnlyLost(act)
                        || ((isOwnRedaction || !is(act, BAN)) && outcome.signedBefore(event, act))),
        event,
        "is restored for a barred badge");
    Placed ban = outcome.reference.banInForce(user, event.room());
    outcome.require(
        ban == null
            || outcome.signedBefore(event, ban)
            || outcome
                .beside(event, KEEP)
                .filter(outcome::isAccepted)
                .filter(keep -> keep.time() > event.time())
                .filter(keep -> Needs.listedBy(keep.event()).contains(event.id()))
                .filter(keep -> !Needs.listedBy(keep.event()).contains(EventId.VENUE))
                .anyMatch(
                    keep ->
                        !Needs.isServersKeep(keep.event()) || namesTheBans(keep, event, outcome)),
        event,
        "is restored by a server, against a ban");
  }

  /**
   * A server overrules a ban only by a {@code KEEP} that is no pardon, and lists a standing one and
   * each before the talk.
   */
  private static boolean namesTheBans(Placed keep, Placed talk, Outcome outcome) {
    List<EventId> listed = Needs.listedBy(keep.event());
    List<Placed> bans = outcome.aboutSender(talk, BAN).filter(outcome::isAccepted).toList();
    return !listed.contains(keep.room())
        && bans.stream().anyMatch(ban -> listed.contains(ban.id()))
        && bans.stream().allMatch(ban -> listed.contains(ban.id()) || ban.time() > talk.time());
  }

  private static boolean erases(Placed sanction) {
    return is(sanction, Kind.RETIRE)
        && ((Body.Retire) body(sanction)).why() == Revocation.Reason.ERASED;
  }

  static boolean isOnlyLost(Placed sanction) {
    return sanction.event() instanceof Revocation revocation
        ? revocation.reason() == Revocation.Reason.LOST
        : body(sanction) instanceof Body.Retire retire && retire.why() == Revocation.Reason.LOST;
  }

  static void neverSwap(Reference part, Reference whole) {
    List<Placed> common = new ArrayList<>(whole.verdicts.keySet());
    common.retainAll(part.verdicts.keySet());
    assertEquals(List.copyOf(part.verdicts.keySet()), common);
  }

  /** On a node that has heard only a part, an honest ban already keeps all that its author saw. */
  static void bansHideNothingMeanwhile(Outcome part) {
    for (Placed event : part.events) {
      if (event.room().equals(EventId.VENUE)) continue;
      for (Placed ban : part.aboutSender(event, BAN).toList()) {
        if (!part.story.sights.containsKey(ban.event()) || !part.hadSeen(ban, event)) continue;
        part.require(part.reference.placement.keeps(Terms.cut(ban), event), event, "is hidden");
      }
    }
  }

  private static void followsWhatItAnswers(Outcome outcome, Placed event) {
    // An honest event does whatever its verdict, and any other post does unless it is rejected.
    boolean isHonest = outcome.story.sights.containsKey(event.event());
    boolean isShown = event.kind().isPost() && outcome.isAccepted(event);
    if (isHonest && Needs.link(event.event()) != null)
      outcome.require(outcome.reference.placement.linkedTo(event) != null, event, "dangles");
    for (EventId earlier : Arrays.asList(event.previous(), event.target(), event.threadRoot())) {
      if (earlier == null || !(isHonest || isShown || earlier.equals(event.previous()))) continue;
      outcome.require(outcome.get(earlier).key().compareTo(event.key()) < 0, event, "is too early");
    }
  }

  private static void isWelcomeAtHome(Outcome outcome, Placed event) {
    Verdict first = outcome.story.firstVerdicts.get(event.event());
    outcome.require(first == Verdict.ACCEPTED, event, "was " + first + " where it was composed");
    Map<Event, Verdict> sight = requireNonNull(outcome.story.sights.get(event.event()));
    for (Placed other : outcome.events) {
      if (other.room().equals(event.room()) && sight.get(other.event()) == Verdict.ACCEPTED) {
        outcome.require(other.time() < event.time(), event, "is before what its author was shown");
      }
    }
  }

  /**
   * The only way back is to build on an unban, or on a kick that may have come after one. Neither
   * is an excuse if the ban itself follows it, and an unban does not revive an old membership.
   */
  private static void doesNotGetRoundABan(Outcome outcome, Placed event) {
    for (Placed ban : outcome.aboutSender(event, BAN).filter(outcome::isAccepted).toList()) {
      if (outcome.signedBefore(event, ban)) continue;
      Contest contest = new Contest(outcome.roomOf(event));
      List<Placed> since =
          outcome
              .aboutSender(event, UNBAN, KICK)
              .filter(act -> outcome.isAccepted(act) && !contest.follows(ban, act))
              .toList();
      Predicate<Placed> isLiftedBy =
          act ->
              since.stream().anyMatch(each -> each.kind() == UNBAN && !contest.follows(each, act));
      boolean cameBack =
          since.stream().filter(act -> contest.follows(event, act)).anyMatch(isLiftedBy);
      outcome.require(cameBack, event, "got round a ban");
    }
  }

  /** What is signed after another's demotion cannot use the very levels that it replaced. */
  private static void doesNotGetRoundADemotion(Outcome outcome, Placed event) {
    Terms room = outcome.roomOf(event);
    Placed power = room.power(event);
    UserId user = sender(event);
    if (!outcome.isAccepted(power) || !levels(power).users().containsKey(user)) return;
    for (Placed act : outcome.beside(event, SET_POWER).filter(outcome::isAccepted).toList()) {
      if (sender(act).equals(user) || !room.power(act).equals(power)) continue;
      // An act that claims not to have seen the user's entry, and lists none, leaves it alone.
      if (!room.replaced(act).users().containsKey(user) && !levels(act).users().containsKey(user))
        continue;
      int left = room.level(user, levels(act));
      outcome.require(
          outcome.signedBefore(event, act)
              || left >= room.level(user, room.replaced(act))
              || left >= room.level(user, levels(power))
              || left >= room.required(event, room.granted(power), room.namedPowers(event)),
          event,
          "got round a demotion");
    }
  }

  /**
   * An entry that only one standing event sets ends as that one says, whatever else was changed
   * meanwhile. If that lowers a user, nothing that they sign later can use a higher level.
   */
  private static void isNotUndoneByOtherChanges(Outcome outcome, Placed act) {
    // The older form is replaced whole by the next of that form, as its authors were shown.
    if (Terms.isOfOlderForm(act)
        && outcome
            .beside(act, SET_POWER)
            .anyMatch(each -> !each.equals(act) && Terms.isOfOlderForm(each))) return;
    Terms room = outcome.roomOf(act);
    List<Placed> others =
        outcome.beside(act, SET_POWER).filter(other -> !other.equals(act)).toList();
    for (UserId user : levels(act).users().keySet()) {
      Predicate<Placed> sets =
          each ->
              !Objects.equals(
                  levels(each).users().get(user), room.replaced(each).users().get(user));
      Predicate<Placed> takesOver = each -> !outcome.isAccepted(room.power(each));
      if (!sets.test(act) || others.stream().anyMatch(sets.or(takesOver))) continue;
      int level = levels(act).of(user);
      // Only a demotion lowers a listed user, so one that is not leaves a higher first entry.
      if (!Terms.isOfOlderForm(act) && level >= room.replaced(act).of(user))
        level = Math.max(level, levels(room.create).users().getOrDefault(user, level));
      outcome.require(outcome.reference.levelsOf(act.room()).of(user) == level, act, "was undone");
      if (sender(act).equals(user) || level >= room.replaced(act).of(user)) continue;
      if (level >= levels(room.create).of(user)) continue;
      for (Placed later : outcome.beside(act, MESSAGE, SETTING, INVITE, BAN, KICK).toList()) {
        if (!sender(later).equals(user) || outcome.signedBefore(later, act)) continue;
        if (outcome.isRestored(later) || outcome.isOfficial(later)) continue;
        int least = room.required(later, levels(room.create), outcome.beside(act, SET_POWER));
        outcome.require(
            level >= least || !outcome.isAccepted(later), later, "got round a demotion");
      }
    }
  }

  /** Whoever was given a level can go on citing it, so the levels must go on listing as much. */
  private static void isTakenAwayOnlyByADemotion(Outcome outcome, Placed grant) {
    if (Terms.isOfOlderForm(grant)) return;
    Terms room = outcome.roomOf(grant);
    List<Placed> acts = outcome.beside(grant, SET_POWER).filter(outcome::isAccepted).toList();
    PowerLevels last = outcome.reference.levelsOf(grant.room());
    levels(grant)
        .users()
        .forEach(
            (user, level) -> {
              if (level.equals(room.replaced(grant).users().get(user))) return;
              if (acts.stream().anyMatch(act -> levels(act).of(user) < room.replaced(act).of(user)))
                return;
              // Whoever is not listed may fall with the default, which binds only what cites it.
              if (acts.stream().anyMatch(act -> levels(act).usersDefault() >= level)) return;
              outcome.require(last.of(user) >= level, grant, "was taken away without a demotion");
            });
  }

  private static boolean wasEverOpen(Outcome outcome, Placed event) {
    return everHad(JoinRule.PUBLIC, outcome, event);
  }

  private static boolean wasEverClosed(Outcome outcome, Placed event) {
    return everHad(JoinRule.INVITE, outcome, event);
  }

  private static boolean everHad(JoinRule rule, Outcome outcome, Placed event) {
    return outcome
        .beside(event, CREATE, SET_JOIN_RULE)
        .anyMatch(act -> outcome.isAccepted(act) && rule(act) == rule);
  }

  /**
   * It rests on its sender's own join, which is accepted. A power event may outlast its join, or a
   * junior could undo a senior's acts by closing the room. But then the join must not be revoked,
   * and must be good in the smaller history of just what this event needs, and the standing acts
   * that outrank it and all who built on it.
   */
  private static boolean isByAMember(Outcome outcome, Placed event) {
    Placed join = outcome.get(event.membership());
    boolean admits = is(join, JOIN, CREATE) || (event.kind() == LEAVE && join.kind() == INVITE);
    if (!admits || !join.room().equals(event.room()) || !subject(join).equals(sender(event)))
      return false;
    if (outcome.isAccepted(join)) return true;
    if (!POWER_KINDS.contains(event.kind()) || outcome.verdict(join) == Verdict.REVOKED)
      return false;
    Terms room = outcome.roomOf(event);
    List<Placed> acts =
        room.events.stream().filter(act -> POWER_KINDS.contains(act.kind())).toList();
    ToIntFunction<Placed> rank = act -> room.ownLevel(act, levels(room.power(act)));
    int backing =
        acts.stream()
            .filter(act -> outcome.withNeeds(act).contains(event.event()))
            .mapToInt(rank)
            .max()
            .orElseThrow();
    List<Placed> ahead =
        acts.stream()
            .filter(
                act ->
                    act.equals(event) || outcome.isAccepted(act) && rank.applyAsInt(act) > backing)
            .toList();
    Set<Event> smaller = new LinkedHashSet<>();
    ahead.forEach(act -> smaller.addAll(outcome.withNeeds(act)));
    // Without them a revoked closing would stand here, and shut the join out.
    for (Placed act : outcome.reference.verdicts.keySet())
      if (is(act, REVOCATION, RETIRE, BAN) && act.room().equals(EventId.VENUE))
        smaller.addAll(outcome.withNeeds(act));
    Contest contest = new Contest(room);
    List<Placed> needed =
        acts.stream().filter(act -> act.kind() != CREATE && smaller.contains(act.event())).toList();
    Predicate<Placed> cited =
        act -> ahead.stream().anyMatch(each -> each.equals(act) || contest.follows(each, act));
    smaller.remove(event.event());
    smaller.addAll(Placement.only(Enrolment.class, outcome.story.events));
    Predicate<Set<Placed>> isGoodWithout =
        ignored ->
            new Reference(List.copyOf(smaller), outcome.story.witness, Allowance.USUAL, ignored)
                    .verdicts.get(join)
                == Verdict.ACCEPTED;
    // An act that is needed but not cited, say as a tip, may rightly come after the event.
    return isGoodWithout.test(Set.of())
        || isGoodWithout.test(needed.stream().filter(cited.negate()).collect(toSet()));
  }

  /** Throw someone out, then close the room: they stay out, unless invited or it opens again. */
  private static void doesNotGetIntoAClosedRoom(Outcome outcome, Placed join) {
    if (outcome.aboutSender(join, INVITE).anyMatch(outcome::isAccepted)) return;
    if (outcome.aboutSender(join, JOIN).anyMatch(outcome::isOfficial)) return;
    List<Placed> rules = outcome.beside(join, SET_JOIN_RULE).filter(outcome::isAccepted).toList();
    for (Placed closing : rules) {
      if (rule(closing) != JoinRule.INVITE || !outcome.signedBefore(closing, join)) continue;
      if (!rules.stream()
          .allMatch(other -> other.equals(closing) || outcome.hadSeen(closing, other))) continue;
      boolean wasOut =
          outcome
              .aboutSender(join, KICK, BAN)
              .filter(
                  kick ->
                      outcome.isAccepted(kick)
                          && outcome.story.verdictSeenBy(closing.event(), kick.event())
                              == Verdict.ACCEPTED)
              .anyMatch(
                  kick ->
                      outcome
                          .aboutSender(join, JOIN)
                          .allMatch(
                              other ->
                                  outcome.signedBefore(other, kick)
                                      || outcome.signedBefore(closing, other)));
      outcome.require(!wasOut, join, "got into a closed room");
    }
  }

  /**
   * Among honest people, a message is withdrawn only by a standing cut whose author had not seen
   * it. The cut may strike the message, or the join, invitation or levels that it rests on. The one
   * other way is that such a grant was overruled by a rival made at the same time.
   */
  static boolean isExcused(Outcome outcome, Placed event) {
    Predicate<Placed> blindCut = act -> outcome.isAccepted(act) && !outcome.hadSeen(act, event);
    Predicate<Placed> lost = grant -> !outcome.isAccepted(grant) && isExcused(outcome, grant);
    return switch (outcome.verdict(event)) {
      case ACCEPTED, OVERRULED -> true;
      case REVOKED ->
          outcome
              .revocationsOf(event)
              .anyMatch(blindCut.or(act -> is(act, BAN) || (event.kind().isPost() && erases(act))));
      case KICKED ->
          outcome.aboutSender(event, KICK).anyMatch(blindCut)
              && (!is(event, MESSAGE, JOIN) || wasEverClosed(outcome, event));
      case BANNED -> outcome.aboutSender(event, BAN).anyMatch(blindCut);
      case DEMOTED ->
          outcome
                  .beside(event, SET_POWER)
                  .filter(blindCut)
                  .anyMatch(
                      act ->
                          levels(act).of(sender(event))
                              < levels(outcome.get(event.power())).of(sender(event)))
              || lost.test(outcome.get(event.power()));
      case LEVEL_TOO_LOW ->
          lost.test(outcome.get(event.power()))
              || outcome.roomOf(event).namedPowers(event).anyMatch(lost);
      case NOT_JOINED -> lost.test(outcome.get(event.membership()));
      case NOT_INVITED ->
          outcome
                  .beside(event, SET_JOIN_RULE)
                  .filter(act -> rule(act) == JoinRule.INVITE)
                  .anyMatch(blindCut)
              || Stream.concat(Stream.ofNullable(event.membership()), body(event).needs().stream())
                  .map(outcome::get)
                  .anyMatch(lost);
      case SUBJECT_BANNED ->
          outcome
              .beside(event, BAN)
              .filter(ban -> subject(ban).equals(subject(event)))
              .anyMatch(blindCut);
      case UNKNOWN_KIND, WRONG_ROOM, BAD_TARGET, STRANDED, UNWITNESSED -> false;
    };
  }
}
