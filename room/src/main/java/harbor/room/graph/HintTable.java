package harbor.room.graph;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Placed events by hint, and so by id: one array, probed linearly, at most half full. */
final class HintTable {
  private static final int SLOTS_MIN = 16;

  private @Nullable Placed[] slots;
  private int size;

  /** More events, which never change, so that all copies share them. */
  private @Nullable HintTable frozen;

  HintTable() {
    slots = new Placed[SLOTS_MIN];
  }

  HintTable(HintTable original) {
    slots = original.slots.clone();
    size = original.size;
    frozen = original.frozen;
  }

  /** Copies share what it holds now, until they remove some of that. */
  void freeze() {
    frozen = new HintTable(this);
    slots = new Placed[SLOTS_MIN];
    size = 0;
  }

  @Nullable Placed get(EventId id) {
    Placed found = slots[slotOf(id)];
    return found != null || frozen == null ? found : frozen.get(id);
  }

  List<Placed> withHint(int hint) {
    List<Placed> found = frozen == null ? new ArrayList<>(1) : frozen.withHint(hint);
    Placed there;
    for (int i = wrap(hint); (there = slots[i]) != null; i = wrap(i + 1)) {
      if (there.id().hint() == hint) found.add(there);
    }
    return found;
  }

  void forEach(Consumer<Placed> action) {
    if (frozen != null) frozen.forEach(action);
    for (Placed placed : slots) if (placed != null) action.accept(placed);
  }

  void add(Placed placed) {
    if (2 * ++size > slots.length) {
      @Nullable Placed[] old = slots;
      slots = new Placed[2 * old.length];
      for (Placed each : old) if (each != null) seat(each);
    }
    seat(placed);
  }

  void remove(Placed placed) {
    HintTable shared = frozen;
    if (shared != null && shared.get(placed.id()) != null) {
      frozen = null;
      shared.forEach(this::add);
    }
    size--;
    int gap = slotOf(placed.id());
    slots[gap] = null;
    // The gap would end the search for those that were pushed past it.
    Placed pushed;
    for (int i = wrap(gap + 1); (pushed = slots[i]) != null; i = wrap(i + 1)) {
      slots[i] = null;
      seat(pushed);
    }
  }

  /** What is frozen is copied first, since others share it. */
  void replace(Placed placed) {
    if (slots[slotOf(placed.id())] != null || frozen == null) {
      seat(placed);
    } else {
      frozen = new HintTable(frozen);
      frozen.replace(placed);
    }
  }

  private void seat(Placed placed) {
    slots[slotOf(placed.id())] = placed;
  }

  /** Where the event is, or else where it would go. */
  private int slotOf(EventId id) {
    int i = wrap(id.hint());
    Placed there;
    while ((there = slots[i]) != null && !there.id().equals(id)) i = wrap(i + 1);
    return i;
  }

  private int wrap(int index) {
    return index & slots.length - 1;
  }
}
