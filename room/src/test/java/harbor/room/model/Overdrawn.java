package harbor.room.model;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Section 3.1 of the protocol, from scratch: which badges are overdrawn, and what still counts. */
final class Overdrawn {
  final Set<UserId> badges = new HashSet<>();
  final Set<Event> counting = new HashSet<>();
  private final List<Event> held;

  Overdrawn(List<Event> events, int allowance) {
    held = events.stream().distinct().toList();
    for (UserId user : Cast.USERS) {
      if (weightOf(user, held) > (isStaff(user) ? 8L : 1L) * allowance) badges.add(user);
    }
    for (Event event : held) if (!badges.contains(event.author())) count(event);
  }

  static int weightOf(UserId user, List<Event> events) {
    int weight = 0;
    for (Event event : events) {
      if (!user.equals(event.author())) continue;
      weight += event.bytes().length + 300 + 80 * event.namedNeeds().size();
      if (Terms.POWER_KINDS.contains(event.kind())) weight += 16_384;
      if (event.kind() == Kind.ENROLMENT) weight += 32_768;
    }
    return weight;
  }

  boolean withdraws(Event event) {
    return badges.contains(event.author()) && !(event.kind().isState() && counting.contains(event));
  }

  private boolean isStaff(UserId user) {
    return Placement.only(Enrolment.class, held).stream()
        .filter(enrolment -> enrolment.badge().user().equals(user))
        .allMatch(each -> Set.of(Role.ORGANISER, Role.HOME).contains(each.badge().role()));
  }

  private void count(Event event) {
    if (!counting.add(event) || badges.isEmpty()) return;
    List<@Nullable EventId> needs = new ArrayList<>(event.namedNeeds());
    if (event instanceof RoomEvent signed) {
      needs.add(signed.room());
      needs.add(signed.previous());
      needs.add(signed.target());
    }
    for (Event each : held) if (needs.contains(each.id())) count(each);
  }
}
