package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.limit.Accounts;
import harbor.room.state.Revocations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The bans that organisers have made in the venue's own room: section 5.3 of the protocol. Only an
 * organiser bans, and only an attendee is banned. So no ban bears on another, and they need no
 * order.
 */
final class VenueBans {
  private final EventStore store;
  private final Accounts accounts;
  private final List<Placed> entitled = new ArrayList<>();

  VenueBans(EventStore store, Accounts accounts) {
    this.accounts = accounts;
    this.store = store;
    for (Placed each : store.stateEvents(EventId.VENUE)) note(each);
  }

  /** Takes in an event of the venue's room. Returns whether the entitled bans have changed. */
  boolean note(Placed placed) {
    if (placed.event() instanceof Enrolment enrolment) {
      // Another enrolment can only take an entitlement away.
      UserId user = enrolment.badge().user();
      Role role = enrolment.badge().role();
      return entitled.removeIf(
          ban ->
              (role != Role.ORGANISER && user.equals(ban.roomEvent().sender()))
                  || (role != Role.ATTENDEE && user.equals(ban.subject())));
    }
    return placed.kind() == Kind.BAN && isEntitled(placed) && entitled.add(placed);
  }

  /** Nodes hold different enrolments of an overdrawn badge, which is void already. */
  boolean isEntitled(Placed ban) {
    return !accounts.overdrawn().contains(ban.subject())
        && isOnly(Role.ORGANISER, ban.roomEvent().sender())
        && isOnly(Role.ATTENDEE, requireNonNull(ban.subject()));
  }

  private boolean isOnly(Role role, UserId user) {
    return store.enrolmentsOf(user).stream().allMatch(each -> each.badge().role() == role);
  }

  /** Those whom a ban names that is entitled and not revoked. */
  Set<UserId> bannedUnder(Revocations revocations) {
    Set<UserId> banned = new HashSet<>();
    for (Placed ban : entitled) if (!revocations.revokes(ban)) banned.add(ban.subject());
    banned.removeAll(accounts.overdrawn());
    return banned;
  }
}
