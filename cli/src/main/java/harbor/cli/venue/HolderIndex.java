package harbor.cli.venue;

import static java.util.stream.Collectors.groupingBy;

import harbor.cli.venue.plan.Holder;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds those who are listed in the register. In doubt, a badge is somebody else's. */
final class HolderIndex {
  private final Map<String, List<Register.Entry>> latestFirst = new HashMap<>();
  private final Map<String, List<Holder>> listed;
  private final Map<String, String> changedKeys = new HashMap<>();

  HolderIndex(Register register, List<Holder> holders) {
    listed = holders.stream().collect(groupingBy(Holder::key));
    for (Register.Entry each : register.entries())
      latestFirst.computeIfAbsent(each.holder(), key -> new ArrayList<>()).add(0, each);
    followChangedKeys(holders);
  }

  /** Whoever was known by name alone has another key once that is corrected, or an email added. */
  private void followChangedKeys(List<Holder> holders) {
    Map<String, List<List<Register.Entry>>> unlisted =
        latestFirst.values().stream()
            .filter(issued -> isUnlistedName(issued.get(0)))
            .collect(groupingBy(issued -> Spelling.lettersOf(issued.get(0).name())));
    if (unlisted.isEmpty()) return;
    holders.stream()
        .filter(each -> each.isPerson() && issuedTo(each).isEmpty())
        .collect(groupingBy(each -> Spelling.lettersOf(each.name())))
        .forEach(
            (letters, unknown) -> {
              List<List<Register.Entry>> alike = unlisted.getOrDefault(letters, List.of());
              if (!letters.isEmpty() && unknown.size() == 1 && alike.size() == 1) {
                latestFirst.put(unknown.get(0).key(), alike.get(0));
                changedKeys.put(alike.get(0).get(0).holder(), unknown.get(0).key());
              }
            });
  }

  /** The register must learn these, or a later namesake would be taken for the holder. */
  Map<String, String> changedKeys() {
    return changedKeys;
  }

  private boolean isUnlistedName(Register.Entry badge) {
    return !listed.containsKey(badge.holder())
        && badge.holder().equals(Holder.keyOfPerson(badge.name()));
  }

  /** Those that were issued under the holder's key, to anyone who shares it, the latest first. */
  private List<Register.Entry> issuedTo(Holder holder) {
    return latestFirst.getOrDefault(holder.key(), List.of());
  }

  /** The holder's valid badge, or else the latest that is revoked. */
  Register.@Nullable Entry heldBy(Holder holder, Set<UserId> revoked) {
    List<Register.Entry> own =
        issuedTo(holder).stream().filter(each -> bearsNameOf(holder, each)).toList();
    if (own.stream().allMatch(each -> revoked.contains(each.user())))
      own = badgesOf(holder, any -> true);
    return own.stream()
        .filter(each -> !revoked.contains(each.user()))
        .findFirst()
        .orElse(own.isEmpty() ? null : own.get(0));
  }

  /**
   * Under the holder's name, or one that has since been corrected to it. A badge with no name is
   * hers only if she has no other: one that she once replaced is tied to its heir in the history.
   * The latest is first.
   */
  List<Register.Entry> badgesOf(Holder holder, Predicate<UserId> among) {
    List<Holder> sharers = listed.getOrDefault(holder.key(), List.of());
    List<Register.Entry> own =
        issuedTo(holder).stream()
            .filter(
                badge ->
                    bearsNameOf(holder, badge)
                        || (mayBeOf(holder, badge)
                            && sharers.stream().filter(each -> mayBeOf(each, badge)).count() == 1))
            .toList();
    boolean hasNamed = own.stream().anyMatch(badge -> !badge.name().isEmpty());
    return own.stream()
        .filter(badge -> among.test(badge.user()) && !(hasNamed && badge.name().isEmpty()))
        .toList();
  }

  private static boolean bearsNameOf(Holder holder, Register.Entry badge) {
    return badge.name().equalsIgnoreCase(holder.name());
  }

  /**
   * A register has only the surname if the column of first names was not recognised then, and no
   * name if the ticket had none.
   */
  private static boolean mayBeOf(Holder holder, Register.Entry badge) {
    return badge.name().isEmpty()
        || Spelling.mayCorrect(badge.name(), holder.name())
        || badge.name().equalsIgnoreCase(holder.surname());
  }
}
