package harbor.matrix.account;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MentionsTest {
  private static final List<String> NAMES =
      List.of(
          "Ana", "Ana Lima", "林小雨", "Niamh O'Dea", "Zoë", "민수", "(a+)+[", "Sam (u7)", "Sam (u8)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          @ana, @Anabel, x@Ana                         | Ana
          @Ana Lima your turn                          | Ana Lima
          @Ana Limassol is nice                        | Ana
          请问＠林小雨你在哪里、@Anaさん                  | Ana,林小雨
          @Niamh O’Dea @Zoe\u0308                      | Niamh O'Dea,Zoë
          @민수님                                       | 민수
          @Sam (u8)                                    | Sam (u8)
          @Sam                                         | Sam (u7),Sam (u8)
          @u0:harbor                                   | Ana
          `@Ana` https://a.test/@Ana ana@Ana.test @민숙 | ""
          """)
  void findsNamesHoweverAScriptAndAKeyboardWriteThem(String text, String names) {
    assertThat(String.join(",", named(text))).isEqualTo(names);
  }

  @Test
  void findsAnyNamesAmongAnyWordsAndNoOthers() {
    Random random = new Random(1);
    List<String> between = List.of(" ", ", and ", "，请问", "\n", " x@Ana.test ", "! ");
    for (int i = 0; i < 500; i++) {
      Set<String> meant = new HashSet<>();
      StringBuilder text = new StringBuilder();
      for (int left = random.nextInt(5); left >= 0; left--) {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        meant.add(name);
        text.append('@').append(name).append(between.get(random.nextInt(between.size())));
      }
      assertThat(named(text.toString())).as("%s", text).hasSameElementsAs(meant);
    }
  }

  private static List<String> named(String text) {
    List<String> named = new ArrayList<>();
    for (String name : NAMES) {
      List<String> others = NAMES.stream().filter(each -> !each.equals(name)).toList();
      if (Mentions.areInText(text, new UserId(NAMES.indexOf(name)), name, () -> others))
        named.add(name);
    }
    return named;
  }
}
