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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which badges are one person's, by their issuers' {@link Issuances word}. A person's badges form a
 * tree, since two desks that are cut off from each other can replace the same one.
 */
public final class Lineages {
  private final Map<UserId, Claims> byBadge = new LinkedHashMap<>();
  private final Map<UserId, Integer> ranks = new HashMap<>();
  private final Map<UserId, List<UserId>> replacements = new LinkedHashMap<>();

  /** Only the first word on a badge counts, and none that would close a circle. */
  public Lineages(List<Claims> oldestFirst) {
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
   * The one badge that its holder is to keep: the latest that works, or else the latest. No ban
   * from the venue is escaped by going back to an older one.
   */
  public UserId currentOf(UserId badge, History history) {
    List<UserId> badges = of(badge);
    UserId latest = badges.get(badges.size() - 1);
    List<UserId> working = workingOf(badge, history);
    return working.isEmpty() || history.isBanned(latest) ? latest : working.get(working.size() - 1);
  }

  /** Its holder's badges that are older than it, the latest first. */
  public List<UserId> before(UserId badge) {
    List<UserId> badges = of(badge);
    List<UserId> older = badges.subList(0, badges.indexOf(badge));
    Collections.reverse(older);
    return older;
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
