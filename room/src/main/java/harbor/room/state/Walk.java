package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the power events that stand have done so far. Every list is in the resolved order. */
final class Walk {
  private final StateGraph graph;
  private final WitnessedJoins witnessed;
  private final Step start;
  private final Map<EventId, Step> footings = new HashMap<>();
  private final List<Step> powers = new ArrayList<>();
  private final List<Closing> closings = new ArrayList<>();
  private final Map<UserId, List<Step>> sanctions = new HashMap<>();
  private final Map<UserId, List<Step>> removals = new HashMap<>();
  private final Map<UserId, List<Step>> exclusions = new HashMap<>();
  private final Map<UserId, List<Step>> publicKicks = new HashMap<>();
  private final Map<UserId, List<Step>> unbans = new HashMap<>();
  private final Map<UserId, Placed> lastBans = new HashMap<>();
  private final Map<UserId, List<Step>> demotions = new HashMap<>();
  private final Moderators moderators;
  private final Set<EventId> nearMisses = new HashSet<>();
  private final Map<EventId, Placed> overrulings = new HashMap<>();

  /** The right to post that was in force just after each of {@link #powers}. */
  private final List<Integer> postRights = new ArrayList<>();

  /** For each standing power and right: the position where it, or one it rests on, last set it. */
  private final Map<EventId, int[]> rightsSetAt = new HashMap<>();

  private final ChangedEntries changed = new ChangedEntries();
  private final LevelHistory history;
  private Levels levels;
  private Placed ruleEvent;
  private int position;

  Walk(StateGraph graph, WitnessedJoins witnessed) {
    this.graph = graph;
    this.witnessed = witnessed;
    start = new Step(graph.creation(), 0, false);
    powers.add(start);
    rightsSetAt.put(graph.creation().id(), new int[Right.values().length]);
    levels = graph.levelsGrantedBy(graph.creation());
    postRights.add(levels.table().neededFor(Right.POST));
    history = new LevelHistory(levels.table());
    moderators = new Moderators(graph.creation().key(), levels.table());
    ruleEvent = graph.creation();
  }

  /**
   * Gives a power event the next position, and its effect. Returns the users whom it removes or
   * demotes.
   */
  Set<UserId> stand(Placed event) {
    Step step = new Step(event, ++position, leavesSubjectBanned(event));
    footings.put(event.id(), step);
    Body body = event.roomEvent().body();
    if (body instanceof Body.SetMembership change) {
      append(sanctions, change.subject(), step);
      if (change.kind() == Kind.UNBAN) {
        append(unbans, change.subject(), step);
        return Set.of();
      }
      if (change.kind() == Kind.BAN) lastBans.put(change.subject(), event);
      append(removals, change.subject(), step);
      boolean mayReturn = change.kind() == Kind.KICK && rule() == JoinRule.PUBLIC;
      append(mayReturn ? publicKicks : exclusions, change.subject(), step);
      return Set.of(change.subject());
    }
    if (body instanceof Body.SetPower) {
      PowerLevels next =
          requireNonNull(loweringOnlyTheDemoted(event, requireNonNull(levelsWith(event))));
      Set<UserId> demoted = demotedBy(event, next);
      LevelChange inForce = new LevelChange(levels.table(), next);
      history.add(step, inForce);
      moderators.add(event.key(), inForce, graph.changeBy(event).users());
      levels = graph.levels(next);
      for (UserId user : demoted) append(demotions, user, step);
      powers.add(step);
      postRights.add(next.neededFor(Right.POST));
      int[] setAt = rightsSetAtBy(standingPower(event)).clone();
      LevelChange change = graph.changeBy(event);
      for (Right right : Right.values())
        if (change.changes(right)) setAt[right.ordinal()] = position;
      rightsSetAt.put(event.id(), setAt);
      if (!StateGraph.replacesWholeTable(event)) changed.add(change);
      return demoted;
    }
    if (rule() == JoinRule.PUBLIC && StateGraph.ruleSetBy(event) == JoinRule.INVITE) {
      closings.add(new Closing(step, levels, graph.levelOfSender(event, levels), witnessed));
    }
    ruleEvent = event;
    return Set.of();
  }

  Moderators moderators() {
    return moderators;
  }

  /** The level rule for a power event, under the levels so far. */
  boolean allows(Placed event) {
    UserId sender = event.roomEvent().sender();
    long level = graph.levelOfSender(event, levels);
    if (level < levels.requiredFor(event.roomEvent().body())) return false;
    if (event.kind() != Kind.SET_POWER) return true;
    PowerLevels next = levelsWith(event);
    return next != null
        && loweringOnlyTheDemoted(event, next) != null
        && levels.mayMake(sender, level, new LevelChange(levels.table(), next));
  }

