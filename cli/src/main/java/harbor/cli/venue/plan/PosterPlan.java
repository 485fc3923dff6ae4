package harbor.cli.venue.plan;

import harbor.node.poster.PosterRules;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The venue file's lines on the poster.
 *
 * @param word empty if one is to be drawn
 * @param cap how many may enter by it in all
 * @param rate how many may enter at one server in a minute
 */
public record PosterPlan(Place place, String word, int cap, int rate) {
  private static final int WORD_BYTES_MAX = 64;
  private static final int WORD_LETTERS_MIN = 4;
  private static final List<String> SWITCHES =
      List.of(
          "on",
          "off",
          "none",
          "null",
          "never",
          "enable",
          "enabled",
          "disable",
          "disabled",
          "open",
          "closed",
          "shut");
  private static final int SYLLABLES = 4;
  private static final String CONSONANTS = "bdfgkmnprstvz";
  private static final String VOWELS = "aeiou";

  /** Null if the file asks for none. */
  static @Nullable PosterPlan read(Section top, int servers) throws IOException {
    Place place = top.get("poster").place();
    String word = top.text("poster", WORD_BYTES_MAX, "no");
    if (word.equalsIgnoreCase("no")) return null;
    if (word.equalsIgnoreCase("yes")) word = "";
    else if (readsAsASwitch(word))
      throw place.mistake("that would be the word that admits anyone: write just yes or no");
    else if (PosterRules.lettersOf(word).length() < WORD_LETTERS_MIN)
      throw place.mistake("expected yes, no, or a word of four letters or more");
    if (top.get("address").text().isEmpty())
      throw place.mistake("a poster needs the app's address, like: address = http://192.168.1.2");
    if (servers < 2)
      throw place.mistake(
          "a poster needs two servers, which keep each other from giving a number twice:"
              + " add a gateway, such as Office for your laptop");
    return new PosterPlan(
        place,
        word,
        count(top.get("poster-cap"), PosterRules.USUAL_CAP),
        count(top.get("poster-rate"), PosterRules.USUAL_RATE));
  }

  /** Also with a comment after it, which a line of this file cannot have. */
  private static boolean readsAsASwitch(String word) {
    String letters = Vocabulary.letters(word.split("[#;(]|//", 2)[0]);
    return Stream.of(Vocabulary.of("yes"), Vocabulary.of("no"), SWITCHES)
        .anyMatch(words -> words.contains(letters));
  }

  /** A word that is drawn can be said aloud, and is the same for the same draw. */
  public String wordIn(SigningKey organiser, int draw) {
    if (!word.isEmpty()) return word;
    byte[] drawn = organiser.derive(draw == 0 ? "poster word" : "poster word " + draw, new byte[0]);
    StringBuilder letters = new StringBuilder();
    for (int i = 0; i < 2 * SYLLABLES; i++) {
      String choice = i % 2 == 0 ? CONSONANTS : VOWELS;
      letters.append(choice.charAt(Byte.toUnsignedInt(drawn[i]) % choice.length()));
    }
    return letters.toString();
  }

  private static int count(Section.Value value, int usual) throws IOException {
    if (value.text().isEmpty()) return usual;
    if (value.text().matches("[1-9]\\d{0,4}")
        && Integer.parseInt(value.text()) < UserId.RESERVED_FROM)
      return Integer.parseInt(value.text());
    throw value.place().mistake("expected a number of people, such as " + usual);
  }
}
