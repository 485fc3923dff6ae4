package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.ENROLMENT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.sender;
import static harbor.room.model.Terms.subject;
import static java.util.stream.Collectors.toSet;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What stories must reach for the properties to mean anything. Each is read from an outcome. */
enum Situation {
  BRANCHES(o -> o.all(MESSAGE).anyMatch(a -> o.beside(a, MESSAGE).anyMatch(b -> raced(o, a, b)))),
  FORKED_SEQUENCE(
      o -> anyTwo(o, (a, b) -> a.previous() != null && a.previous().equals(b.previous()))),
  DUELLING_MODERATORS(Situation::hasDuel),
  BAN_RACES_MESSAGE(o -> withdraws(o, Verdict.BANNED, m -> o.aboutSender(m, BAN))),
  KICK_RACES_MESSAGE(o -> withdraws(o, Verdict.KICKED, m -> o.aboutSender(m, KICK))),
  DEMOTION_RACES_MESSAGE(o -> withdraws(o, Verdict.DEMOTED, m -> o.beside(m, SET_POWER))),
  REVOCATION_RACES_MESSAGE(o -> withdraws(o, Verdict.REVOKED, o::revocationsOf)),
  CUT_KEEPS_MESSAGE(
      o -> o.accepted(MESSAGE).anyMatch(m -> o.aboutSender(m, BAN).anyMatch(o::isAccepted))),
  OVERTURNED_BAN(
      o ->
          o.all(BAN)
              .anyMatch(ban -> o.story.sights.containsKey(ban.event()) && !o.isAccepted(ban))),
  MESSAGE_COMES_BACK(o -> o.accepted(MESSAGE).anyMatch(m -> wasOnceRejected(o, m))),
  REJOIN_AFTER_KICK(o -> joinsBy(o, KICK)),
  REJOIN_AFTER_UNBAN(o -> joinsBy(o, UNBAN)),
  JOIN_BY_INVITATION(o -> joinsBy(o, INVITE)),
  CLOSING_RACES_JOIN(Situation::closingStopsJoin),
  TWO_DEVICES_OF_A_BADGE(
      o ->
          anyTwo(
              o,
              (a, b) ->
                  sender(a).equals(sender(b))
                      && !a.roomEvent().device().equals(b.roomEvent().device()))),
  CLOCK_BEHIND(o -> o.events.stream().anyMatch(e -> e.time() > e.event().clock())),
  CLOCK_AT_ITS_END(o -> o.events.stream().anyMatch(e -> e.time() > Event.CLOCK_MAX)),
  EQUAL_TIMES(o -> anyTwo(o, (a, b) -> a.time() == b.time())),
  MISSING_PARENT(Situation::lacksParent),
  MISSING_NEED(o -> o.reference.held.size() > o.reference.verdicts.size()),
  FORGERY(
      o ->
          o.story.events.stream()
              .anyMatch(e -> e.kind() != ENROLMENT && !o.reference.held.contains(e))),
  SEVERAL_ROOMS(o -> o.all(CREATE).count() > 1),
  HOSTILE_POWER_EVENT_STANDS(
      o -> o.accepted(SET_POWER, BAN, KICK).anyMatch(e -> !o.story.sights.containsKey(e.event()))),
  CITATION_OF_THE_WRONG_SORT(
      o ->
          o.events.stream()
              .anyMatch(
                  e ->
                      !e.power().equals(e.room())
                          && !e.power().equals(EventId.VENUE)
                          && !is(o.get(e.power()), SET_POWER))),
  EDIT_SHOWN(o -> o.accepted(EDIT).findAny().isPresent()),
  REDACTION_SHOWN(o -> o.accepted(REDACTION).findAny().isPresent()),
  RIVAL_SETTINGS(
      o ->
          o.accepted(SETTING)
              .anyMatch(a -> o.accepted(SETTING).anyMatch(b -> !a.power().equals(b.power())))),
  OLD_TALK_RESTORED(o -> restored(o).anyMatch(m -> Needs.isOld(m.event()))),
  RESTORED_BY_A_SERVER(o -> isRestoredBy(o, true)),
  RESTORED_BY_A_MODERATOR(o -> isRestoredBy(o, false)),
  RESTORED_AFTER_A_LOSS(o -> restored(o).anyMatch(o.reference.sanctions::revokes)),
  LISTED_IN_VAIN(
      o ->
          o.all(MESSAGE)
              .filter(m -> !o.isAccepted(m))
              .anyMatch(m -> o.accepted(KEEP).anyMatch(keep -> lists(keep, m)))),
  RELEASED_FROM_ITS_LINK(
      o ->
          o.events.stream()
              .anyMatch(
                  e -> Needs.link(e.event()) != null && o.reference.placement.linkedTo(e) == null)),
  BOTH_FORMS_IN_ONE_CUT(
      o ->
          o.accepted(BAN, KICK, SET_POWER)
              .map(Terms::cut)
              .filter(cut -> !cut.talkTips().isEmpty())
              .anyMatch(cut -> o.all(MESSAGE).anyMatch(m -> cut.tips().contains(m.id())))),
  OFFICIAL_ACT_STANDS(o -> o.accepted(BAN, KICK, SET_POWER).anyMatch(o::isOfficial)),
  CREATOR_REMOVED(
      o -> o.accepted(BAN, KICK).anyMatch(act -> subject(act).equals(act.room().author()))),
  RETIREMENT(o -> o.accepted(RETIRE).findAny().isPresent()),
  SETTINGS_IN_BOTH_FORMS(
      o -> o.accepted(SETTING).map(e -> Needs.isOld(e.event())).distinct().count() == 2),
  RENAMING(o -> o.accepted(PROFILE).findAny().isPresent());

