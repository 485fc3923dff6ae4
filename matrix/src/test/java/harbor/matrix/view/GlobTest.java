package harbor.matrix.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class GlobTest {
  @Test
  void agreesWithRegularExpressions() {
    Random random = new Random(1);
    String boundary = "(?:^|$|(?<!\\w)|(?!\\w))";
    for (int i = 0; i < 20_000; i++) {
      String pattern = draw("ab *?", 1 + random.nextInt(5), random);
      String text = draw("ab *", random.nextInt(8), random);
      String regex = pattern.replace("?", ".").replace("*", ".*");
      Glob glob = new Glob(pattern);

      assertThat(glob.matches(text)).as("%s on %s", pattern, text).isEqualTo(text.matches(regex));
      assertThat(glob.matchesWordsIn(text))
          .as("%s in %s", pattern, text)
          .isEqualTo(Pattern.compile(boundary + regex + boundary).matcher(text).find());
    }
  }

  private static String draw(String letters, int length, Random random) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < length; i++) text.append(letters.charAt(random.nextInt(letters.length())));
    return text.toString();
  }
}
