package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The bans from a room that replacement badges are due, and that nobody has signed yet. An honest
 * node observes them, but they change no verdict: that would then rest on a desk's word.
 */
public final class InheritedBans {
  private final History history;
  private final Issuances issuances;
  private @Nullable Lineages lineages;

  InheritedBans(Venue venue, History history) {
    this.history = history;
    issuances = new Issuances(venue);
  }

  void placed(Placed placed) {
    Kind kind = placed.kind();
    boolean bansFromVenue = kind == Kind.BAN && placed.room().equals(EventId.VENUE);
    if (kind == Kind.OPAQUE || kind.revokes() || bansFromVenue) lineages = null;
  }

  /**
   * The ban that a badge inherits, if any. The latest of a person's badges about which a moderator
   * has decided counts, except one whose ban a thief may have earned.
   *
   * @param earlier the latest first
   */
  public static Action.@Nullable Ban dueTo(
      UserId heir, List<UserId> earlier, Room room, History history) {
    if (earlier.stream().noneMatch(each -> room.membership(each) == Membership.BANNED)) return null;
    Set<UserId> decided =
        history.stateEvents(room.id()).stream()
            .filter(each -> each.kind() == Kind.BAN || each.kind() == Kind.UNBAN)
            .filter(each -> history.verdict(each).isAccepted())
            .map(Placed::subject)
            .collect(Collectors.toSet());
    if (decided.contains(heir)) return null;
    Thefts thefts = Thefts.in(history);
    for (UserId each : earlier) {
      if (!decided.contains(each)) continue;
      if (room.membership(each) != Membership.BANNED) return null;
      if (!thefts.include(each))
        return new Action.Ban(
            heir, requireNonNull(room.member(each)).since().roomEvent().body().reason());
    }
    return null;
  }

  /** What must be signed before a closed room is opened. */
  public List<Action.Ban> dueIn(Room room) {
    List<Action.Ban> due = new ArrayList<>();
    for (List<UserId> badges : lineages().all()) {
      for (UserId heir : lineages().workingOf(badges.get(0), history)) {
        Action.Ban ban = dueTo(heir, room);
        if (ban != null) due.add(ban);
      }
    }
    return due;
  }

  /** In a closed room, whoever invites a badge has decided about it. */
  void checkJoin(UserId user, Room room) throws Refused {
    if (room.joinRule() == JoinRule.PUBLIC
        && room.membership(user) != Membership.JOINED
        && dueTo(user, room) != null)
      throw new Refused(Refused.Reason.RESTRICTED, "Your earlier badge is banned from this room.");
  }

  private Action.@Nullable Ban dueTo(UserId heir, Room room) {
    // The lineages cost a pass over every user, which most joins need not pay.
    if (!room.hasSanctions()) return null;
    Badge badge = history.badgeOf(heir);
    if (badge != null && badge.role() == Role.ORGANISER) return null;
    return dueTo(heir, lineages().inheritedBy(heir, history), room, history);
  }

  private Lineages lineages() {
    if (lineages == null) lineages = issuances.in(history);
    return lineages;
  }
}
