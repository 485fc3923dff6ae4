package harbor.room.state;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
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
  private record Listing(long despiteBan, long unlessBanned) {
    Listing or(Listing other) {
      return new Listing(
          Math.max(despiteBan, other.despiteBan), Math.max(unlessBanned, other.unlessBanned));
    }
  }

  private final StateGraph graph;
  private final Contenders contenders;
  private final Walk walk;
  private final Cuts cuts;
  private final Map<EventId, Listing> listings = new HashMap<>();
  private final Map<EventId, Boolean> entitledMemberships = new HashMap<>();

  Restorations(StateGraph graph, Contenders contenders, Walk walk, Cuts cuts) {
    this.graph = graph;
    this.contenders = contenders;
    this.walk = walk;
    this.cuts = cuts;
  }

  /** For an accepted {@code KEEP}. */
  void add(Placed keep) {
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    if (body.onlyReleases()) return;
    boolean isPardon = keep.isServersKeep() && body.lists(keep.room());
    Map<UserId, Long> overrulesUntil = new HashMap<>();
    Map<UserId, Boolean> isInformed = new HashMap<>();
    Function<UserId, Boolean> knewAllActs =
        author -> lastActsAgainst(author, keep.time()).stream().allMatch(body::lists);
    for (EventId id : body.talk()) {
      if (isPardon && !isInformed.computeIfAbsent(id.author(), knewAllActs)) continue;
      long despiteBan =
          overrulesUntil.computeIfAbsent(id.author(), author -> overrulesBansUntil(keep, author));
      listings.merge(id, new Listing(despiteBan, keep.time()), Listing::or);
    }
  }

  /** A server's word on one ban says nothing of talk after another, of which it had not heard. */
  private long overrulesBansUntil(Placed keep, UserId author) {
    if (!keep.isServersKeep()) return keep.time();
    Body.Keep body = (Body.Keep) keep.roomEvent().body();
    if (body.lists(keep.room()) || !walk.isBanned(author)) return 0;
    long until = keep.time();
    boolean listsAny = false;
    for (Placed ban : bansOf(author)) {
      if (body.lists(ban.id())) listsAny = true;
      else until = Math.min(until, ban.time());
    }
    return listsAny ? until : 0;
  }

  /** Those that stand, whether or not they were lifted. */
  List<Placed> bansOf(UserId user) {
    List<Placed> bans = new ArrayList<>();
    for (Step each : walk.removalsOf(user))
      if (each.event().kind() == Kind.BAN) bans.add(each.event());
    return bans;
  }

  /**
   * What a pardon with that time must list: the user's last removal and last demotion before it,
   * and the room's last closing. A server that had missed one was wrong to think that the user may
   * post.
   */
  List<EventId> lastActsAgainst(UserId user, long time) {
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

  /** Whether it is of a restorable kind, and would be accepted if no cut existed. */
  boolean isEntitled(Placed talk, @Nullable Placed target) {
    boolean deletesOwnPost =
        talk.kind() == Kind.REDACTION
            && target != null
            && target.kind().isPost()
            && target.roomEvent().sender().equals(talk.roomEvent().sender());
    boolean hasLevel =
        deletesOwnPost || (talk.kind().isPost() && contenders.entitlement(talk).isAccepted());
    Placed membership = graph.membershipOf(talk);
    return hasLevel
        && membership != null
        && membership.kind() != Kind.INVITE
        && isEntitledMembership(membership);
  }

  /** Without recursion, since a chain of joins and invitations can be thousands long. */
  private boolean isEntitledMembership(Placed membership) {
    List<EventId> path = new ArrayList<>();
    Boolean answer = null;
    for (Placed at = membership; answer == null && at != null; at = graph.membershipOf(at)) {
      path.add(at.id());
      answer = entitledMemberships.get(at.id());
      if (answer == null) answer = decideAlone(at);
    }
    boolean isEntitled = answer != null && answer;
    for (EventId id : path) entitledMemberships.put(id, isEntitled);
    return isEntitled;
  }

  /** Null if it is as entitled as its own membership. */
  private @Nullable Boolean decideAlone(Placed membership) {
    if (membership.roomEvent().body() instanceof Body.Join join) {
      Placed rule = graph.ruleOf(join);
      boolean wasOpen = StateGraph.ruleSetBy(rule) == JoinRule.PUBLIC;
      return wasOpen && contenders.isEntitled(rule) ? Boolean.TRUE : null;
    }
    if (membership.kind() == Kind.INVITE && contenders.entitlement(membership).isAccepted())
      return null;
    return membership.kind() == Kind.CREATE;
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
