package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Each user's membership, given a finished walk. One user's events never touch another's. */
public final class Roster {
  private final StateGraph graph;
  private final Walk walk;
  private final Revocations revocations;
  // Of the accepted events that count, which are those anchored at or after the last removal.
  private final Map<UserId, Placed> lastOwnAct = new HashMap<>();
  private final Map<UserId, Placed> lastInvitation = new HashMap<>();

  /** Of the accepted official joins and leaves, which count whatever their anchor. */
  private final Map<UserId, Placed> lastOfficialAct = new HashMap<>();

  private int joinedCount;

  Roster(StateGraph graph, Walk walk, Revocations revocations) {
    this.graph = graph;
    this.walk = walk;
    this.revocations = revocations;
  }

  /** For an accepted creation, join, leave or invitation, in any order. */
  void add(Placed event) {
    UserId user = requireNonNull(event.subject());
    Step removal = last(walk.removalsOf(user));
    boolean invites = event.kind() == Kind.INVITE;
    if (membership(user) == Membership.JOINED) joinedCount--;
    if (removal == null || !removal.isAfter(walk.footing(event)))
      (invites ? lastInvitation : lastOwnAct).merge(user, event, Roster::later);
    if (!invites && graph.isOfficial(event)) lastOfficialAct.merge(user, event, Roster::later);
    if (membership(user) == Membership.JOINED) joinedCount++;
  }

  public @Nullable Member member(UserId user) {
    Placed official = officialJoinOf(user);
    if (official == null && walk.isBanned(user))
      return new Member(user, Membership.BANNED, walk.banOf(user));
    Placed since = official != null ? official : decidingEvent(user);
    if (since == null) return null;
    Membership membership =
        switch (since.kind()) {
          case CREATE, JOIN -> Membership.JOINED;
          case INVITE -> Membership.INVITED;
          default -> Membership.LEFT;
        };
    return new Member(
        user, revocations.coverWholeBadge(user) ? Membership.LEFT : membership, since);
  }

  /** Whether the user is joined by an official join, and so has every right. */
  public boolean isOfficial(UserId user) {
    return officialJoinOf(user) != null && !revocations.coverWholeBadge(user);
  }

  /** The user's last own act that counts, if that is an official join. */
  private @Nullable Placed officialJoinOf(UserId user) {
    Placed official = lastOfficialAct.get(user);
    if (official == null || official.kind() != Kind.JOIN) return null;
    Placed own = lastOwnAct.get(user);
    return own == null || own.key().compareTo(official.key()) <= 0 ? official : null;
  }

  private @Nullable Placed decidingEvent(UserId user) {
    Placed own = lastOwnAct.get(user);
    Placed invitation = lastInvitation.get(user);
    if (own != null) {
      return own.kind() == Kind.LEAVE && invitation != null ? later(own, invitation) : own;
    }
    if (invitation != null || walk.removalsOf(user).isEmpty()) return invitation;
    // The user is not banned, so the last sanction is a kick or an unban.
    return requireNonNull(last(walk.sanctionsOf(user))).event();
  }

  public Membership membership(UserId user) {
    Member member = member(user);
    return member == null ? Membership.NONE : member.membership();
  }

  /** Everyone who has a membership, by number. */
  public List<Member> members() {
    Set<UserId> users = new TreeSet<>(lastOwnAct.keySet());
    users.addAll(lastInvitation.keySet());
    users.addAll(walk.sanctioned());
    List<Member> members = new ArrayList<>();
    for (UserId user : users) {
      Member member = member(user);
      if (member != null) members.add(member);
    }
    return members;
  }

  public int joinedCount() {
    return joinedCount;
  }

  public boolean hasSanctions() {
    return !walk.sanctioned().isEmpty();
  }

  private static @Nullable Step last(List<Step> steps) {
    return steps.isEmpty() ? null : steps.get(steps.size() - 1);
  }

  private static Placed later(Placed one, Placed other) {
    return one.key().compareTo(other.key()) > 0 ? one : other;
  }
}
