package harbor.node.monitor;

import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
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

  /** So many earlier events are read at each count, so that no start waits for them. */
  private static final int PAGE_EVENTS = 1_024;

  /** The mean of {@link ArrivalOrder#step}. */
  private static final long USUAL_STEP = 1L << 30;

  private final Clock clock;
  private final Set<UserId> people = new HashSet<>();

  /** When each last wrote, by this node's wall clock at the latest. */
  private final Map<UserId, Long> wroteAt = new HashMap<>();

  /** Those whom some event was meant to revoke or ban. The history says whether it has. */
  private final Set<UserId> sanctioned = new HashSet<>();

  /** The arrival number up to which events from before the start are still to be read. */
  private long unreadUpTo = ArrivalOrder.START;

  Attendance(Clock clock) {
    this.clock = clock;
  }

  void enter(Badge badge) {
    if (badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER) enter(badge.user());
  }

  void enter(UserId user) {
    if (!user.isVenue()) people.add(user);
  }

  void resume(History history, ArrivalOrder arrivals) {
    for (Placed each : history.venueSanctions()) noteSanction(each.event());
    unreadUpTo = arrivals.latestArrival();
  }

  void noteSanction(Event event) {
    if (event instanceof Revocation revocation) {
      sanctioned.addAll(revocation.users());
    } else if (event.kind() == Kind.RETIRE) {
      sanctioned.add(((Body.Retire) ((RoomEvent) event).body()).subject());
    } else if (event.kind() == Kind.BAN) {
      sanctioned.add(((Body.SetMembership) ((RoomEvent) event).body()).subject());
    }
  }

  void wrote(Event message) {
    UserId author = message.author();
    if (author != null && people.contains(author))
      wroteAt.merge(author, Math.min(message.clock(), clock.wallMillis()), Math::max);
  }

  Reading.People count(History history, ArrivalOrder arrivals) {
    long since = clock.wallMillis() - ACTIVE_MILLIS;
    if (unreadUpTo > ArrivalOrder.START) readEarlier(arrivals, since);
    wroteAt.values().removeIf(at -> at < since);
    int signedIn = people.size();
    int active = wroteAt.size();
    for (UserId each : sanctioned) {
      if (!people.contains(each) || !history.isBadgeRevoked(each)) continue;
      signedIn--;
      if (wroteAt.containsKey(each)) active--;
    }
    return new Reading.People(signedIn, active);
  }

  /** Goes back a page, and stops for good at one that has nothing recent. */
  private void readEarlier(ArrivalOrder arrivals, long since) {
    long from = Math.max(ArrivalOrder.START, unreadUpTo - PAGE_EVENTS * USUAL_STEP);
    unreadUpTo = ArrivalOrder.START;
    for (Placed each : arrivals.placedAfter(from, 2 * PAGE_EVENTS)) {
      if (each.event().clock() >= since) unreadUpTo = from;
      if (each.kind() == Kind.MESSAGE) wrote(each.event());
    }
  }
}
