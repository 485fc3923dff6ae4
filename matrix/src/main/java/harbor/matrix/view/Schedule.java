package harbor.matrix.view;

import harbor.room.Room;
import java.util.ArrayList;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The programme, as the settings of a room that nobody joins. So a node pays for it only if it
 * wants it, and a changed talk is one small event.
 *
 * @param talks a JSON object for each, by its setting's key
 */
public record Schedule(SortedMap<String, String> talks) {
  /** In the announcements: that room's id, a space, and its {@link #version}. */
  public static final String POINTER = "programme";

  /** What the key of each talk's setting begins with. */
  public static final String TALK = "talk.";

  public static Schedule of(Room room) {
    SortedMap<String, String> talks = new TreeMap<>();
    for (String key : room.settings().keySet()) {
      String talk = room.setting(key);
      if (key.startsWith(TALK) && talk != null && !talk.isEmpty()) talks.put(key, talk);
    }
    return new Schedule(talks);
  }

  /** Tells an app whether its copy is the latest, and whether a node has all of it. */
  public String version() {
    return Integer.toHexString(new ArrayList<>(talks.values()).hashCode());
  }
}
