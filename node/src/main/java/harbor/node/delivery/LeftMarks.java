package harbor.node.delivery;

import harbor.node.store.StorageException;
import harbor.node.time.OrderMarks;
import harbor.room.event.EventId;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Which unsent events have left the device since its store filled up. They are noted among the
 * {@link OrderMarks}, in records that were set aside beforehand and are overwritten in place.
 *
 * <p>A record has a bit for each of 32 events, by their place among those that the store calls
 * unsent, and a hash of the ids whose bits are set. So a stale record says nothing, and never a
 * lie.
 */
final class LeftMarks {
  private static final int EVENTS_PER_MARK = Integer.SIZE;

  private final OrderMarks marks;
  private int reserved;

  LeftMarks(OrderMarks marks) {
    this.marks = marks;
  }

  /** Sets aside room for so many unsent events. It is written with the next flush of the marks. */
  void reserve(int count) {
    for (; reserved * EVENTS_PER_MARK < count; reserved++) {
      EventId key = OrderMarks.leftKey(reserved);
      if (!marks.has(key)) marks.put(key, 0);
    }
  }

  List<EventId> read(List<EventId> unsent) {
    List<EventId> left = new ArrayList<>();
    for (int index = 0; index * EVENTS_PER_MARK < unsent.size(); index++) {
      long mark = marks.get(OrderMarks.leftKey(index));
      List<EventId> named = chosen(part(unsent, index), (int) mark);
      if (markOf(named, (int) mark) == mark) left.addAll(named);
    }
    return left;
  }

  /** Returns whether it is durable. A file system that copies on write refuses even this. */
  boolean write(List<EventId> unsent, Set<EventId> left) {
    for (int index = 0; index * EVENTS_PER_MARK < unsent.size(); index++) {
      List<EventId> part = part(unsent, index);
      int bits = 0;
      for (int i = 0; i < part.size(); i++) if (left.contains(part.get(i))) bits |= 1 << i;
      long mark = markOf(chosen(part, bits), bits);
      EventId key = OrderMarks.leftKey(index);
      if (bits != 0 && mark != marks.get(key)) marks.put(key, mark);
    }
    try {
      marks.sync();
      return true;
    } catch (StorageException full) {
      return false;
    }
  }

  private static List<EventId> part(List<EventId> unsent, int index) {
    int from = index * EVENTS_PER_MARK;
    return unsent.subList(from, Math.min(unsent.size(), from + EVENTS_PER_MARK));
  }

  private static List<EventId> chosen(List<EventId> part, int bits) {
    List<EventId> chosen = new ArrayList<>();
    for (int i = 0; i < part.size(); i++) if ((bits >>> i & 1) != 0) chosen.add(part.get(i));
    return chosen;
  }

  private static long markOf(List<EventId> ids, int bits) {
    WireWriter all = new WireWriter();
    for (EventId id : ids) all.bytes(id.toBytes());
    long hash = ByteBuffer.wrap(Sha256.of(all.toBytes())).getInt();
    return hash << Integer.SIZE | Integer.toUnsignedLong(bits);
  }
}