  /**
   * The levels so far, with the change that a {@code SET_POWER} makes; null if they would list too
   * many users. One that builds on levels which lost takes their grants over, since it passes them
   * on to whoever cites it.
   */
  private @Nullable PowerLevels levelsWith(Placed event) {
    LevelChange change = graph.changeBy(event);
    PowerLevels next = levels.table();
    if (StateGraph.replacesWholeTable(event))
      next = changed.keptIn(graph.levelsGrantedBy(event).table(), next);
    if (next != null && !stands(graph.powerOf(event))) {
      PowerLevels standing = graph.levelsGrantedBy(standingPower(event).event()).table();
      next = new LevelChange(standing, graph.levelsGrantedBy(event).table()).applyGrantsTo(next);
    }
    return next == null ? null : change.applyTo(next);
  }

  /**
   * These next levels, less each fall of a listed user that the event's author did not mean, or
   * says so. No cut was made for that, so the user could go on using the old level. The older form
   * keeps its meaning among its own kind. Null if that would list too many users.
   */
  private @Nullable PowerLevels loweringOnlyTheDemoted(Placed event, PowerLevels next) {
    LevelChange change = graph.changeBy(event);
    Levels replaced = graph.levels(change.from());
    Map<UserId, Integer> spared = new HashMap<>();
    for (UserId user : change.users()) {
      Integer level = levels.table().users().get(user);
      if (level == null || next.of(user) >= level || replaced.isLoweredBy(change.to(), user))
        continue;
      if (!StateGraph.replacesWholeTable(event) || changed.contains(user)) spared.put(user, level);
    }
    if (spared.isEmpty()) return next;
    next.users().forEach(spared::putIfAbsent);
    if (spared.size() > PowerLevels.USERS_MAX) return null;
    return new PowerLevels(next.needed(), next.usersDefault(), spared);
  }

  /**
   * Those whom its author meant to lower, and so made a cut for. That holds even if they are as low
   * already, or a backdated step down would disarm the cut. But the author may have made up the
   * levels that it cites, so it must then outrank them now.
   */
  private Set<UserId> demotedBy(Placed event, PowerLevels next) {
    Levels now = levels();
    long rank = graph.levelOfSender(event, now);
    LevelChange change = graph.changeBy(event);
    Set<UserId> meant = graph.levels(change.from()).demotedBy(change.to());
    meant.removeIf(user -> !now.isLoweredBy(next, user) && rank <= now.of(user));
    return meant;
  }

  /** For a power event that is overruled by the levels so far. */
  void overrule(Placed event) {
    overrulings.put(event.id(), levelsEvent());
    if (event.kind() == Kind.SET_POWER
        && levels.letAppointSpeakers(graph.levelOfSender(event, levels))) {
      nearMisses.add(event.id());
    }
  }

  /** The last change of the levels before an event's turn, if that event was overruled. */
  @Nullable Placed levelsThatOverruled(Placed event) {
    return overrulings.get(event.id());
  }

  /** Whether these levels were overruled, though their sender could then appoint speakers. */
  boolean isNearMiss(Placed levels) {
    return nearMisses.contains(levels.id());
  }

  /** Passes over any other state event, once all that it cites has had its turn. */
  void pass(Placed event) {
    Step footing = footing(graph.replacedBy(event));
    if (footing.isAfter(start)) footings.put(event.id(), footing);
  }

  /**
   * The event if it stands, else the footing of what it replaces, else the creation. That is a
   * membership's anchor, the standing power of some levels, or the standing rule of a rule.
   */
  Step footing(@Nullable Placed event) {
    return event == null ? start : footings.getOrDefault(event.id(), start);
  }

  Step standingPower(Placed event) {
    return footing(graph.powerOf(event));
  }

  boolean stands(Placed event) {
    return footing(event).event().id().equals(event.id());
  }

  /** That of the last event that stands so far. */
  int position() {
    return position;
  }

  Placed levelsEvent() {
    return powers.get(powers.size() - 1).event();
  }

  Levels levels() {
    return levels;
  }

  /** The level that was in force just after a step, for anyone but the creator. */
  long levelAfter(Step step, UserId user) {
    return history.levelAfter(step.position(), user);
  }

  /** Of the last change of the levels that left the user the right to post, or -1. */
  int lastPositionLettingPost(UserId user) {
    for (int i = powers.size() - 1; i >= 0; i--)
      if (levelAfter(powers.get(i), user) >= postRights.get(i)) return powers.get(i).position();
    return -1;
  }

