package harbor.matrix.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.Room;
import harbor.room.event.Body;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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

  /** The room's pages, by their keys. */
  public static Map<String, String> pagesIn(Room room) {
    Map<String, String> pages = new TreeMap<>();
    for (String key : room.settings().keySet())
      if (key.startsWith(PAGE)) pages.put(key, Objects.toString(room.setting(key), ""));
    return pages;
  }

  /**
   * The settings for these details, which are by their talks' keys and have no line break. A talk
   * stays on its page while it fits, so a change rewrites two pages at most.
   */
  public static Map<String, String> settingsOf(
      SortedMap<String, String> details, Map<String, String> earlierPages) {
    Map<String, String> pages = new TreeMap<>();
    SortedMap<String, String> unplaced = new TreeMap<>(details);
    earlierPages.forEach(
        (key, page) -> {
          Map<String, String> staying = new LinkedHashMap<>();
          int bytes = page.getBytes(UTF_8).length;
          for (String line : page.split("\n", -1)) {
            String talk = line.substring(0, Math.max(0, line.indexOf(' ')));
            String json = unplaced.get(talk);
            if (json == null) continue;
            int growth = (talk + " " + json).getBytes(UTF_8).length - line.getBytes(UTF_8).length;
            if (bytes + growth > Body.TEXT_BYTES_MAX) continue;
            bytes += growth;
            staying.put(talk, json);
          }
          staying.forEach((talk, json) -> append(pages, key, talk, json));
          unplaced.keySet().removeAll(staying.keySet());
        });
    unplaced.forEach(
        (talk, json) -> {
          int page = 0;
          while (!append(pages, seriesOf(talk) + page, talk, json)) page++;
        });
    return pages;
  }

  /** Returns whether there was room, as there always is on an empty page. */
  private static boolean append(Map<String, String> pages, String key, String talk, String json) {
    String longer = pages.getOrDefault(key, "") + talk + " " + json + "\n";
    boolean fits = !pages.containsKey(key) || longer.getBytes(UTF_8).length <= Body.TEXT_BYTES_MAX;
    if (fits) pages.put(key, longer);
    return fits;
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

  /** A search then reads only a sixteenth of the pages. */
  private static String seriesOf(String talk) {
    return PAGE + talk.charAt(Schedule.TALK.length()) + ".";
  }
}