  @SuppressWarnings("ImmutableEnumChecker") // The predicates hold no state.
  private final Predicate<Outcome> test;

  Situation(Predicate<Outcome> test) {
    this.test = test;
  }

  boolean isIn(Outcome outcome) {
    return test.test(outcome);
  }

  private static Stream<Placed> restored(Outcome o) {
    return o.events.stream().filter(o::isRestored);
  }

  private static boolean isRestoredBy(Outcome o, boolean server) {
    return o.accepted(KEEP)
        .filter(keep -> Needs.isServersKeep(keep.event()) == server)
        .anyMatch(keep -> restored(o).anyMatch(talk -> lists(keep, talk)));
  }

  private static boolean lists(Placed keep, Placed talk) {
    return Needs.listedBy(keep.event()).contains(talk.id());
  }

  private static boolean raced(Outcome o, Placed one, Placed other) {
    return o.story.raced(one.event(), other.event());
  }

  private static boolean anyTwo(Outcome o, BiPredicate<Placed, Placed> pair) {
    return o.events.stream()
        .anyMatch(
            a ->
                o.events.stream()
                    .anyMatch(b -> !a.equals(b) && a.room().equals(b.room()) && pair.test(a, b)));
  }

  /** One moderator acts while another, unaware, removes or demotes the first. */
  private static boolean hasDuel(Outcome o) {
    return o.all(BAN, KICK, SET_POWER)
        .filter(
            act -> Set.of(Verdict.BANNED, Verdict.KICKED, Verdict.DEMOTED).contains(o.verdict(act)))
        .anyMatch(
            act -> o.beside(act, BAN, KICK, SET_POWER).anyMatch(rival -> raced(o, act, rival)));
  }

  private static boolean withdraws(
      Outcome o, Verdict verdict, Function<Placed, Stream<Placed>> cuts) {
    return o.all(MESSAGE)
        .anyMatch(m -> o.verdict(m) == verdict && cuts.apply(m).anyMatch(cut -> raced(o, cut, m)));
  }

  private static boolean wasOnceRejected(Outcome o, Placed event) {
    return o.story.sights.values().stream()
        .anyMatch(sight -> sight.getOrDefault(event.event(), Verdict.ACCEPTED) != Verdict.ACCEPTED);
  }

  private static boolean joinsBy(Outcome o, Kind kind) {
    return o.accepted(JOIN)
        .anyMatch(
            join -> o.aboutSender(join, kind).anyMatch(act -> act.id().equals(join.membership())));
  }

  private static boolean closingStopsJoin(Outcome o) {
    return o.all(JOIN)
        .anyMatch(
            join ->
                o.verdict(join) == Verdict.NOT_INVITED
                    && o.beside(join, SET_JOIN_RULE).anyMatch(rule -> raced(o, rule, join)));
  }

  private static boolean lacksParent(Outcome o) {
    Set<Integer> held = o.reference.held.stream().map(event -> event.id().hint()).collect(toSet());
    return o.events.stream().anyMatch(event -> !held.containsAll(event.roomEvent().parentHints()));
  }
}
