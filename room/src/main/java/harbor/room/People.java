package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.SignOut;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Each user's name, badge and rooms. A host with a thousand guests asks for them a million times as
 * they arrive, and others can sign thousands of events about one user. So answers are kept, and
 * brought up to date without reading those events again.
 */
final class People {
  private static final String ERASED_NAME = "Erased person";
  private static final String BANNED_NAME = "Banned person";
  private static final int USERS_KEPT = 8_192;

  /** A server asks for the rooms of each of its readers, with every sync. */
  private static final int READERS_KEPT = 65_536;

  /** A user's last accepted profile, if there is one. */
  private record Latest(@Nullable Placed event) {
    Latest or(Placed other) {
      return event != null && event.key().compareTo(other.key()) > 0 ? this : new Latest(other);
    }
  }

  private final EventStore store;
  private final Keyring keyring;
  private final Rooms rooms;
  private final Map<UserId, Latest> profiles = new LinkedHashMap<>();
  private final Map<UserId, Badge> badges = new LinkedHashMap<>();
  private final Map<UserId, Set<EventId>> roomIds = new LinkedHashMap<>();

  People(EventStore store, Keyring keyring, Rooms rooms) {
    this.store = store;
    this.keyring = keyring;
    this.rooms = rooms;
  }

  void placed(Placed placed) {
    UserId user = placed.subject();
    if (user == null) return;
    if (placed.kind() == Kind.ENROLMENT) {
      badges.remove(user);
    } else if (isMembership(placed)) {
      Set<EventId> known = roomIds.get(user);
      if (known != null) known.add(placed.room());
    }
  }

  void changed(Change change) {
    Placed placed = change.placed();
    if (!isProfile(placed)) return;
    UserId user = placed.roomEvent().sender();
    if (change.withdraws()) profiles.remove(user);
    else if (change.shows()) profiles.computeIfPresent(user, (unused, known) -> known.or(placed));
  }

  @Nullable Placed profileOf(UserId user) {
    return requireNonNull(kept(profiles, USERS_KEPT, user, this::readProfile)).event();
  }

  void forget(UserId user) {
    badges.remove(user);
    profiles.remove(user);
  }

  @Nullable String nameOf(UserId user) {
    if (rooms.revocations().erases(user)) return ERASED_NAME;
    // The ban takes the chosen name, and the one on the badge may never have been shown.
    if (rooms.revocations().banned().contains(user) && badgeOf(user) != null) return BANNED_NAME;
    Placed profile = profileOf(user);
    if (profile != null) return ((Body.Profile) profile.roomEvent().body()).name();
    Badge badge = badgeOf(user);
    return badge != null && badge.hasName() ? badge.name() : null;
  }

  /** By the time in the order from which she bore each. */
  NavigableMap<Long, String> namesOf(UserId user) {
    NavigableMap<Long, String> names = new TreeMap<>();
    Badge badge = badgeOf(user);
    names.put(Long.MIN_VALUE, badge != null && badge.hasName() ? badge.name() : "");
    if (profileOf(user) == null) return names;
    for (Placed each : Pages.ofSender(store, EventId.VENUE, user))
      if (isProfile(each) && rooms.verdict(each).isAccepted())
        names.put(each.time(), ((Body.Profile) each.roomEvent().body()).name());
    return names;
  }

  @Nullable Badge badgeOf(UserId user) {
    return kept(badges, USERS_KEPT, user, keyring::badge);
  }

  List<EventId> roomsOf(UserId user) {
    return List.copyOf(requireNonNull(kept(roomIds, READERS_KEPT, user, this::readRooms)));
  }

  private Latest readProfile(UserId user) {
    Latest latest = new Latest(null);
    for (Placed each : Pages.ofSender(store, EventId.VENUE, user)) {
      if (isProfile(each) && rooms.verdict(each).isAccepted()) latest = latest.or(each);
    }
    return latest;
  }

  private Set<EventId> readRooms(UserId user) {
    Set<EventId> ids = new TreeSet<>();
    for (Placed each : store.about(user)) if (isMembership(each)) ids.add(each.room());
    return ids;
  }

  private static boolean isProfile(Placed placed) {
    return placed.kind() == Kind.PROFILE
        && placed.room().equals(EventId.VENUE)
        && !SignOut.is(placed.event());
  }

  private static boolean isMembership(Placed placed) {
    return placed.kind().isState() && !placed.room().equals(EventId.VENUE);
  }

  private static <T> @Nullable T kept(
      Map<UserId, T> answers, int max, UserId user, Function<UserId, @Nullable T> read) {
    T answer = answers.computeIfAbsent(user, read);
    if (answers.size() > max) answers.remove(answers.keySet().iterator().next());
    return answer;
  }
}
