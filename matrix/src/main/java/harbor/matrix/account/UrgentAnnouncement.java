package harbor.matrix.account;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A running urgent announcement: a {@link PinRegister} of the announcements that is urgent, and
 * whose wording is neither deleted nor withdrawn.
 *
 * @param wordings the ids of all its messages, with the first one first
 * @param pin the write that put {@code message} in force
 */
public record UrgentAnnouncement(List<String> wordings, Placed pin, Entry message) {
  private static final String PIN = "pin.";
  private static final Pattern ID = Pattern.compile("\\$[0-9a-f]{40}");

  /** A register, and the event that last wrote it. */
  private record Written(PinRegister register, Placed write) {}

  /**
   * One that was raised, and runs no more.
   *
   * @param write the last to its register
   * @param message the last wording in force
   */
  public record Ended(List<String> wordings, Placed write, Entry message) {}

  public static List<Ended> endedIn(Room room, Replica replica) {
    Set<String> raised = raisedIn(room);
    List<Ended> ended = new ArrayList<>();
    for (Written each : registersIn(room, replica)) {
      List<String> wordings = each.register().wordings();
      Placed message = messageOf(each.register().wording(), room, replica);
      if (message == null || Collections.disjoint(raised, wordings)) continue;
      if (ifRunning(each, room, replica) == null)
        ended.add(new Ended(wordings, each.write(), room.entry(message)));
    }
    return ended;
  }

  public static List<UrgentAnnouncement> allIn(Room room, Replica replica) {
    List<UrgentAnnouncement> running = new ArrayList<>();
    for (Written each : registersIn(room, replica)) {
      UrgentAnnouncement found = ifRunning(each, room, replica);
      if (found != null) running.add(found);
    }
    return running;
  }

  /** Null unless that message is the wording in force of one. */
  public static @Nullable UrgentAnnouncement of(EventId message, Room room, Replica replica) {
    UrgentAnnouncement found = ifRunning(registerOf(message, room, replica), room, replica);
    return found != null && found.id().equals(message) ? found : null;
  }

  /** The one that an event has just raised or reworded, by coming or by being withdrawn. */
  public static @Nullable UrgentAnnouncement renewedBy(Placed placed, Room room, Replica replica) {
    EventId message = messageConcernedBy(placed, replica);
    if (message == null) return null;
    if (placed.kind() != Kind.SETTING) return of(message, room, replica);
    UrgentAnnouncement found = ifRunning(registerOf(message, room, replica), room, replica);
    boolean isWithdrawn = !room.entry(placed).verdict().isAccepted();
    return found != null && (isWithdrawn || found.pin().equals(placed)) ? found : null;
  }

  /** The deletion, the end or the correction by which a message is urgent no more. */
  public static @Nullable Placed endOf(Entry message, Room room, Replica replica) {
    EventId id = message.placed().id();
    Written found = registerOf(id, room, replica);
    if (found == null) return message.redaction();
    PinRegister register = found.register();
    if (!register.wording().equals(Ids.event(id))) return found.write();
    return register.isUrgent() || message.redaction() != null ? message.redaction() : found.write();
  }

  /** Whether the action writes to the register of one that runs, or deletes its words. */
  public static boolean isAlteredBy(Action action, Room room, Replica replica) {
    if (action instanceof Action.Redact redaction) {
      Placed target = replica.history().placed(redaction.target());
      EventId message = target == null ? null : messageConcernedBy(target, replica);
      return message != null && of(message, room, replica) != null;
    }
    if (!(action instanceof Action.Configure pin) || !pin.key().startsWith(PIN)) return false;
    PinRegister.Write write = writeOf(pin.key(), pin.value());
    return allIn(room, replica).stream()
        .flatMap(each -> each.wordings().stream())
        .anyMatch(each -> each.equals(write.message()) || each.equals(write.named()));
  }

  /** Whether the message was ever made urgent, whatever has become of that since. */
  public static boolean wasRaised(EventId message, Room room, Replica replica) {
    return RoomView.isAnnouncements(room, replica) && raisedIn(room).contains(Ids.event(message));
  }

  private static Set<String> raisedIn(Room room) {
    Set<String> raised = new HashSet<>();
    for (Placed each : room.writesUnder(PIN)) {
      PinRegister.Write write = writeIn(each);
      if (write.raises()) raised.add(write.named());
    }
    return raised;
  }

  private static @Nullable Written registerOf(EventId message, Room room, Replica replica) {
    for (Written each : registersIn(room, replica))
      if (each.register().wordings().contains(Ids.event(message))) return each;
    return null;
  }

