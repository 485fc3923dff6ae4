package harbor.node.store;

import harbor.node.store.Database.Row;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns rows back into events, trusting nothing. The bytes must hash to the id, and the placement
 * must match the checksum that ends its links.
 */
final class EventRows {
  static final String EVENT_COLUMNS = "id, bytes";
  static final String PLACED_COLUMNS = EVENT_COLUMNS + ", room, time, links";

  private EventRows() {}

  static Event event(Row row) {
    try {
      Event event = Event.decode(required(row, 1));
      if (event.id().equals(id(row, 0))) return event;
      throw StorageException.damaged("an event does not match its id");
    } catch (Malformed e) {
      throw StorageException.damaged("an event cannot be read: " + e.flaw());
    }
  }

  static Placed placed(Row row) {
    try {
      EventId room = id(row, 2);
      byte[] links = required(row, 4);
      WireReader in = new WireReader(links);
      EventId previous = optionalId(in);
      EventId target = optionalId(in);
      EventId power = optionalId(in);
      Placed placed =
          new Placed(
              event(row),
              room,
              row.number(3),
              previous,
              target,
              power == null ? room : power,
              optionalId(in));
      if (Arrays.equals(links, links(placed))) return placed;
      throw StorageException.damaged("an event's place fails its checksum");
    } catch (Malformed e) {
      throw StorageException.damaged("an event's place cannot be read: " + e.flaw());
    }
  }

  /** For the {@link #PLACED_COLUMNS} of an event that may be waiting. */
  static void verify(Row row) {
    if (row.bytes(2) == null) event(row);
    else placed(row);
  }

  /** What an event's hints and inherited citations turned out to mean. */
  static byte[] links(Placed placed) {
    WireWriter out = new WireWriter();
    writeOptional(placed.previous(), out);
    writeOptional(placed.target(), out);
    writeOptional(placed.power().equals(placed.room()) ? null : placed.power(), out);
    writeOptional(placed.membership(), out);
    WireWriter covered = new WireWriter().bytes(out.toBytes()).fixed(Long.BYTES, placed.time());
    placed.id().write(covered);
    placed.room().write(covered);
    return out.fixed(Integer.BYTES, Checksum.of(covered)).toBytes();
  }

  static EventId id(Row row, int column) {
    byte[] bytes = required(row, column);
    if (bytes.length != EventId.BYTES) throw StorageException.damaged("an id has the wrong length");
    return EventId.fromBytes(bytes);
  }

  private static byte[] required(Row row, int column) {
    byte[] bytes = row.bytes(column);
    if (bytes == null) throw StorageException.damaged("a value is missing");
    return bytes;
  }

  private static void writeOptional(@Nullable EventId id, WireWriter out) {
    out.bool(id != null);
    if (id != null) id.write(out);
  }

  private static @Nullable EventId optionalId(WireReader in) {
    return in.bool() ? EventId.read(in) : null;
  }
}
