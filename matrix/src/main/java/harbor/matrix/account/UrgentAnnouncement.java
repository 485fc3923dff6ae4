package harbor.matrix.account;

import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.Comparator;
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
  private static final int UNPINNING_WITHIN = 64;
  private static final int CORRECTIONS_MAX = 32;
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
    boolean isShown = entry.verdict().isAccepted() && endOf(entry, room, replica.history()) == null;
    return isShown ? new UrgentAnnouncement(pin, entry) : null;
  }

  /** The deletion, the unpinning or the later correction by which a message is urgent no more. */
  public static @Nullable Placed endOf(Entry message, Room room, History history) {
    if (message.redaction() != null) return message.redaction();
    EventId id = message.placed().id();
    Placed pin = room.settings().get(PIN + id);
    return pin != null && URGENT.equals(room.setting(PIN + id))
        ? rivalOf(id, pin, room, history)
        : pin;
  }

  /** Of the corrections that lead back to one announcement, the latest ends the others. */
  private static @Nullable Placed rivalOf(EventId message, Placed pin, Room room, History history) {
    List<Placed> later = new ArrayList<>(room.settings().values());
    later.removeIf(each -> !isRival(each, message, pin));
    EventId corrected = later.isEmpty() ? null : correctedBy(message, pin, room);
    if (corrected == null) return null;
    EventId original = originalOf(corrected, room, history);
    later.sort(Comparator.comparing(Placed::key));
    for (Placed each : later) {
      EventId unpinned = pinnedBy(((Body.Setting) each.roomEvent().body()).key());
      if (unpinned != null && originalOf(unpinned, room, history).equals(original)) return each;
    }
    return null;
  }

  private static EventId originalOf(EventId wording, Room room, History history) {
    EventId earliest = wording;
    for (int step = 0; step < CORRECTIONS_MAX; step++) {
      Placed message = history.placed(earliest);
      EventId before = message == null ? null : correctedBy(earliest, message, room);
      if (before == null) break;
      earliest = before;
    }
    return earliest;
  }

  /** Just after its pin, a correction is named in the unpinning of what it corrects. */
  private static @Nullable EventId correctedBy(EventId correction, Placed after, Room room) {
    for (Entry next : room.acceptedPage(false, after.key(), UNPINNING_WITHIN)) {
      if (next.placed().kind() == Kind.SETTING
          && next.placed().roomEvent().body() instanceof Body.Setting own
          && own.value().equals("$" + correction)) return pinnedBy(own.key());
    }
    return null;
  }

  private static boolean isRival(Placed unpinning, EventId message, Placed pin) {
    return unpinning.key().compareTo(pin.key()) > 0
        && unpinning.roomEvent().body() instanceof Body.Setting setting
        && setting.key().startsWith(PIN)
        && setting.value().startsWith("$")
        && !setting.value().equals("$" + message);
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
