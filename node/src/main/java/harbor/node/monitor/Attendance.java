package harbor.node.monitor;

import harbor.node.time.Clock;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The venue's people, wherever they are, as far as their events show. On the node's thread. */
final class Attendance {
  private static final long ACTIVE_MILLIS = 900_000;

  private final Clock clock;
  private final Set<UserId> people = new HashSet<>();

  /** When each last wrote, by this node's wall clock at the latest. */
  private final Map<UserId, Long> wroteAt = new HashMap<>();

  Attendance(Clock clock) {
    this.clock = clock;
  }

  void enter(Badge badge) {
    if (badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER) enter(badge.user());
  }

  void enter(UserId user) {
    if (!user.isVenue()) people.add(user);
  }

  void wrote(Event message) {
    UserId author = message.author();
    if (author != null && people.contains(author))
      wroteAt.merge(author, Math.min(message.clock(), clock.wallMillis()), Math::max);
  }

  Reading.People count() {
    long since = clock.wallMillis() - ACTIVE_MILLIS;
    wroteAt.values().removeIf(at -> at < since);
    return new Reading.People(people.size(), wroteAt.size());
  }
}
