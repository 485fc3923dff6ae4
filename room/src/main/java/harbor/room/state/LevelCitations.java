package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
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
  private final UserId author;
  private final Placed power;

  LevelCitations(StateGraph graph, Walk walk, UserId author) {
    this.graph = graph;
    this.walk = walk;
    this.author = author;
    long level = walk.levels().of(author);
    power = latest(levels -> levels.of(author) == level);
  }

  /** The latest levels that grant the author's present level. */
  public EventId power() {
    return power.id();
  }

  /** The other levels that an event must name in {@code after}. */
  public Set<EventId> after(Body body) {
    Set<EventId> named = new TreeSet<>();
    Levels cited = graph.levelsGrantedBy(power);
    long right = walk.levels().rightFor(body);
    if (cited.rightFor(body) > right) named.add(latest(each -> each.rightFor(body) <= right).id());
    long above = walk.levels().aboveSubject(body);
    if (cited.aboveSubject(body) > above) {
      named.add(latest(each -> each.aboveSubject(body) <= above).id());
    }
    // Of two settings, the one that names the later levels wins.
    if (body.kind() == Kind.SETTING) named.add(walk.levelsEvent().id());
    named.remove(power.id());
    return named;
  }

  /** For a change of the levels: those in force, or null if its power lists them. */
  public @Nullable PowerLevels replaced() {
    PowerLevels now = walk.levels().table();
    return StateGraph.levelsListedIn(power).equals(now) ? null : now;
  }

  /** Whether the levels in force allow it. The ones that it cites may be from before a raise. */
  public boolean allow(Body body) {
    return walk.levels().of(author) >= walk.levels().requiredFor(body);
  }

  private Placed latest(Predicate<Levels> suits) {
    List<Step> powers = walk.powers();
    for (int i = powers.size() - 1; i >= 0; i--) {
      if (suits.test(graph.levelsGrantedBy(powers.get(i).event()))) return powers.get(i).event();
    }
    return walk.levelsEvent();
  }
}
