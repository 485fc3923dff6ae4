package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which levels an honest event cites: section 7 of the protocol. That is the last change, unless
 * changes were made at the same time. No one event then grants all the levels in force, so an event
 * cites those that grant what it needs.
 */
public final class LevelCitations {
  private final StateGraph graph;
  private final Walk walk;
  private final Roster roster;
  private final UserId author;
  private final Placed power;

  /** Levels that do not list the author, if the power grants only the default. */
  private final @Nullable Placed unlisting;

  LevelCitations(StateGraph graph, Walk walk, Roster roster, UserId author) {
    this.roster = roster;
    this.graph = graph;
    this.walk = walk;
    this.author = author;
    long level = walk.levels().of(author);
    Placed granting = latest(levels -> levels.of(author) == level);
    if (roster.isOfficial(author)) {
      power = walk.levelsEvent();
      unlisting = null;
    } else if (walk.levels().singlesOut(author) || isEnough(granting, level)) {
      power = granting;
      unlisting = null;
    } else {
      power = latest(levels -> levels.table().usersDefault() == level);
      unlisting = latest(levels -> !levels.singlesOut(author));
    }
  }

  /**
   * Whether these levels give the author this one, and no demotion takes it from who cites them.
   */
  private boolean isEnough(Placed levels, long level) {
    Step step = walk.footing(levels);
    List<Step> demotions = walk.demotionsOf(author);
    return graph.levelsGrantedBy(levels).of(author) == level
        && step.laterOf(demotions).isEmpty()
        && (demotions.isEmpty() || walk.levelAfter(step, author) >= level);
  }

  /** The latest levels that grant the author's present level. */
  public EventId power() {
    return power.id();
  }

  /**
   * Whether talk can rely on the levels of its basis, and so save the bytes of naming any. It does
   * not if its right has been raised since, or it would escape a demotion.
   */
  public boolean areInheritedFrom(Placed basis, Body body) {
    Placed inherited = graph.powerOf(basis);
    Levels levels = graph.levelsGrantedBy(inherited);
    return walk.stands(inherited)
        && walk.demotionsOf(author).isEmpty()
        && levels.of(author) >= levels.requiredFor(body)
        && levels.requiredFor(body) >= walk.levels().requiredFor(body);
  }

  /** The other levels that an event must name in {@code after}. */
  public Set<EventId> after(Body body) {
    Set<EventId> named = new TreeSet<>();
    if (roster.isOfficial(author)) return named;
    Levels cited = graph.levelsGrantedBy(power);
    long right = walk.levels().rightFor(body);
    if (cited.rightFor(body) > right) named.add(latest(each -> each.rightFor(body) <= right).id());
    long above = walk.levels().aboveSubject(body);
    if (cited.aboveSubject(body) > above) {
      Placed lower = latest(each -> each.aboveSubject(body) <= above);
      if (graph.levelsGrantedBy(lower).aboveSubject(body) > above) {
        named.add(latest(each -> each.table().usersDefault() < above).id());
        lower = latest(each -> each.omitsSubjectOf(body));
      }
      named.add(lower.id());
    }
    named.remove(power.id());
    if (unlisting != null) named.add(unlisting.id());
    return named;
  }

  /** Whether the levels in force allow it. The ones that it cites may be from before a raise. */
  public boolean allow(Body body) {
    // Such an event might stand, but it would not bind them.
    if (sanctionedBy(body).stream().anyMatch(roster::isOfficial)) return false;
    return roster.isOfficial(author) || walk.levels().of(author) >= walk.levels().requiredFor(body);
  }

  private Set<UserId> sanctionedBy(Body body) {
    if (body instanceof Body.SetPower change) return walk.levels().demotedBy(change.levels());
    boolean removes = body.kind() == Kind.BAN || body.kind() == Kind.KICK;
    return removes ? Set.of(((Body.SetMembership) body).subject()) : Set.of();
  }

  private Placed latest(Predicate<Levels> suits) {
    List<Step> powers = walk.powers();
    for (int i = powers.size() - 1; i >= 0; i--) {
      if (suits.test(graph.levelsGrantedBy(powers.get(i).event()))) return powers.get(i).event();
    }
    return walk.levelsEvent();
  }
}
