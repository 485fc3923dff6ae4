package harbor.room;

import harbor.room.event.Body.Setting;
import harbor.room.event.PowerLevels;

/**
 * What an attendee who moderates the announcements may change there. Their settings are the venue's
 * rules, so any that is not listed here is the organisers'. Like the {@link PostingLimits}, this
 * binds an honest device and changes no verdict.
 */
final class AnnouncementLimits {
  private AnnouncementLimits() {}

  static void check(Room announcements, Action action) throws Refused {
    boolean isForOrganisers =
        action instanceof Action.SetJoinRule
            || (action instanceof Action.Configure change && !isForModerators(change.key()))
            || (action instanceof Action.SetPower change
                && !differOnlyInPeople(change.levels(), announcements.levels()));
    if (isForOrganisers)
      throw new Refused(
          Refused.Reason.RESTRICTED, "Only an organiser can change the event's rules.");
  }

  private static boolean isForModerators(String key) {
    return key.equals(Setting.TOPIC) || key.equals(Setting.SLOW_MODE) || key.startsWith("pin.");
  }

  private static boolean differOnlyInPeople(PowerLevels one, PowerLevels other) {
    return one.needed().equals(other.needed()) && one.usersDefault() == other.usersDefault();
  }
}
