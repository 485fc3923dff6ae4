package harbor.cli.words;

import java.text.MessageFormat;
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;

/** What attendees read outside the app, on paper and in pushes, in one language. */
public record Phrases(String language) {
  public static final List<String> LANGUAGES =
      List.of("en", "ar", "de", "es", "fr", "ja", "pt", "zh");

  // The machine's own language must not stand in for English.
  private static final ResourceBundle.Control AS_ASKED =
      ResourceBundle.Control.getNoFallbackControl(ResourceBundle.Control.FORMAT_PROPERTIES);

  /** A language that Harbor lacks gives English. */
  public Phrases {
    if (!LANGUAGES.contains(language)) language = "en";
  }

  public String get(String key, Object... values) {
    Locale locale = Locale.forLanguageTag(language);
    String pattern =
        ResourceBundle.getBundle("harbor.cli.words.phrases", locale, AS_ASKED).getString(key);
    return new MessageFormat(pattern, locale).format(values);
  }

  /** For an element of HTML that holds such phrases. By them a browser picks its glyphs too. */
  public String attributes() {
    return "lang=\"" + language + "\" dir=\"" + get("direction") + "\"";
  }
}
