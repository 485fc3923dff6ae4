package harbor.matrix.feed;

import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The arrival numbers at which a stock client's unfinished gaps began, carried in its token. What
 * was rejected at one of them, and is accepted now, is owed to the client.
 */
final class GapStarts {
  /** With so many, some may have been left out. */
  static final int COUNT_MAX = 4;

  private static final Pattern NUMBER = Pattern.compile("\\.g([0-9]{1,18})");

  private GapStarts() {}

  static SortedSet<Long> in(@Nullable String token) {
    SortedSet<Long> numbers = new TreeSet<>();
    Matcher number = NUMBER.matcher(token == null ? "" : token);
    while (numbers.size() < COUNT_MAX && number.find()) numbers.add(Long.valueOf(number.group(1)));
    return numbers;
  }

  static String onto(String token, SortedSet<Long> numbers) {
    StringBuilder text = new StringBuilder(token);
    numbers.stream().limit(COUNT_MAX).forEach(number -> text.append(".g").append(number));
    return text.toString();
  }
}
