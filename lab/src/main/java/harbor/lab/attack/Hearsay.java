package harbor.lab.attack;

import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.sync.coding.Reassembler;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that an attacker knows: what was on its disk, and every frame that its radios carried. */
final class Hearsay {
  private static final int FRAMES_MAX = 300;

  record Said<I extends Item>(DeviceId by, I item) {}

  /** The latest last. */
  final List<Frame> frames = new ArrayList<>();

  /** In the order that they came. None has been checked. */
  final List<Event> events = new ArrayList<>();

  /** Of those, and of the events that it has only heard a stream name. */
  final Set<Integer> hints = new LinkedHashSet<>();

  /** Of an event that needs several frames. */
  @Nullable Piece lastPiece;

  private final Map<Integer, Event> byHint = new HashMap<>();
  private final Reassembler reassembler = new Reassembler(Notary.PLAIN, this::withHint);

  Hearsay(List<Event> onDisk) {
    onDisk.forEach(this::learn);
  }

  /** None if the frame is unreadable. */
  static List<Item> itemsOf(byte[] frame) {
    try {
      return Frame.decode(frame).items();
    } catch (Malformed e) {
      return List.of();
    }
  }

  void note(byte[] bytes) {
    List<Item> items = itemsOf(bytes);
    if (items.isEmpty()) return;
    if (frames.size() == FRAMES_MAX) frames.remove(0);
    frames.add(Frame.decode(bytes));
    for (Item item : items) {
      if (item instanceof Item.Slice slice && slice.first() != null) lastPiece = slice.first();
      if (item instanceof Item.Slice slice) reassembler.add(slice).forEach(this::learn);
      else if (item instanceof Item.Bead bead) reassembler.add(bead.asSlice()).forEach(this::learn);
      else if (item instanceof Item.Index index)
        index.names().forEach(name -> hints.add(name.hint()));
    }
  }

  /** The items of one type in the frames that it remembers, the latest last. */
  <I extends Item> List<Said<I>> said(Class<I> type) {
    List<Said<I>> found = new ArrayList<>();
    for (Frame frame : frames) {
      for (Item item : frame.items()) {
        if (type.isInstance(item)) found.add(new Said<>(frame.sender(), type.cast(item)));
      }
    }
    return found;
  }

  /** The hints of the last so many events. */
  List<Integer> latestHints(int count) {
    return events.subList(Math.max(0, events.size() - count), events.size()).stream()
        .map(event -> event.id().hint())
        .toList();
  }

  private List<Event> withHint(int hint) {
    Event event = byHint.get(hint);
    return event == null ? List.of() : List.of(event);
  }

  private void learn(Event event) {
    hints.add(event.id().hint());
    if (byHint.putIfAbsent(event.id().hint(), event) == null) events.add(event);
  }
}
