package harbor.sync.lane;

import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.held.Holdings;
import harbor.sync.held.SyncContext;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The order in which a radio spends its air. */
public enum Priority {
  CONTROL,
  /** Announcements, and on a stream sanctions too. */
  URGENT,
  /** Talk. */
  LIVE,
  /** Catch-up that somebody is waiting for, and the names that lead to any. */
  RECONCILIATION,
  /** Backfill, and what is carried for others. */
  BULK;

  static final List<Priority> ALL = List.of(values());

  private static final Set<Kind> SANCTIONS =
      EnumSet.of(Kind.BAN, Kind.KICK, Kind.RETIRE, Kind.REVOCATION);

  /** Whether the event is a post or a pin of an organiser or the home server. */
  public static boolean isAnnouncement(Event event, SyncContext context) {
    return isAnnouncement(event, context.holdings);
  }

  /** Whether the event is an announcement or a sanction. */
  public static boolean isUrgent(Event event, Holdings holdings) {
    return SANCTIONS.contains(event.kind()) || isAnnouncement(event, holdings);
  }

  private static boolean isAnnouncement(Event event, Holdings holdings) {
    return event instanceof RoomEvent signed
        && (event.kind().isPost() || event.kind() == Kind.SETTING)
        && holdings.trustedEnrolments(signed.device()).stream()
            .map(enrolment -> enrolment.badge().role())
            .anyMatch(role -> role == Role.ORGANISER || role == Role.HOME);
  }

  boolean isCatchUp() {
    return !isAtLeast(LIVE);
  }

  boolean isAtLeast(Priority other) {
    return compareTo(other) <= 0;
  }
}
