package harbor.cli.venue;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.print.BadgeSheet;
import harbor.matrix.view.Ids;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Which badge is whose. All keep the one that they have, unless it is revoked.
 *
 * @param fresh those that are not in the register yet
 * @param replacements of this run and of earlier ones, by the badge that is now held
 */
record Allotment(
    Map<Holder, Register.Entry> badges,
    List<Register.Entry> fresh,
    Map<UserId, Replacement> replacements) {
  private static final int NAMES_SHOWN = 5;

  static Allotment of(Plan plan, VenueFolder venue, Consumer<String> notes) throws IOException {
    List<Holder> holders = plan.holders();
    venue.rekey(new HolderIndex(venue.register(), holders).changedKeys());
    Register register = venue.register();
    Set<UserId> revoked = venue.revokedBadges();
    Set<Register.Entry> unclaimed = new LinkedHashSet<>();
    for (Register.Entry each : register.entries())
      if (!each.holder().isEmpty()) unclaimed.add(each);
    HolderIndex index = new HolderIndex(register, holders);
    Map<Holder, Register.Entry> holdings = new HashMap<>();
    List<Holder> toPrint = new ArrayList<>();
    for (Holder holder : holders) {
      Register.Entry held = index.heldBy(holder, revoked);
      if (held != null) holdings.put(holder, held);
      if (holder.isPerson() && (held == null || revoked.contains(held.user()))) toPrint.add(holder);
    }
    Map<Holder, Integer> sheets = BadgeSheet.batches(toPrint, register.sheets() + 1);

    Map<Holder, Register.Entry> badges = new LinkedHashMap<>();
    List<Register.Entry> fresh = new ArrayList<>();
    Map<UserId, Replacement> replacements = new LinkedHashMap<>();
    for (Holder holder : holders) {
      Register.Entry held = holdings.get(holder);
      Role role = held == null || plan.givesRoles() ? holder.role() : held.role();
      unclaimed.remove(held);
      Register.Entry entry;
      if (held != null && !revoked.contains(held.user())) {
        compare(holder, role, held, notes);
        entry = held;
      } else {
        UserId user = register.numberAfter(fresh.size());
        int sheet = sheets.getOrDefault(holder, 0);
        entry = new Register.Entry(user, role, holder.name(), holder.key(), sheet);
        if (held != null) {
          notes.accept(
              "%s gets %s, since %s is revoked.".formatted(holder.name(), user, held.user()));
        }
        fresh.add(entry);
      }
      badges.put(holder, entry);
      List<Register.Entry> earlier =
          index.badgesOf(
              holder, each -> revoked.contains(each) && each.compareTo(entry.user()) < 0);
      if (holder.isPerson() && !earlier.isEmpty())
        replacements.put(entry.user(), new Replacement(entry, earlier, !entry.equals(held)));
    }
    unclaimed.removeIf(each -> revoked.contains(each.user()));
    if (!unclaimed.isEmpty()) notes.accept(aboutTheUnlisted(List.copyOf(unclaimed)));
    return new Allotment(badges, fresh, replacements);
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

  private static String aboutTheUnlisted(List<Register.Entry> badges) {
    List<String> names =
        badges.stream().limit(NAMES_SHOWN).map(each -> each.user() + " " + each.name()).toList();
    String more =
        badges.size() > NAMES_SHOWN ? " and " + (badges.size() - NAMES_SHOWN) + " more" : "";
    return "No longer listed, but valid until revoked: " + String.join(", ", names) + more + ".";
  }
}
