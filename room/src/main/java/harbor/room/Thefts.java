package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Revocation;
import harbor.room.event.Revocation.Reason;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.UserId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a history says of stolen badges.
 *
 * @param badges those whose sanctions a thief has earned, so that their replacements inherit none
 * @param suspects all that were ended as stolen, whether or not that tells of a thief
 */
public record Thefts(Set<UserId> badges, Set<UserId> suspects) {
  /**
   * A revocation that keeps nothing says "stolen" by default, and a desk's recall says so of all
   * its badges. Neither tells of a thief.
   */
  public static Thefts in(History history) {
    Set<UserId> badges = new HashSet<>();
    Set<UserId> suspects = new HashSet<>();
    for (Placed each : history.venueSanctions()) {
      if (each.event() instanceof Revocation revocation) {
        if (revocation.reason() != Reason.STOLEN || revocation.device() != null) continue;
        suspects.addAll(revocation.users());
        if (!isOfRecalledDesk(revocation.user(), history)
            && !revocation.cut().equals(Cut.KEEPS_NOTHING)) badges.addAll(revocation.users());
      } else if (each.roomEvent().body() instanceof Body.Retire retire
          && retire.why() == Reason.STOLEN) {
        badges.add(retire.subject());
      }
    }
    suspects.addAll(badges);
    return new Thefts(badges, suspects);
  }

  private static boolean isOfRecalledDesk(UserId user, History history) {
    Badge badge = history.badgeOf(user);
    DeskCertificate desk = badge == null ? null : badge.certificate();
    return desk != null && Issuances.isRecalled(desk, history);
  }

  /**
   * The badges that an erasure of this one covers: all its holder's. But a stolen replacement of a
   * badge that still works may be an impostor's, and no erasure can be undone, so that goes alone.
   */
  public List<UserId> erasedWith(UserId badge, List<UserId> lineage, Predicate<UserId> works) {
    return suspects.contains(badge)
            && lineage.subList(0, lineage.indexOf(badge)).stream().anyMatch(works)
        ? List.of(badge)
        : lineage;
  }

  public boolean include(UserId badge) {
    return badges.contains(badge);
  }
}
