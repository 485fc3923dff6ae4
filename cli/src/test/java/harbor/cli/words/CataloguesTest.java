package harbor.cli.words;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** Paper, pushes and the Android shell have each language of the app, whole. */
class CataloguesTest {
  static Stream<String> translations() {
    return Phrases.LANGUAGES.stream().filter(each -> !each.equals("en"));
  }

  @Test
  void theLanguagesAreThoseOfTheApp() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../web/src/main/po"))) {
      assertThat(files.map(each -> String.valueOf(each.getFileName())))
          .filteredOn(name -> name.endsWith(".po"))
          .containsExactlyInAnyOrderElementsOf(translations().map(each -> each + ".po").toList());
    }
  }

  @ParameterizedTest
  @MethodSource("translations")
  void everyPhraseIsTranslatedWithItsPlaceholders(String language) throws IOException {
    assertThat(phrases("_" + language)).isEqualTo(phrases(""));
  }

  @ParameterizedTest
  @MethodSource("translations")
  void soIsEveryStringOfTheAndroidShell(String language) throws Exception {
    assertThat(androidStrings("-" + language)).isEqualTo(androidStrings("")).hasSizeGreaterThan(50);
  }

  @Test
  void anUnknownLanguageGivesEnglishWhateverTheMachineSpeaks() {
    Locale before = Locale.getDefault();
    Locale.setDefault(Locale.GERMAN);
    try {
      assertThat(new Phrases("../xx").get("push.invitation")).isEqualTo("An invitation");
    } finally {
      Locale.setDefault(before);
    }
  }

  /** The placeholders of each. An apostrophe would hide those after it. */
  private static Map<String, List<String>> phrases(String suffix) throws IOException {
    Properties all = new Properties();
    Path file = Path.of("src/main/resources/harbor/cli/words/phrases" + suffix + ".properties");
    try (Reader in = Files.newBufferedReader(file)) {
      all.load(in);
    }
    Map<String, List<String>> found = new TreeMap<>();
    all.forEach((key, text) -> found.put(key + "", marksIn(text + "", "\\{\\d}|['<&]")));
    return found;
  }

  /** Only a plural's last form must show its number. */
  private static Map<String, List<String>> androidStrings(String suffix) throws Exception {
    Path file = Path.of("../android/src/main/res/values" + suffix + "/strings.xml");
    NodeList all =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(file.toFile())
            .getElementsByTagName("*");
    Map<String, List<String>> found = new TreeMap<>();
    for (int i = 0; i < all.getLength(); i++) {
      Element each = (Element) all.item(i);
      boolean isString = each.getTagName().equals("string") && !each.hasAttribute("translatable");
      if (!isString && !each.getAttribute("quantity").equals("other")) continue;
      Element named = isString ? each : (Element) each.getParentNode();
      found.put(named.getAttribute("name"), marksIn(each.getTextContent(), "%(\\d\\$)?\\w"));
    }
    return found;
  }

  private static List<String> marksIn(String text, String pattern) {
    assertThat(text).isNotBlank();
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .sorted()
        .toList();
  }
}
