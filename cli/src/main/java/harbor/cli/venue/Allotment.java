package harbor.cli.venue;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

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
import org.jspecify.annotations.Nullable;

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
    Register register = venue.register();
    Set<UserId> revoked = venue.revokedBadges();
    Set<Register.Entry> unclaimed = new LinkedHashSet<>();
    Map<String, List<Register.Entry>> latestFirst = new HashMap<>();
    for (Register.Entry each : register.entries()) {
      if (each.holder().isEmpty()) continue;
      unclaimed.add(each);
      latestFirst.computeIfAbsent(each.holder(), key -> new ArrayList<>()).add(0, each);
    }
    Map<String, Long> sharers = holders.stream().collect(groupingBy(Holder::key, counting()));
    Map<Holder, Register.Entry> holdings = new HashMap<>();
    List<Holder> toPrint = new ArrayList<>();
    for (Holder holder : holders) {
      List<Register.Entry> issued = latestFirst.getOrDefault(holder.key(), List.of());
      Register.Entry held =
          heldBy(holder, issued, sharers.getOrDefault(holder.key(), 0L) > 1, revoked);
      if (held != null) holdings.put(holder, held);
      if (holder.isPerson() && (held == null || revoked.contains(held.user()))) toPrint.add(holder);
    }
    Map<Holder, Integer> sheets = BadgeSheet.batches(toPrint, register.sheets() + 1);

    Map<Holder, Register.Entry> badges = new LinkedHashMap<>();
    List<Register.Entry> fresh = new ArrayList<>();
    Map<UserId, Replacement> replacements = new LinkedHashMap<>();
    for (Holder holder : holders) {
      List<Register.Entry> issued = latestFirst.getOrDefault(holder.key(), List.of());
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
      List<Register.Entry> earlier = revokedBefore(entry, issued, revoked);
      if (holder.isPerson() && !earlier.isEmpty())
        replacements.put(entry.user(), new Replacement(entry, earlier, !entry.equals(held)));
    }
    unclaimed.removeIf(each -> revoked.contains(each.user()));
    if (!unclaimed.isEmpty()) notes.accept(aboutTheUnlisted(List.copyOf(unclaimed)));
    return new Allotment(badges, fresh, replacements);
  }

  /** The same person's, of those that were issued under one key. */
  private static List<Register.Entry> revokedBefore(
      Register.Entry badge, List<Register.Entry> issued, Set<UserId> revoked) {
    return issued.stream()
        .filter(each -> revoked.contains(each.user()) && each.user().compareTo(badge.user()) < 0)
        .filter(
            each ->
                each.name().equalsIgnoreCase(badge.name())
                    || Spelling.mayCorrect(each.name(), badge.name()))
        .toList();
  }

  /**
   * Of the badges issued under the holder's key, the latest first, the one with the holder's name.
   * Someone who has an email to themselves also keeps their badge when their name is corrected. If
   * the email has had other names, or the new one is unlike the old, it is someone else's.
   */
  private static Register.@Nullable Entry heldBy(
      Holder holder, List<Register.Entry> issued, boolean isShared, Set<UserId> revoked) {
    for (Register.Entry each : issued) {
      if (each.name().equalsIgnoreCase(holder.name()) && !revoked.contains(each.user()))
        return each;
    }
    for (Register.Entry each : issued) {
      if (each.name().equalsIgnoreCase(holder.name())) return each;
    }
    if (isShared || issued.isEmpty()) return null;
    Register.Entry latest = issued.get(0);
    boolean hadOneName =
        issued.stream().allMatch(each -> each.name().equalsIgnoreCase(latest.name()));
    return hadOneName && Spelling.mayCorrect(latest.name(), holder.name()) ? latest : null;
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
