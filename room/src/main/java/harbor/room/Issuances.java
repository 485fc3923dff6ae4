package harbor.room;

import harbor.room.Lineages.DesksWord;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.Disowning;
import harbor.room.identity.Issuance;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import harbor.room.wire.Malformed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads each {@link Issuance} from a history. It remembers whose signatures and roles it has
 * checked, so whoever reads often keeps one.
 *
 * <p>A replacement is announced in the venue's own room, which every node holds. A newcomer's badge
 * matters only to servers, so a desk announces it in a room that it has made for that.
 *
 * <p>A replacement is its predecessor's holder's until an organiser says that a desk was deceived:
 * by a {@link Disowning}, or by erasing it and sparing the holder. No other end of a badge says
 * whose it was, and the order of these events never matters.
 */
public final class Issuances {
  private final Venue venue;
  private final Map<UserId, Role> roles = new HashMap<>();
  private final Map<EventId, Optional<Issuance>> checked = new HashMap<>();

  public Issuances(Venue venue) {
    this.venue = venue;
  }

  public Lineages in(History history) {
    Lineages lineages = beforeErasuresIn(history);
    Predicate<UserId> isErased = history.erasures()::isErased;
    return lineages.without(
        badge -> isErased.test(badge) && !lineages.of(badge).stream().allMatch(isErased));
  }

  /** For an erasure that goes badge by badge, and may not have come to its end. */
  public Lineages beforeErasuresIn(History history) {
    List<Issuance.Claims> claims = new ArrayList<>();
    Map<UserId, DesksWord> words = new HashMap<>();
    Map<BadgeRange, DesksWord> byDesk = new HashMap<>();
    for (Placed event : opaqueEventsOfIssuers(history)) {
      Issuance issuance = checked.computeIfAbsent(event.id(), id -> genuineIn(event)).orElse(null);
      if (issuance == null || !counts(issuance, event, history)) continue;
      claims.add(issuance.claims());
      DeskCertificate desk = issuance.certificate();
      if (desk != null && issuance.claims().replaces() != null)
        words.put(
            issuance.claims().badge(),
            byDesk.computeIfAbsent(
                desk.range(),
                range -> isRecalled(desk, history) ? DesksWord.RECALLED : DesksWord.STANDS));
    }
    return new Lineages(claims, words).without(disownedIn(history)::contains);
  }

  /** Whether all the badges of this desk were revoked, since it was stolen. */
  public static boolean isRecalled(DeskCertificate desk, History history) {
    return desk.range().users().stream().allMatch(history::isBadgeRevoked);
  }

  /** A server's room for such events. Nobody is in it, so no phone fetches it. */
  public static @Nullable EventId ownRoomOf(UserId server, History history) {
    for (EventId id : history.roomsConcerning(server)) {
      Room room = id.author().equals(server) ? history.room(id) : null;
      if (room != null
          && room.joinRule() == JoinRule.INVITE
          && !room.isSealed()
          && room.membership(server) == Membership.LEFT) return id;
    }
    return null;
  }

  private Set<UserId> disownedIn(History history) {
    return history.users().stream()
        .filter(user -> roleOf(user, history) == Role.ORGANISER)
        .flatMap(user -> history.lastOfSender(EventId.VENUE, user, Integer.MAX_VALUE).stream())
        .filter(each -> isOpaque(each) && history.verdict(each) != Verdict.REVOKED)
        .map(each -> read(each, Disowning.OPAQUE_CODE, Disowning::decode))
        .filter(Optional::isPresent)
        .map(each -> each.get().badge())
        .filter(history::isBadgeRevoked)
        .collect(Collectors.toSet());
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
    events.removeIf(each -> !isOpaque(each));
    events.sort(Comparator.comparing(Placed::key));
    return events;
  }

  private static boolean isOpaque(Placed placed) {
    return placed.kind() == Kind.OPAQUE && !placed.event().isStub();
  }

  private Optional<Issuance> genuineIn(Placed opaque) {
    return read(opaque, Issuance.OPAQUE_CODE, Issuance::decode)
        .filter(each -> each.isGenuine(venue));
  }

  /** Empty unless the opaque event has this code, and is well formed. */
  public static <T> Optional<T> read(Placed opaque, int code, Function<byte[], T> decoder) {
    Body.Opaque body = (Body.Opaque) opaque.roomEvent().body();
    if (body.code() != code) return Optional.empty();
    ByteBuffer content = body.content().slice();
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    try {
      return Optional.of(decoder.apply(bytes));
    } catch (Malformed e) {
      return Optional.empty();
    }
  }

  /**
   * A desk speaks only for attendees, and once it is revoked, only for badges that still work. A
   * key for the poster, which every server has, speaks for nobody.
   */
  private boolean counts(Issuance issuance, Placed event, History history) {
    DeskCertificate certificate = issuance.certificate();
    if (certificate != null && certificate.isPosters()) return false;
    if (history.isBadgeRevoked(issuance.claims().badge())
        && history.verdict(event) == Verdict.REVOKED) return false;
    UserId replaces = issuance.claims().replaces();
    if (replaces == null || certificate == null) return true;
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
