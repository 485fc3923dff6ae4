package harbor.matrix.account;

import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A message in the announcements that is pinned as urgent, and is neither deleted nor withdrawn.
 */
public record UrgentAnnouncement(Placed pin, Entry message) {
  private static final String PIN = "pin.";
  private static final String URGENT = "urgent";
  private static final Pattern PIN_KEY = Pattern.compile("pin\\.([0-9a-f]{40})");

  public static List<UrgentAnnouncement> allIn(Room room, Replica replica) {
    List<UrgentAnnouncement> running = new ArrayList<>();
    for (String key : room.settings().keySet()) {
      EventId message = pinnedBy(key);
      UrgentAnnouncement found = message == null ? null : of(message, room, replica);
      if (found != null) running.add(found);
    }
    return running;
  }

  /** Null unless that event is one. */
  public static @Nullable UrgentAnnouncement of(EventId id, Room room, Replica replica) {
    if (!RoomView.isAnnouncements(room, replica) || !URGENT.equals(room.setting(PIN + id)))
      return null;
    Placed pin = room.settings().get(PIN + id);
    Placed message = replica.history().placed(id);
    if (pin == null || message == null) return null;
    if (message.kind() != Kind.MESSAGE || !message.room().equals(room.id())) return null;
    Entry entry = room.entry(message);
    boolean isShown = entry.verdict().isAccepted() && entry.redaction() == null;
    return isShown ? new UrgentAnnouncement(pin, entry) : null;
  }

  /** The message that a setting's key is about, if it is a pin's. */
  public static @Nullable EventId pinnedBy(String key) {
    Matcher pin = PIN_KEY.matcher(key);
    return pin.matches() ? EventId.parse(pin.group(1)) : null;
  }

  /** The message that an event is, pins or rewords. Another organiser's pin can come before it. */
  public static @Nullable EventId messageConcernedBy(Placed placed, Replica replica) {
    return switch (placed.kind()) {
      case MESSAGE -> placed.id();
      case EDIT -> placed.target();
      case SETTING -> pinnedBy(((Body.Setting) placed.roomEvent().body()).key());
      case REDACTION -> {
        Placed deleted = placed.target() == null ? null : replica.history().placed(placed.target());
        yield deleted != null && deleted.kind() == Kind.EDIT ? deleted.target() : null;
      }
      default -> null;
    };
  }

  /** Whether the event pins a message as urgent, whatever has become of that pin since. */
  public static boolean isUrgentPin(Placed placed, Room room, Replica replica) {
    return placed.roomEvent().body() instanceof Body.Setting setting
        && pinnedBy(setting.key()) != null
        && setting.value().equals(URGENT)
        && RoomView.isAnnouncements(room, replica);
  }

  public String text() {
    return Mentions.textOf(message);
  }
}
