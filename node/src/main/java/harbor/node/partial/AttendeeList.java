package harbor.node.partial;

import harbor.room.History;
import harbor.room.TextFolding;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The names on the badges, by which a server finds people who have not signed in yet. It is no part
 * of the history, so no phone pays for it and no erasure has to reach it there.
 */
public final class AttendeeList {
  public static final AttendeeList EMPTY = new AttendeeList(List.of());

  private static final Pattern LINE = Pattern.compile("u([0-9]{1,5}) (.+)", Pattern.DOTALL);

  public record Listed(UserId user, String name, String folded) {}

  /** By name. */
  private final List<Listed> people;

  private AttendeeList(List<Listed> people) {
    this.people = people;
  }

  /** A line for each, such as {@code u17 Ana Silva}. */
  public static String textOf(Map<UserId, String> names) {
    return names.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(each -> each.getKey() + " " + each.getValue().replaceAll("[\r\n]", " ") + "\n")
        .collect(Collectors.joining());
  }

  /**
   * @throws IllegalArgumentException with the number of a line that is not as {@link #textOf} has
   *     it
   */
  public static AttendeeList parse(List<String> lines) {
    List<Listed> people = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).isEmpty()) continue;
      Matcher parts = LINE.matcher(lines.get(index));
      if (!parts.matches())
        throw new IllegalArgumentException("line " + (index + 1) + " is not like: u17 Ana Silva");
      UserId user = new UserId(Integer.parseInt(parts.group(1)));
      people.add(new Listed(user, parts.group(2), TextFolding.plain(parts.group(2))));
    }
    people.sort(Comparator.comparing(Listed::folded).thenComparing(Listed::user));
    return new AttendeeList(people);
  }

  /**
   * Those whose name has each word of the term, and whose badge is unused and valid. Whoever has
   * signed in is found only by the name that she has chosen.
   */
  public List<Listed> findAwaited(String term, int limit, History history) {
    List<String> words = TextFolding.words(term);
    if (words.isEmpty()) return List.of();
    return people.stream()
        .filter(each -> words.stream().allMatch(each.folded()::contains))
        .filter(each -> history.badgeOf(each.user()) == null)
        .filter(each -> !history.isBadgeRevoked(each.user()))
        .limit(limit)
        .collect(Collectors.toList());
  }
}