  private static List<Written> registersIn(Room room, Replica replica) {
    if (!RoomView.isAnnouncements(room, replica)) return List.of();
    List<Placed> events = new ArrayList<>();
    List<PinRegister.Write> writes = new ArrayList<>();
    for (Placed each : room.writesUnder(PIN)) {
      PinRegister.Write write = writeIn(each);
      // A correction can come before its words, and the alarm must run on meanwhile.
      if (write.isCorrection() && messageOf(write.named(), room, replica) == null) continue;
      events.add(each);
      writes.add(write);
    }
    List<Written> registers = new ArrayList<>();
    for (PinRegister each : PinRegister.fold(writes))
      registers.add(withEdits(new Written(each, events.get(each.write())), room, replica));
    return registers;
  }

  /**
   * An organiser's edit of a wording that was raised puts it in force, as a correction would, if
   * the announcement was running then. So of an edit and a correction beyond a split the later
   * wins.
   */
  private static Written withEdits(Written written, Room room, Replica replica) {
    PinRegister register = written.register();
    Placed wording = messageOf(register.wording(), room, replica);
    if (!register.isUrgent() || wording == null || register.wordings().size() == 1) return written;
    Set<String> raised = raisedIn(room);
    TreeMap<OrderKey, Placed> edited = new TreeMap<>();
    for (String name : register.wordings()) {
      Placed message = raised.contains(name) ? messageOf(name, room, replica) : null;
      if (message == null) continue;
      for (EventId id : room.editsOf(message.id())) {
        Placed edit = requireNonNull(replica.history().placed(id));
        Placed deletion = room.entry(edit).redaction();
        boolean stands = deletion == null || !id.equals(deletion.target());
        if (stands && replica.history().isStaff(id.author())) edited.put(edit.key(), message);
      }
    }
    for (Map.Entry<OrderKey, Placed> edit : edited.tailMap(written.write().key()).entrySet())
      if (!isDeletedBy(edit.getKey(), wording, room)
          && !isDeletedBy(edit.getKey(), edit.getValue(), room)) wording = edit.getValue();
    return new Written(
        new PinRegister(register.wordings(), Ids.event(wording.id()), true, register.write()),
        written.write());
  }

  private static boolean isDeletedBy(OrderKey moment, Placed message, Room room) {
    Placed deletion = room.entry(message).redaction();
    return deletion != null && deletion.key().compareTo(moment) < 0;
  }

  private static @Nullable UrgentAnnouncement ifRunning(
      @Nullable Written written, Room room, Replica replica) {
    if (written == null || !written.register().isUrgent()) return null;
    Placed message = messageOf(written.register().wording(), room, replica);
    Entry entry = message == null ? null : room.entry(message);
    return entry != null && entry.verdict().isAccepted() && entry.redaction() == null
        ? new UrgentAnnouncement(written.register().wordings(), written.write(), entry)
        : null;
  }

  private static @Nullable Placed messageOf(String name, Room room, Replica replica) {
    EventId id = idIn(name);
    Placed found = id == null ? null : replica.history().placed(id);
    return found != null && found.kind() == Kind.MESSAGE && found.room().equals(room.id())
        ? found
        : null;
  }

  private static @Nullable EventId idIn(String name) {
    return ID.matcher(name).matches() ? EventId.parse(name.substring(1)) : null;
  }

  private static PinRegister.Write writeIn(Placed pin) {
    Body.Setting setting = (Body.Setting) pin.roomEvent().body();
    return writeOf(setting.key(), setting.value());
  }

  private static PinRegister.Write writeOf(String key, String value) {
    return new PinRegister.Write("$" + key.substring(PIN.length()), value);
  }

  /** The message that an event is, pins or rewords. Another organiser's pin can come before it. */
  private static @Nullable EventId messageConcernedBy(Placed placed, Replica replica) {
    return switch (placed.kind()) {
      case MESSAGE -> placed.id();
      case EDIT -> placed.target();
      case SETTING ->
          ((Body.Setting) placed.roomEvent().body()).key().startsWith(PIN)
              ? idIn(writeIn(placed).message())
              : null;
      case REDACTION -> {
        Placed deleted = placed.target() == null ? null : replica.history().placed(placed.target());
        yield deleted != null && deleted.kind() == Kind.EDIT ? deleted.target() : null;
      }
      default -> null;
    };
  }

  /** Of the wording in force. */
  public EventId id() {
    return message.placed().id();
  }

  /** The event that gave it its present words: its edit, or else its pin. */
  public EventId edition() {
    Placed edit = message.edit();
    return edit != null && edit.key().compareTo(pin.key()) > 0 ? edit.id() : pin.id();
  }

  public String text() {
    return Mentions.textOf(message);
  }
}
