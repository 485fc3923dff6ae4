package harbor.room;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.Issuance;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Verdict;
import harbor.room.wire.Malformed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads each {@link Issuance} from a history. It remembers whose signatures and roles it has
 * checked, so whoever reads often keeps one.
 *
 * <p>A replacement is announced in the venue's own room, which every node holds. A newcomer's badge
 * matters only to servers, so a desk announces it in a room that it has made for that.
 */
public final class Issuances {
  private final Venue venue;
  private final Map<UserId, Role> roles = new HashMap<>();
  private final Map<EventId, Optional<Issuance>> checked = new HashMap<>();

  public Issuances(Venue venue) {
    this.venue = venue;
  }

  public Lineages in(History history) {
    List<Issuance.Claims> claims = new ArrayList<>();
    for (Placed event : opaqueEventsOfIssuers(history)) {
      checked
          .computeIfAbsent(event.id(), id -> genuineIn((Body.Opaque) event.roomEvent().body()))
          .filter(issuance -> counts(issuance, event, history))
          .ifPresent(issuance -> claims.add(issuance.claims()));
    }
    if (!claims.isEmpty()) cutOffTakenBack(claims, history);
    return new Lineages(claims);
  }

  /**
   * To retire a replacement while the older badge still works is an organiser's word that the wrong
   * person got it. It then counts as a newcomer's.
   */
  private static void cutOffTakenBack(List<Issuance.Claims> claims, History history) {
    Map<UserId, Long> retiredAt = new HashMap<>();
    Map<UserId, Long> endedAt = new HashMap<>();
    for (Placed each : history.venueSanctions()) {
      long at = Math.max(each.time(), each.event().clock());
      if (each.event() instanceof Revocation revocation) {
        if (revocation.device() == null)
          revocation.users().forEach(user -> endedAt.merge(user, at, Math::min));
      } else if (history.verdict(each).isAccepted()) {
        endedAt.merge(each.subject(), at, Math::min);
        if (each.roomEvent().body() instanceof Body.Retire retire
            && retire.why() != Revocation.Reason.ERASED)
          retiredAt.merge(each.subject(), at, Math::min);
      }
    }
    claims.replaceAll(
        each ->
            retiredAt.getOrDefault(each.badge(), Long.MAX_VALUE)
                    < endedAt.getOrDefault(each.replaces(), Long.MAX_VALUE)
                ? new Issuance.Claims(each.badge(), null, each.holderTag())
                : each);
  }

  private List<Placed> opaqueEventsOfIssuers(History history) {
    List<Placed> events = new ArrayList<>();
    for (UserId user : history.users()) {
      if (!user.isVenue() && roleOf(user, history) != Role.GATEWAY) continue;
      List<EventId> rooms = new ArrayList<>(List.of(EventId.VENUE));
      if (!user.isVenue())
        history.roomsConcerning(user).stream()
            .filter(room -> room.author().equals(user))
            .forEach(rooms::add);
      for (EventId room : rooms) events.addAll(history.lastOfSender(room, user, Integer.MAX_VALUE));
    }
    events.removeIf(each -> each.kind() != Kind.OPAQUE || each.event().isStub());
    events.sort(Comparator.comparing(Placed::key));
    return events;
  }

  private Optional<Issuance> genuineIn(Body.Opaque body) {
    if (body.code() != Issuance.OPAQUE_CODE) return Optional.empty();
    ByteBuffer content = body.content().slice();
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    try {
      return Optional.of(Issuance.decode(bytes)).filter(each -> each.isGenuine(venue));
    } catch (Malformed e) {
      return Optional.empty();
    }
  }

  /** A desk speaks only for attendees, and once it is revoked, only for badges that still work. */
  private boolean counts(Issuance issuance, Placed event, History history) {
    if (history.isBadgeRevoked(issuance.claims().badge())
        && history.verdict(event) == Verdict.REVOKED) return false;
    UserId replaces = issuance.claims().replaces();
    if (replaces == null || !issuance.isByDesk()) return true;
    Role role = roleOf(replaces, history);
    return !replaces.isVenue() && (role == null || role == Role.ATTENDEE);
  }

  private @Nullable Role roleOf(UserId user, History history) {
    if (!roles.containsKey(user)) {
      Badge badge = history.badgeOf(user);
      if (badge != null) roles.put(user, badge.role());
    }
    return roles.get(user);
  }
}
