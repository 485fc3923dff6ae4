package harbor.cli.venue;

import harbor.cli.venue.plan.Holder;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.Lineages;
import harbor.room.Thefts;
import harbor.room.identity.Badge;
import harbor.room.identity.Issuance.Claims;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The register, with what a node's history adds: the desks' badges, and what has been retired. */
final class KnownBadges {
  private final VenueFolder venue;
  private final Lineages lineages;
  private final Thefts thefts;
  private final Set<UserId> ended;
  private final Set<UserId> banned;
  private final SortedMap<UserId, String> fromDesks = new TreeMap<>();
  private final Map<Long, UserId> walkInsByTag = new HashMap<>();
  private final List<SigningKey> deskKeys;

  KnownBadges(VenueFolder venue, History history) {
    this.venue = venue;
    Issuances issuances = new Issuances(venue.venue());
    lineages = issuances.in(history).with(issuances.in(venue.history()).issued());
    thefts = Thefts.in(history);
    Set<UserId> users = new HashSet<>(history.users());
    for (Register.Entry each : venue.register().entries()) users.add(each.user());
    for (Claims each : lineages.issued()) {
      users.add(each.badge());
      if (each.replaces() == null) walkInsByTag.putIfAbsent(each.holderTag(), each.badge());
    }
    ended = venue.revokedBadges();
    banned = history.bannedUsers();
    for (UserId each : users) {
      if (history.isBadgeRevoked(each)) ended.add(each);
      if (!venue.desks().contain(each)) continue;
      Badge badge = history.badgeOf(each);
      fromDesks.put(each, badge == null || history.erasures().isErased(each) ? "" : badge.name());
    }
    deskKeys = venue.desks().desks().stream().map(desk -> DeskFile.keyOf(desk, venue)).toList();
  }

  /** By the named node, or else by one that the folder knows. */
  static KnownBadges read(
      Path folder, VenueFolder venue, @Nullable Path data, Consumer<String> notes)
      throws IOException {
    if (data != null) {
      try (NodeHistory node = new NodeHistory(data, venue.venue())) {
        return new KnownBadges(venue, node.history());
      }
    }
    try (LiveVenue live = LiveVenue.open(folder, venue, null, notes)) {
      return new KnownBadges(venue, live.history());
    }
  }

  Set<UserId> fromDesks() {
    return fromDesks.keySet();
  }

  boolean works(UserId badge) {
    return !ended.contains(badge);
  }

  boolean isBanned(UserId badge) {
    return banned.contains(badge);
  }

  /** A desk's badge shows its name only once it is used. */
  String nameOf(UserId badge) {
    return Stream.concat(Stream.of(badge), lineageOf(badge).stream())
        .map(each -> isRegistered(each) ? entryOf(each).name() : fromDesks.getOrDefault(each, ""))
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElse(isRegistered(badge) ? "a ticket with no name" : "a badge from a desk");
  }

  /** A desk's badge has no line in the register, and gets one that is on no sheet. */
  Register.Entry entryOf(UserId badge, Holder holder) {
    return isRegistered(badge)
        ? entryOf(badge)
        : new Register.Entry(badge, Role.ATTENDEE, holder.name(), holder.key(), 0);
  }

  /** The badge that a desk made for a newcomer of this name, who gave this email or none. */
  @Nullable UserId walkIn(String name, String email) {
    return deskKeys.stream()
        .flatMap(key -> Stream.ofNullable(walkInsByTag.get(DeskFile.tagOf(key, name, email))))
        .findFirst()
        .orElse(null);
  }

  /** What its issuers have tied to it, the oldest first. No desk replaces an organiser's badge. */
  List<UserId> lineageOf(UserId badge) {
    List<UserId> badges = new ArrayList<>();
    boolean followsStaff = false;
    for (UserId each : lineages.of(badge)) {
      if (isRegistered(each)) followsStaff = entryOf(each).role() != Role.ATTENDEE;
      if (isRegistered(each) || (venue.desks().contain(each) && !followsStaff)) badges.add(each);
    }
    return badges.contains(badge) ? badges : List.of(badge);
  }

  /** The first of its lineage that works, or else the last. No later one has inherited yet. */
  UserId inPlaceOf(UserId badge) {
    if (isRegistered(badge) && works(badge)) return badge;
    List<UserId> lineage = lineageOf(badge);
    return lineage.stream().filter(this::works).findFirst().orElse(lineage.get(lineage.size() - 1));
  }

  /** What the heir inherits from, in the lineages of these badges. Both have the latest first. */
  List<Register.Entry> endedBefore(UserId heir, List<Register.Entry> badges, Holder holder) {
    Set<UserId> earlier = new LinkedHashSet<>();
    for (Register.Entry badge : badges) {
      List<UserId> lineage = lineageOf(badge.user());
      if (lineage.contains(heir))
        lineages.inheritedBy(heir).stream().filter(lineage::contains).forEach(earlier::add);
      else for (int i = lineage.size() - 1; i >= 0; i--) earlier.add(lineage.get(i));
    }
    return earlier.stream().filter(ended::contains).map(each -> entryOf(each, holder)).toList();
  }

  /** Its lineage, with those that only the register ties to its holder. */
  List<UserId> allOfHolder(UserId badge) {
    List<UserId> lineage = thefts.erasedWith(badge, lineageOf(badge), this::works);
    List<Register.Entry> own =
        lineage.stream().filter(this::isRegistered).map(this::entryOf).toList();
    Stream<UserId> tied =
        venue.register().entries().stream()
            .filter(each -> own.stream().anyMatch(entry -> haveOneHolder(each, entry)))
            .flatMap(each -> lineageOf(each.user()).stream());
    return Stream.concat(tied, lineage.stream()).distinct().toList();
  }

  /** Two people can share an email and the letters of a name, but then the older badge works. */
  private boolean haveOneHolder(Register.Entry one, Register.Entry other) {
    return !one.holder().isEmpty()
        && !works(Collections.min(List.of(one.user(), other.user())))
        && one.holder().equals(other.holder())
        && Spelling.mayCorrect(one.name(), other.name());
  }

  private boolean isRegistered(UserId badge) {
    return badge.number() < venue.register().entries().size();
  }

  private Register.Entry entryOf(UserId registered) {
    return venue.register().entries().get(registered.number());
  }
}
