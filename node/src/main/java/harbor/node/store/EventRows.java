package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of placed events. The bytes must hash to the id.
 *
 * <p>A row must not grow when its text is erased, or SQLite would move its neighbours to other
 * pages and leave copies of them behind. A stub can be 13 bytes longer than its event, so its row
 * leaves out an id that the stub itself gives.
 */
final class EventRows implements RowFormat<EventRows.Arrived> {
  /**
   * @param follows for talk, the positions of its device's earlier talk that it links to or names
   */
  record Arrived(Placed placed, long arrival, List<Integer> follows) {}

  private static final int CACHED_BYTES_MAX = 1_024;

  @Override
  public String table() {
    return "events";
  }

  @Override
  public boolean isLog() {
    return true;
  }

  @Override
  public List<String> columns() {
    return List.of("id", "clock", "bytes", "room", "time", "links", "arrival", "follows");
  }

  @Override
  public @Nullable Object[] values(Arrived record) {
    Placed placed = record.placed();
    Event event = placed.event();
    return new @Nullable Object[] {
      event.id().toBytes(),
      event.clock(),
      event.bytes(),
      event.isStub() && placed.room().equals(EventId.VENUE) ? null : placed.room().toBytes(),
      placed.time(),
      links(placed),
      record.arrival(),
      record.follows().isEmpty() ? null : writeFollows(record, new WireWriter()).toBytes()
    };
  }

  @Override
  public Arrived read(Database.Row row) {
    Event event = event(row);
    EventId room = event.isStub() && row.bytes(3) == null ? EventId.VENUE : id(row, 3);
    WireReader in = new WireReader(required(row, 5));
    EventId previous = optionalId(in);
    EventId target = optionalId(in);
    EventId power = optionalId(in);
    EventId membership =
        isErasedTalk(event) ? ((RoomEvent) event).citations().membership() : optionalId(in);
    long time = row.number(4);
    Placed placed =
        new Placed(event, room, time, previous, target, power == null ? room : power, membership);
    byte[] follows = row.bytes(7);
    return new Arrived(
        placed,
        row.number(6),
        follows == null
            ? List.of()
            : new WireReader(follows).list(follows.length, WireReader::varint));
  }

  @Override
  public byte[] entry(Arrived record) {
    return PlacedIndex.entryOf(record);
  }

  @Override
  public boolean fits(Arrived record, byte[] entry) {
    return PlacedIndex.isEntryOf(record, entry);
  }

  @Override
  public boolean isWorthCaching(Arrived record) {
    return isSmall(record.placed().event());
  }

  /**
   * Whether a row, with its checksum and position, is as it was written, and is of the event that
   * an entry names. That shows whatever a disk can do to it, and no event need be decoded.
   */
  static boolean isAsWritten(Database.Row row, byte[] entry) {
    byte[] id = row.bytes(0);
    if (id == null || entry.length < id.length || id.length != EventId.BYTES) return false;
    @Nullable Object[] values = {
      id,
      row.number(1),
      row.bytes(2),
      row.bytes(3),
      row.number(4),
      row.bytes(5),
      row.number(6),
      row.bytes(7)
    };
    return Checksum.ofRow(row.number(9), values) == row.number(8)
        && EventId.fromBytes(id).equals(EventId.read(new WireReader(entry)));
  }

  static WireWriter writeFollows(Arrived record, WireWriter out) {
    return out.list(record.follows(), (position, same) -> same.varint(position));
  }

  static boolean isSmall(Event event) {
    return event.bytes().length <= CACHED_BYTES_MAX;
  }

  /** From a row that begins with an id, a clock and bytes. */
  static Event event(Database.Row row) {
    Event event = Event.decode(required(row, 2));
    if (event.id().equals(id(row, 0))) return event;
    throw StorageException.damaged("an event does not match its id");
  }

  /** What an event's hints and inherited citations turned out to mean. */
  static byte[] links(Placed placed) {
    WireWriter out = new WireWriter();
    writeOptional(placed.previous(), out);
    writeOptional(placed.target(), out);
    writeOptional(placed.power().equals(placed.room()) ? null : placed.power(), out);
    if (!isErasedTalk(placed.event())) writeOptional(placed.membership(), out);
    return out.toBytes();
  }

  private static boolean isErasedTalk(Event event) {
    return event.isStub() && event.isTalk();
  }

  static EventId id(Database.Row row, int column) {
    byte[] bytes = required(row, column);
    if (bytes.length != EventId.BYTES) throw StorageException.damaged("an id has the wrong length");
    return EventId.fromBytes(bytes);
  }

  private static byte[] required(Database.Row row, int column) {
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
