package harbor.matrix.stage;

import static java.util.Objects.requireNonNull;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One room's questions and polls with their reactions. It reads the room once, a slice at a time,
 * and then follows its changes. On the node's thread.
 */
final class StageIndex {
  /** Some milliseconds, so that talk in other rooms hardly waits. */
  private static final int SLICE_EVENTS = 512;

  private static final class Subject {
    final EventId message;
    final String talk;
    final NavigableMap<OrderKey, Reaction> reactions = new TreeMap<>();
    boolean isCurrent;
    @Nullable StageItem item;

    Subject(EventId message, String talk) {
      this.message = message;
      this.talk = talk;
    }
  }

  private final Map<EventId, Subject> subjects = new HashMap<>();
  private final Map<String, List<Subject>> subjectsByTalk = new HashMap<>();
  private final Map<String, Stage> stages = new HashMap<>();
  private @Nullable OrderKey readUpTo;
  private boolean isWhole;

  /** Returns whether all of the room has been read. */
  boolean readOn(History history, Room room) {
    if (isWhole) return true;
    List<Entry> slice = room.pageAfter(readUpTo, SLICE_EVENTS);
    for (Entry each : slice) {
      readUpTo = each.placed().key();
      if (!each.placed().kind().amends()) note(each.placed(), history, room);
    }
    isWhole = slice.size() < SLICE_EVENTS;
    return isWhole;
  }

  /** For each event of the room that is new, or whose verdict has changed. */
  void note(Placed placed, History history, Room room) {
    Kind kind = placed.kind();
    if (kind == Kind.MESSAGE) noteMessage(placed);
    else if (kind == Kind.REACTION) noteReaction(placed, room);
    else if (kind.amends()) {
      // It may be the deletion of an edit. No longer chain changes how anything reads.
      Placed target = targetOf(placed, history, room);
      if (target != null && target.kind() == Kind.EDIT) target = targetOf(target, history, room);
      if (target != null && !target.kind().amends()) note(target, history, room);
    } else if (kind.governs() || kind == Kind.SETTING) {
      subjects.values().forEach(this::forget);
    }
  }

  private static @Nullable Placed targetOf(Placed placed, History history, Room room) {
    Placed target = history.placed(requireNonNull(placed.target()));
    return target != null && target.room().equals(room.id()) ? target : null;
  }

  private void noteMessage(Placed message) {
    Subject subject = subjects.get(message.id());
    if (subject == null) {
      String talk = StageItem.talkOf(message);
      if (talk == null) return;
      subject = new Subject(message.id(), talk);
      subjects.put(message.id(), subject);
      subjectsByTalk.computeIfAbsent(talk, same -> new ArrayList<>()).add(subject);
    }
    forget(subject);
  }

  /** One whose target has not been read yet is later in the order, and will be read after it. */
  private void noteReaction(Placed placed, Room room) {
    Subject subject = subjects.get(placed.target());
    if (subject == null) return;
    Reaction reaction = Reaction.in(room.entry(placed));
    if (reaction == null) subject.reactions.remove(placed.key());
    else subject.reactions.put(placed.key(), reaction);
    forget(subject);
  }

  private void forget(Subject subject) {
    subject.isCurrent = false;
    subject.item = null;
    stages.remove(subject.talk);
  }

  Stage stageOf(Chairs chairs) {
    List<Subject> all = subjectsByTalk.get(chairs.talk());
    if (all == null) return new Stage(List.of());
    return stages.computeIfAbsent(chairs.talk(), talk -> new Stage(itemsOf(all, chairs)));
  }

  private static List<StageItem> itemsOf(List<Subject> subjects, Chairs chairs) {
    List<StageItem> items = new ArrayList<>();
    for (Subject each : subjects) {
      if (!each.isCurrent) {
        Entry entry = chairs.room().entry(requireNonNull(chairs.history().placed(each.message)));
        each.item = StageItem.of(entry, each.reactions.values(), chairs);
        each.isCurrent = true;
      }
      if (each.item != null) items.add(each.item);
    }
    return items;
  }
}
