package harbor.cli.venue;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.print.BadgeSheet;
import harbor.matrix.view.Ids;
import harbor.room.History;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which badge is whose. All keep the one that they have, from here or from a desk, unless it is
 * revoked here.
 *
 * @param fresh those that are not in the register yet
 * @param replacements of this run and of earlier ones, by the badge that is now held
 * @param withoutCode those that a desk has issued or retired
 */
record Allotment(
    Map<Holder, Register.Entry> badges,
    List<Register.Entry> fresh,
    Map<UserId, Replacement> replacements,
    Set<UserId> withoutCode) {
  private static final int NAMES_SHOWN = 5;

  static Allotment of(Plan plan, VenueFolder venue, History history, Consumer<String> notes)
      throws IOException {
    List<Holder> holders = plan.holders();
    venue.rekey(new HolderIndex(venue.register(), holders).changedKeys());
    Register register = venue.register();
    KnownBadges known = new KnownBadges(venue, history);
    Set<UserId> everRevoked = venue.revokedBadges();
    Set<UserId> revoked = new HashSet<>(everRevoked);
    // A new badge would publish the name again, and tie it to what was erased.
    revoked.removeIf(venue.history().erasures()::isErased);
    Set<UserId> unclaimed = new LinkedHashSet<>();
    for (Register.Entry each : register.entries())
      if (!each.holder().isEmpty()) unclaimed.add(known.inPlaceOf(each.user()));
    unclaimed.removeIf(each -> !known.works(each));
    HolderIndex index = new HolderIndex(register, holders);
    Map<Holder, Register.Entry> holdings = new HashMap<>();
    List<Holder> toPrint = new ArrayList<>();
    Set<UserId> walkIns = new HashSet<>();
    for (Holder holder : holders) {
      Register.Entry registered = index.heldBy(holder, everRevoked);
      UserId first =
          registered != null
              ? registered.user()
              : holder.email().isEmpty() ? null : known.walkIn(holder.name(), holder.email());
      UserId held =
          first == null || (registered == null && !walkIns.add(first))
              ? null
              : known.inPlaceOf(first);
      if (held != null) holdings.put(holder, known.entryOf(held, holder));
      if (holder.isPerson() && (held == null || revoked.contains(held))) toPrint.add(holder);
    }
    Map<Holder, Integer> sheets = BadgeSheet.batches(toPrint, register.sheets() + 1);

    Allotment all =
        new Allotment(
            new LinkedHashMap<>(), new ArrayList<>(), new LinkedHashMap<>(), new HashSet<>());
    for (Holder holder : holders) {
      Register.Entry held = holdings.get(holder);
      Role role = held == null || plan.givesRoles() ? holder.role() : held.role();
      if (held != null) unclaimed.remove(held.user());
      Register.Entry entry;
      if (held != null && !revoked.contains(held.user())) {
        compare(holder, role, held, notes);
        entry = held;
        if (history.erasures().isErased(held.user())) all.noteErased(holder, held, notes);
        else all.noteWhatDesksDid(held, known, notes);
      } else {
        UserId user = register.numberAfter(all.fresh.size());
        int sheet = sheets.getOrDefault(holder, 0);
        entry = new Register.Entry(user, role, holder.name(), holder.key(), sheet);
        noteFresh(entry, held, known, notes);
        all.fresh.add(entry);
      }
      all.badges.put(holder, entry);
      if (held == null || !holder.isPerson()) continue;
      List<Register.Entry> own = new ArrayList<>(List.of(held));
      own.addAll(index.badgesOf(holder, each -> each.compareTo(entry.user()) < 0));
      List<Register.Entry> earlier = known.endedBefore(entry.user(), own, holder);
      if (!earlier.isEmpty())
        all.replacements.put(entry.user(), new Replacement(entry, earlier, !entry.equals(held)));
    }
    if (!unclaimed.isEmpty()) notes.accept(aboutTheUnlisted(unclaimed, known));
    return all;
  }

  private static void noteFresh(
      Register.Entry fresh,
      Register.@Nullable Entry revoked,
      KnownBadges known,
      Consumer<String> notes) {
    String fact = fresh.name() + " gets " + fresh.user();
    UserId namesake = known.walkIn(fresh.name(), "");
    if (revoked != null) notes.accept(fact + ", since " + revoked.user() + " is revoked.");
    else if (namesake != null)
      notes.accept(
          "%s. Someone of that name, who gave no email, has %s from a desk. If that is one person, revoke one of the two."
              .formatted(fact, known.inPlaceOf(namesake)));
  }

  private void noteErased(Holder holder, Register.Entry held, Consumer<String> notes) {
    withoutCode.add(held.user());
    notes.accept(
        "%s: %s is erased, so this row gets no badge. Take it out, or use 'venue badge' for someone who is to come back."
            .formatted(holder.place(), held.user()));
  }

  private void noteWhatDesksDid(Register.Entry held, KnownBadges known, Consumer<String> notes) {
    UserId user = held.user();
    if (!known.works(user) && !known.isBanned(user)) {
      withoutCode.add(user);
      notes.accept(
          "%s has no badge that works, since an organiser has ended %s. For a new one, use a desk, or revoke %2$s here too."
              .formatted(held.name(), user));
    } else if (known.fromDesks().contains(user)) {
      withoutCode.add(user);
      notes.accept(
          "%s has %s from a desk, so no code is printed here.".formatted(held.name(), user));
    }
    for (UserId each : known.lineageOf(user)) {
      if (!each.equals(user) && known.works(each))
        notes.accept(
            "%s also has %s, which gets the bans and levels of %s once that is retired at a desk."
                .formatted(held.name(), each, user));
    }
  }

  UserId userOf(Holder holder) {
    return Objects.requireNonNull(badges.get(holder)).user();
  }

  private static void compare(Holder holder, Role role, Register.Entry held, Consumer<String> notes)
      throws IOException {
    if (held.role() != role) {
      String complaint =
          "%s has the %s's badge %s: give them that role in the files, or revoke it to issue one with another";
      throw holder
          .place()
          .mistake(complaint.formatted(holder.name(), Ids.word(held.role()), held.user()));
    }
    if (!held.name().equals(holder.name())) {
      String note =
          "%s: badge %s still says '%s', since it may be printed. Revoke it for a new one.";
      notes.accept(note.formatted(holder.place(), held.user(), held.name()));
    }
  }

  private static String aboutTheUnlisted(Set<UserId> badges, KnownBadges known) {
    List<String> names =
        badges.stream().limit(NAMES_SHOWN).map(each -> each + " " + known.nameOf(each)).toList();
    String more =
        badges.size() > NAMES_SHOWN ? " and " + (badges.size() - NAMES_SHOWN) + " more" : "";
    return "No longer listed, but valid until revoked: " + String.join(", ", names) + more + ".";
  }
}
