package harbor.room;

import harbor.room.identity.Issuance.Claims;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which badges are one person's, by their issuers' {@link Issuances word}. A person's badges form a
 * tree, since two desks that are cut off from each other can replace the same one.
 */
public final class Lineages {
  public static final Lineages NONE = new Lineages(List.of(), Map.of());

  /** What has become of a desk's word that a badge replaces another. */
  enum DesksWord {
    STANDS,
    /** The desk was stolen, so this may be its thief's. */
    RECALLED,
    /** An organiser says that the wrong person got the badge. */
    OVERRULED
  }

  private final Map<UserId, DesksWord> words;
  private final Map<UserId, Claims> byBadge = new LinkedHashMap<>();
  private final Map<UserId, Integer> ranks = new HashMap<>();
  private final Map<UserId, List<UserId>> replacements = new LinkedHashMap<>();

  /** Only the first word on a badge counts, and none that would close a circle. */
  Lineages(List<Claims> oldestFirst, Map<UserId, DesksWord> words) {
    this.words = words;
    for (Claims each : oldestFirst) {
      UserId earlier = each.replaces();
      if (includes(each.badge()) || (earlier != null && firstOf(earlier).equals(each.badge())))
        continue;
      ranks.put(each.badge(), ranks.size());
      byBadge.put(each.badge(), each);
      if (earlier != null)
        replacements.computeIfAbsent(earlier, none -> new ArrayList<>()).add(each.badge());
    }
  }

  /** With what has been issued, but may not be in the history yet. */
  public Lineages with(Collection<Claims> later) {
    List<Claims> claims = new ArrayList<>(issued());
    claims.addAll(later);
    return new Lineages(claims, words);
  }

  /** Unties these of the desks' replacements. Whatever replaced one stays its victim's. */
  Lineages without(Predicate<UserId> isImpostors) {
    Map<UserId, DesksWord> next = new HashMap<>(words);
    next.replaceAll((badge, word) -> isImpostors.test(badge) ? DesksWord.OVERRULED : word);
    List<Claims> claims = new ArrayList<>();
    for (Claims each : issued()) {
      UserId earlier = next.get(each.badge()) == DesksWord.OVERRULED ? null : each.replaces();
      while (earlier != null && next.get(earlier) == DesksWord.OVERRULED)
        earlier = predecessorOf(earlier);
      claims.add(new Claims(each.badge(), earlier, each.holderTag()));
    }
    return new Lineages(claims, next);
  }

  /** Whether only a desk's word ties this replacement to its holder. */
  public boolean canBeDisowned(UserId badge) {
    return words.containsKey(badge) && !isImpostors(badge);
  }

  public boolean isImpostors(UserId badge) {
    return words.get(badge) == DesksWord.OVERRULED;
  }

  /** The oldest first. */
  public Collection<Claims> issued() {
    return byBadge.values();
  }

  public boolean includes(UserId issued) {
    return byBadge.containsKey(issued);
  }

  /** The badges of each person who has had several. */
  public List<List<UserId>> all() {
    return replacements.keySet().stream()
        .filter(each -> predecessorOf(each) == null)
        .map(this::of)
        .collect(Collectors.toList());
  }

  /** All of its holder's badges, the oldest first. Each comes after the one that it replaces. */
  public List<UserId> of(UserId badge) {
    List<UserId> badges = new ArrayList<>();
    Queue<UserId> next =
        new PriorityQueue<>(Comparator.comparing(each -> ranks.getOrDefault(each, 0)));
    for (next.add(firstOf(badge)); !next.isEmpty(); ) {
      UserId oldest = next.remove();
      badges.add(oldest);
      next.addAll(replacements.getOrDefault(oldest, List.of()));
    }
    return badges;
  }

  /** Those of them that work. The first inherits from those before it. */
  public List<UserId> workingOf(UserId badge, History history) {
    return of(badge).stream()
        .filter(each -> !history.isBadgeRevoked(each))
        .collect(Collectors.toList());
  }

  /**
   * The one badge that its holder is to keep, or to have replaced if it has ended. That is never
   * one which she has reported lost. Of several that were made apart, it is one that is banned from
   * the venue, so that no such ban is escaped; or else the latest that works; or else the latest.
   */
  public UserId currentOf(UserId badge, History history) {
    List<UserId> badges = of(badge);
    return Collections.max(
        badges,
        Comparator.comparing((UserId each) -> !wasReportedLost(each))
            .thenComparing(history::isBanned)
            .thenComparing(each -> !history.isBadgeRevoked(each))
            .thenComparing(badges::indexOf));
  }

  private boolean wasReportedLost(UserId badge) {
    return replacements.getOrDefault(badge, List.of()).stream()
        .anyMatch(each -> words.get(each) != DesksWord.RECALLED || wasReportedLost(each));
  }

  /**
   * The badges whose bans and levels it inherits once they have ended, the latest first. Those are
   * the older ones, and unless it was reported lost, also those that were made beside it.
   */
  public List<UserId> inheritedBy(UserId heir) {
    List<UserId> badges = of(heir);
    List<UserId> earlier =
        replacements.containsKey(heir) ? badges.subList(0, badges.indexOf(heir)) : badges;
    earlier.remove(heir);
    Collections.reverse(earlier);
    return earlier;
  }

  /** Those of them that have ended. */
  public List<UserId> inheritedBy(UserId heir, History history) {
    return inheritedBy(heir).stream().filter(history::isBadgeRevoked).collect(Collectors.toList());
  }

  /** The badge in whose place this one was issued, if any. */
  public @Nullable UserId predecessorOf(UserId replacement) {
    Claims claims = byBadge.get(replacement);
    return claims == null ? null : claims.replaces();
  }

  private UserId firstOf(UserId badge) {
    UserId first = badge;
    for (UserId each = predecessorOf(badge); each != null; each = predecessorOf(each)) first = each;
    return first;
  }
}
