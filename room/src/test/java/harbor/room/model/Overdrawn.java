package harbor.room.model;

import harbor.room.event.Body;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Section 3.1 of the protocol, from scratch: which badges are overdrawn, and so what is void. */
final class Overdrawn {
  final Set<UserId> badges = new HashSet<>();
  private final List<Event> held;

  Overdrawn(List<Event> events, int allowance) {
    held = events.stream().distinct().toList();
    for (UserId user : Cast.USERS) {
      if (weightOf(user, held) > (isStaff(user) ? 8L : 1L) * allowance) badges.add(user);
    }
  }

  static int weightOf(UserId user, List<Event> events) {
    int weight = 0;
    for (Event event : events) {
      if (!user.equals(event.author())) continue;
      weight += event.bytes().length + 300 + 80 * event.namedNeeds().size();
      if (event.kind().isState() || event.kind() == Kind.PROFILE)
        weight += 64 * event.bytes().length;
      if (Set.of(Kind.EDIT, Kind.REDACTION, Kind.REACTION).contains(event.kind())) weight += 2_048;
      if (event instanceof RoomEvent signed
          && signed.body() instanceof Body.Message message
          && message.options().thread() != null) weight += 2_048;
      if (Terms.POWER_KINDS.contains(event.kind())) weight += 16_384;
      if (event.kind() == Kind.ENROLMENT) weight += 32_768;
    }
    return weight;
  }

  boolean isVoid(@Nullable EventId id) {
    return id != null && !id.equals(EventId.VENUE) && badges.contains(id.author());
  }

  private boolean isStaff(UserId user) {
    return Placement.only(Enrolment.class, held).stream()
        .filter(enrolment -> enrolment.badge().user().equals(user))
        .allMatch(each -> Set.of(Role.ORGANISER, Role.HOME).contains(each.badge().role()));
  }
}