  long levelBefore(Step step, UserId user) {
    return history.levelAfter(step.position() - 1, user);
  }

  /** The standing levels that an event names in {@code after}. */
  private List<Step> powersNamedBy(Placed event) {
    List<Step> steps = new ArrayList<>();
    for (Placed named : graph.powersNamedBy(event)) if (stands(named)) steps.add(footing(named));
    return steps;
  }

  /**
   * Those of them whose right it may rely on. Its own power may have raised that right since, and
   * no levels ever allowed today's level with yesterday's right. A power event needs no such check,
   * since it is also held to the levels so far.
   */
  List<Step> powersReliedOnBy(Placed event) {
    List<Step> steps = powersNamedBy(event);
    Right right = Levels.soleRightOf(event.kind());
    if (steps.isEmpty() || right == null || event.kind().governs()) return steps;
    int setAt = rightsSetAtBy(standingPower(event))[right.ordinal()];
    steps.removeIf(step -> step.position() < setAt);
    return steps;
  }

  /** The last of those that it names which does not list its sender, if there is one. */
  @Nullable Step lastUnlistingNamedBy(Placed event) {
    Step last = null;
    for (Step step : powersNamedBy(event)) {
      boolean lists = graph.levelsGrantedBy(step.event()).singlesOut(event.roomEvent().sender());
      if (!lists && (last == null || step.isAfter(last))) last = step;
    }
    return last;
  }

  private int[] rightsSetAtBy(Step power) {
    return requireNonNull(rightsSetAt.get(power.event().id()));
  }

  /** The position of the latest levels that an event names, as its power or in {@code after}. */
  int mainlinePosition(Placed event) {
    int latest = standingPower(event).position();
    for (Step named : powersNamedBy(event)) latest = Math.max(latest, named.position());
    return latest;
  }

  Placed ruleEvent() {
    return ruleEvent;
  }

  JoinRule rule() {
    return StateGraph.ruleSetBy(ruleEvent);
  }

  /** The creation, and each change of the levels. */
  List<Step> powers() {
    return powers;
  }

  List<Closing> closings() {
    return closings;
  }

  /** The user's bans, kicks and unbans. */
  List<Step> sanctionsOf(UserId user) {
    return sanctions.getOrDefault(user, List.of());
  }

  List<Step> unbansOf(UserId user) {
    return unbans.getOrDefault(user, List.of());
  }

  /** The user's bans and kicks. */
  List<Step> removalsOf(UserId user) {
    return removals.getOrDefault(user, List.of());
  }

  /** The removals that the user cannot just come back from: bans, and kicks from a closed room. */
  List<Step> exclusionsOf(UserId user) {
    return exclusions.getOrDefault(user, List.of());
  }

  /** The other removals: kicks while the room was public. */
  List<Step> publicKicksOf(UserId user) {
    return publicKicks.getOrDefault(user, List.of());
  }

  List<Closing> closingsAfter(Step step) {
    int first = closings.size();
    while (first > 0 && closings.get(first - 1).step().isAfter(step)) first--;
    return closings.subList(first, closings.size());
  }

  /** For a user who is banned. */
  Placed banOf(UserId user) {
    return requireNonNull(lastBans.get(user));
  }

  Set<UserId> sanctioned() {
    return sanctions.keySet();
  }

  List<Step> demotionsOf(UserId user) {
    return demotions.getOrDefault(user, List.of());
  }

  Set<UserId> demotedAfter(Step step) {
    Set<UserId> users = new TreeSet<>();
    demotions.forEach(
        (user, steps) -> {
          if (steps.get(steps.size() - 1).isAfter(step)) users.add(user);
        });
    return users;
  }

  Set<UserId> entriesSetAfter(Step step) {
    return history.entriesSetAfter(step.position());
  }

  boolean setsRightOrDefaultAfter(Step step) {
    for (Step later : step.laterOf(powers)) {
      for (int setAt : rightsSetAtBy(later)) if (setAt == later.position()) return true;
    }
    return history.setsDefaultAfter(step.position());
  }

  boolean isBanned(UserId user) {
    List<Step> steps = sanctionsOf(user);
    return !steps.isEmpty() && steps.get(steps.size() - 1).banned();
  }

  private boolean leavesSubjectBanned(Placed event) {
    return event.roomEvent().body() instanceof Body.SetMembership change
        && (change.kind() == Kind.BAN || change.kind() == Kind.KICK && isBanned(change.subject()));
  }

  private static void append(Map<UserId, List<Step>> lists, UserId user, Step step) {
    lists.computeIfAbsent(user, unused -> new ArrayList<>()).add(step);
  }
}
