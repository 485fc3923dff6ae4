package harbor.matrix.view;

import harbor.room.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The programme, as the settings of a room that nobody joins. So a node pays for it only if it
 * wants it, and a changed talk is one small event.
 *
 * @param talks a JSON object for each that takes place, by its setting's key
 * @param cancelled the same of those that were taken out
 */
public record Schedule(SortedMap<String, String> talks, SortedMap<String, String> cancelled) {
  /** In the announcements: that room's id, a space, and its {@link #version}. */
  public static final String POINTER = "programme";

  /** What the key of each talk's setting begins with. */
  public static final String TALK = "talk.";

  /** The setting that names the room of the {@link Abstracts}. */
  public static final String DETAILS = "details";

  /** How the JSON of a cancelled talk begins. */
  private static final String CANCELLED = "{\"cancelled\":true,";

  public Schedule(SortedMap<String, String> talks) {
    this(talks, new TreeMap<>());
  }

  public static Schedule of(Room room) {
    Schedule schedule = new Schedule(new TreeMap<>());
    for (String key : room.settings().keySet()) {
      String talk = room.setting(key);
      if (!key.startsWith(TALK) || talk == null || talk.isEmpty()) continue;
      (talk.startsWith(CANCELLED) ? schedule.cancelled : schedule.talks).put(key, talk);
    }
    return schedule;
  }

  /** The JSON of a talk that takes place, as it is to be kept once it does not. */
  public static String asCancelled(String talk) {
    return CANCELLED + talk.substring(1);
  }

  /** Tells an app whether its copy is the latest, and whether a node has all of it. */
  public String version() {
    List<String> all = new ArrayList<>(talks.values());
    all.addAll(cancelled.values());
    return Integer.toHexString(all.hashCode());
  }
}
