package harbor.matrix.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.Room;
import harbor.room.event.Body;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The talks' details, as the settings of a room that nobody joins. Each setting has several, a line
 * for each, since a new phone pays for every event's name before its first talk shows.
 */
public final class Abstracts {
  /** Of one talk's JSON, which leaves room for its key. */
  public static final int BYTES_MAX = Body.TEXT_BYTES_MAX - 32;

  /** What each setting's key begins with. The first digit of its talks' ids and a number follow. */
  public static final String PAGE = "page.";

  private Abstracts() {}

  /** The settings for these details, which are by their talks' keys and have no line break. */
  public static Map<String, String> settingsOf(SortedMap<String, String> details) {
    Map<String, String> settings = new TreeMap<>();
    Map<String, Integer> lastPages = new TreeMap<>();
    details.forEach(
        (talk, json) -> {
          String series = seriesOf(talk);
          String line = talk + " " + json + "\n";
          int page = lastPages.getOrDefault(series, 0);
          String longer = settings.getOrDefault(series + page, "") + line;
          boolean fits = longer.getBytes(UTF_8).length <= Body.TEXT_BYTES_MAX;
          lastPages.put(series, fits ? page : ++page);
          settings.put(series + page, fits ? longer : line);
        });
    return settings;
  }

  /** Null if the room has none for the talk with that key. */
  public static @Nullable String find(Room room, String talk) {
    if (talk.length() <= Schedule.TALK.length()) return null;
    for (String key : room.settings().keySet()) {
      String page = key.startsWith(seriesOf(talk)) ? room.setting(key) : null;
      for (String line : page == null ? new String[0] : page.split("\n", -1))
        if (line.startsWith(talk + " ")) return line.substring(talk.length() + 1);
    }
    return null;
  }

  /** A longer abstract then shifts only a sixteenth of the others. */
  private static String seriesOf(String talk) {
    return PAGE + talk.charAt(Schedule.TALK.length()) + ".";
  }
}
