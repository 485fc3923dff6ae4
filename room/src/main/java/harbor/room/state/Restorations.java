package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a room's accepted {@code KEEP}s list, and which withdrawn talk they may restore: section 5.4
 * of the protocol. No cut can tell what was said across a split from what was backdated, but
 * whoever received it in time can, and says so with a {@code KEEP}.
 */
final class Restorations {
  /**
   * The times of the latest that list an event, or 0.
   *
   * @param despiteBan the time before which talk is kept even under a ban
   */
  private record Listing(long despiteBan, long unlessBanned, boolean isMarked) {
    Listing or(Listing other) {
      return new Listing(
          Math.max(despiteBan, other.despiteBan),
          Math.max(unlessBanned, other.unlessBanned),
          isMarked || other.isMarked);
    }
  }

  private final Walk walk;
  private final Cuts cuts;
  private final Map<EventId, Listing> listings = new HashMap<>();
  private final EntitledTalk byCitedLevels;

  /** An event that cites levels which have lost is accepted under those that stand. */
  private final EntitledTalk byEitherLevels;

  Restorations(StateGraph graph, Contenders contenders, Walk walk, Cuts cuts) {
    Predicate<Placed> asCited = event -> contenders.entitlement(event).isAccepted();
    Predicate<Placed> asStanding =
        event -> contenders.entitlement(event, walk.standingPower(event).event()).isAccepted();
    byCitedLevels = new EntitledTalk(graph, contenders, asCited);
    byEitherLevels = new EntitledTalk(graph, contenders, asCited.or(asStanding));
    this.walk = walk;
    this.cuts = cuts;
  }

  /** For an accepted {@code KEEP}. */
  void add(Placed keep) {
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    if (body.onlyReleases()) return;
    boolean isPardon = keep.isServersKeep() && body.lists(keep.room());
    Map<UserId, Listing> byAuthor = new HashMap<>();
    Map<UserId, Boolean> isInformed = new HashMap<>();
    Function<UserId, Boolean> knewAllActs =
        author -> lastActsAgainst(author, keep.time()).stream().allMatch(body::lists);
    for (EventId id : body.talk()) {
      if (isPardon && !isInformed.computeIfAbsent(id.author(), knewAllActs)) continue;
      Listing listing = byAuthor.computeIfAbsent(id.author(), author -> listingBy(keep, author));
      listings.merge(id, listing, Listing::or);
    }
  }

  private Listing listingBy(Placed keep, UserId author) {
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    boolean isMarked = body.lists(Body.Keep.MARK);
    if (!keep.isServersKeep()) return new Listing(keep.time(), keep.time(), isMarked);
    if (body.lists(keep.room())) return new Listing(0, keep.time(), isMarked);
    List<Step> silencings = mutesAnd(walk.exclusionsOf(author), author);
    long until = isMarked ? firstUnlisted(keep, silencings) : keep.time();
    silencings.removeIf(each -> each.event().kind() != Kind.BAN);
    boolean overrules =
        walk.isBanned(author) && silencings.stream().anyMatch(ban -> body.lists(ban.event().id()));
    return new Listing(
        overrules ? Math.min(until, firstUnlisted(keep, silencings)) : 0, until, isMarked);
  }

  /** A server's word on one act says nothing of talk after another, of which it had not heard. */
  private static long firstUnlisted(Placed keep, List<Step> acts) {
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    long time = keep.time();
    for (Step act : acts)
      if (!body.lists(act.event().id())) time = Math.min(time, act.event().time());
    return time;
  }

  /** The user's removals and mutes that stand, whether or not they were lifted. */
  List<EventId> sanctionsOf(UserId user) {
    List<EventId> ids = new ArrayList<>();
    for (Step each : mutesAnd(walk.removalsOf(user), user)) ids.add(each.event().id());
    return ids;
  }

  private List<Step> mutesAnd(List<Step> removals, UserId user) {
    List<Step> steps = new ArrayList<>(removals);
    for (Step demotion : walk.demotionsOf(user)) {
      PowerLevels levels = StateGraph.levelsListedIn(demotion.event());
      if (levels.of(user) < levels.neededFor(Right.POST)) steps.add(demotion);
    }
    return steps;
  }

  /**
   * What a pardon, which only earlier releases signed, must list at that time: the user's last
   * removal and last demotion before it, and the room's last closing. A server that had missed one
   * was wrong to think that the user may post.
   */
  private List<EventId> lastActsAgainst(UserId user, long time) {
    List<Step> closings = new ArrayList<>();
    for (Closing each : walk.closings()) closings.add(each.step());
    List<EventId> acts = new ArrayList<>();
    for (List<Step> steps : List.of(walk.removalsOf(user), walk.demotionsOf(user), closings)) {
      int last = steps.size() - 1;
      while (last >= 0 && steps.get(last).event().time() >= time) last--;
      if (last >= 0) acts.add(steps.get(last).event().id());
    }
    return acts;
  }

  /** Whether a later {@code KEEP} lists it, and does not yield to a ban. */
  boolean vouchFor(Placed talk) {
    Listing listing = listings.get(talk.id());
    return listing != null
        && (listing.despiteBan > talk.time()
            || (listing.unlessBanned > talk.time() && !isBarred(talk)));
  }

  /** Whether the ban in force leaves it out. */
  boolean isBarred(Placed talk) {
    Placed ban = banInForce(talk.roomEvent().sender());
    return ban != null && !cuts.keeps(ban.event(), ban.event().cut(), talk);
  }

  @Nullable Placed banInForce(UserId user) {
    return walk.isBanned(user) ? walk.banOf(user) : null;
  }

  /** Whether a marked {@code KEEP} could restore it. */
  boolean isEntitled(Placed talk, @Nullable Placed target) {
    return byEitherLevels.includes(talk, target);
  }

  /** Whether the talk that rests on a join can be. */
  boolean isEntitledJoin(Placed join) {
    return byEitherLevels.isEntitledMembership(join);
  }

  /** Whether those that list it could. */
  boolean isEntitledAsListed(Placed talk, @Nullable Placed target) {
    Listing listing = listings.get(talk.id());
    return (listing != null && listing.isMarked ? byEitherLevels : byCitedLevels)
        .includes(talk, target);
  }

  Set<EventId> listed() {
    return listings.keySet();
  }

  /** The ids that the two list differently. */
  Set<EventId> listedUnlike(Restorations other) {
    Set<EventId> ids = new HashSet<>();
    listings.forEach(
        (id, listing) -> {
          if (!listing.equals(other.listings.get(id))) ids.add(id);
        });
    for (EventId id : other.listed()) if (!listings.containsKey(id)) ids.add(id);
    return ids;
  }
}
