package harbor.node.poster;

import harbor.room.Directory;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.TextFolding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the organisers have set for the poster, in the announcements' settings.
 *
 * @param word as it is printed, or empty if the venue has no poster
 * @param cap how many may enter by it in all
 * @param rate how many may enter at one server in a minute
 * @param room the id of the room in which they land, or empty
 */
public record PosterRules(String word, boolean isShut, int cap, int rate, String room) {
  public static final String WORD = "poster.word";
  public static final String SHUT = "poster.shut";
  public static final String CAP = "poster.cap";
  public static final String RATE = "poster.rate";
  public static final String ROOM = "poster.room";

  public static final int USUAL_CAP = 3_000;
  public static final int USUAL_RATE = 1_200;

  public static final PosterRules NONE = new PosterRules("", false, 0, 0, "");

  public static PosterRules in(History history) {
    Directory directory = history.publicRooms();
    List<Room> rooms = directory.announcements();
    if (rooms.isEmpty() || history.end() != null) return NONE;
    Room room = rooms.get(0);
    return new PosterRules(
        textOf(directory.organisersSetting(room, WORD)),
        "true".equals(directory.organisersSetting(room, SHUT)),
        numberOf(directory.organisersSetting(room, CAP)),
        numberOf(directory.organisersSetting(room, RATE)),
        textOf(directory.organisersSetting(room, ROOM)));
  }

  /** Its letters and digits, without case or accents. A phone's keyboard changes all else. */
  public static String lettersOf(String word) {
    return TextFolding.plain(word).replaceAll("[^\\p{L}\\p{M}\\p{N}]", "");
  }

  public boolean isOpen() {
    return !isShut && rate > 0 && !lettersOf(word).isEmpty();
  }

  private static String textOf(@Nullable String setting) {
    return setting == null ? "" : setting;
  }

  /** What makes no sense lets nobody in. */
  private static int numberOf(@Nullable String setting) {
    return setting != null && setting.matches("[0-9]{1,9}") ? Integer.parseInt(setting) : 0;
  }
}
