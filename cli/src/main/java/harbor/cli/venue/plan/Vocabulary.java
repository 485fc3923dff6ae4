package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The words that ticket shops use, in the languages of {@code vocabulary.properties}. */
final class Vocabulary {
  private static final Pattern NO_LETTER = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Properties WORDS = load();

  private Vocabulary() {}

  /** Each as {@link #letters} gives it. */
  static List<String> of(String meaning) {
    return Stream.of(WORDS.getProperty(meaning).split(",")).map(Vocabulary::letters).toList();
  }

  /** A regular expression for any of those words. */
  static String anyOf(String meaning) {
    return "(?:" + String.join("|", of(meaning)) + ")";
  }

  /** Without case, accents, spaces or punctuation. */
  static String letters(String text) {
    return NO_LETTER
        .matcher(Holder.folded(Normalizer.normalize(text, Normalizer.Form.NFKD)))
        .replaceAll("");
  }

  private static Properties load() {
    InputStream file =
        requireNonNull(Vocabulary.class.getResourceAsStream("vocabulary.properties"));
    try (Reader text = new InputStreamReader(file, UTF_8)) {
      Properties words = new Properties();
      words.load(text);
      return words;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
