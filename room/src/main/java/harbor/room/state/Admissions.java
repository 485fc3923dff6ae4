package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The verdicts, by the walk so far, on the joins and invitations that contenders rest on.
 *
 * <p>A join may cite an invitation, which cites the inviter's join, and so on to any depth. Judging
 * that chain anew for each contender would be cubic. But as a walk goes on, such a verdict can only
 * turn from accepted to rejected, and only by a new cut or closing. So each event is judged when it
 * is first asked about, and then held against each new step that concerns it.
 */
final class Admissions {
  /** A join or an invitation, and how far the walk had got when it was first judged. */
  private record Judged(Placed event, int position) {}

  private final StateGraph graph;
  private final Walk walk;
  private final Authorization authorization;
  private final Map<EventId, Boolean> accepted = new HashMap<>();

  // Of the judged events. Those that are rejected are dropped when next met.
  private final Map<UserId, List<Judged>> joinsBySender = new HashMap<>();
  private final Map<UserId, List<Judged>> invitationsBySender = new HashMap<>();
  private final Map<EventId, List<Placed>> byMembership = new HashMap<>();

  Admissions(StateGraph graph, Walk walk, Cuts cuts, Revocations revocations) {
    this.graph = graph;
    this.walk = walk;
    authorization = new Authorization(graph, walk, cuts, revocations, this::isAccepted);
  }

  /** The rules, with memberships judged by the walk so far. */
  Authorization authorization() {
    return authorization;
  }

  /** For a membership event that the walk has passed. Only joins and invitations can fail. */
  boolean isAccepted(Placed membership) {
    if (!admits(membership)) return true;
    Boolean known = accepted.get(membership.id());
    if (known != null) return known;
    Deque<Placed> unjudged = new ArrayDeque<>();
    for (Placed link = membership;
        link != null && admits(link) && !accepted.containsKey(link.id());
        link = graph.membershipOf(link)) {
      unjudged.push(link);
    }
    unjudged.forEach(this::judge);
    return isAccepted(membership);
  }

  private static boolean admits(Placed event) {
    return event.kind() == Kind.JOIN || event.kind() == Kind.INVITE;
  }

  private void judge(Placed link) {
    accepted.put(link.id(), authorization.ofOther(link, null).isAccepted());
    (link.kind() == Kind.JOIN ? joinsBySender : invitationsBySender)
        .computeIfAbsent(link.roomEvent().sender(), unused -> new ArrayList<>())
        .add(new Judged(link, walk.position()));
    Placed membership = graph.membershipOf(link);
    if (membership != null) {
      byMembership.computeIfAbsent(membership.id(), unused -> new ArrayList<>()).add(link);
    }
  }

  /** Lets a contender stand, and rejects what that withdraws. */
  void stand(Placed event) {
    int closings = walk.closings().size();
    Set<UserId> cut = walk.stand(event);
    Step step = walk.footing(event);
    boolean demotes = event.kind() == Kind.SET_POWER;
    for (UserId user : cut) {
      List<Step> steps = demotes ? walk.demotionsOf(user) : walk.removalsOf(user);
      review(affectedByLastOf(steps, user, invitationsBySender), step);
      // A join requires no level, and outlasts a kick from a public room.
      List<Step> exclusions = walk.exclusionsOf(user);
      if (!exclusions.isEmpty() && exclusions.get(exclusions.size() - 1).equals(step))
        review(affectedByLastOf(exclusions, user, joinsBySender), step);
    }
    if (walk.closings().size() > closings) {
      for (List<Judged> joins : joinsBySender.values()) review(joins, step);
    }
  }

  /** So no event is held against more of its sender's cuts than a verdict reads. */
  private List<Judged> affectedByLastOf(
      List<Step> steps, UserId user, Map<UserId, List<Judged>> bySender) {
    List<Judged> links = bySender.get(user);
    if (links == null) return new ArrayList<>(0);
    int position = authorization.nestedCuts().unaffectedBefore(steps, user);
    int first = links.size();
    while (first > 0 && links.get(first - 1).position() >= position) first--;
    return links.subList(first, links.size());
  }

  private void review(List<Judged> links, Step step) {
    links.removeIf(link -> !isAccepted(link.event()));
    for (Judged each : links) {
      Placed link = each.event();
      if (isAccepted(link) && !authorization.survives(link, step)) reject(link);
    }
  }

  private void reject(Placed first) {
    accepted.put(first.id(), false);
    Queue<Placed> fallen = new ArrayDeque<>(List.of(first));
    while (!fallen.isEmpty()) {
      for (Placed link : byMembership.getOrDefault(fallen.remove().id(), List.of())) {
        if (isAccepted(link) && !authorization.ofOther(link, null).isAccepted()) {
          accepted.put(link.id(), false);
          fallen.add(link);
        }
      }
    }
  }
}
