package harbor.node.store;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the events out of a store that SQLite cannot be trusted to open. It looks at every page of
 * the file and of its log on its own (sqlite.org/fileformat.html), so damage costs only the rows
 * that it hit. A row counts if its bytes hash to its id. Nothing is written.
 */
public final class Salvage {
  private static final int PAGE = Sqlite.PAGE_BYTES;
  private static final int TABLE_LEAF = 0x0d;
  private static final int CELL_COUNT_AT = 3;
  private static final int CELLS_AT = 8;
  private static final int LOCAL_MAX = PAGE - 35;
  private static final int LOCAL_MIN = (PAGE - 12) * 32 / 255 - 23;
  private static final int ROW_BYTES_MAX = 1 << 20;
  private static final int BLOB_TYPES_FROM = 12;
  private static final int[] INTEGER_BYTES = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0};

  private record Page(RandomAccessFile file, long at) {
    ByteBuffer read() throws IOException {
      byte[] bytes = new byte[PAGE];
      file.seek(at);
      file.readFully(bytes);
      return ByteBuffer.wrap(bytes);
    }
  }

  /** By number, as of the commit that is being read. */
  private final Map<Integer, Page> pages = new HashMap<>();

  private final Map<EventId, Event> events = new LinkedHashMap<>();

  private Salvage() {}

  public static List<Event> eventsIn(Path database) throws IOException {
    Salvage salvage = new Salvage();
    Path logPath = Sqlite.logOf(database);
    try (RandomAccessFile file = new RandomAccessFile(database.toFile(), "r")) {
      Map<Integer, Page> all = new LinkedHashMap<>();
      for (long at = 0; at + PAGE <= file.length(); at += PAGE)
        all.put(all.size() + 1, new Page(file, at));
      salvage.takeCommit(all);
      if (Files.exists(logPath)) {
        try (RandomAccessFile log = new RandomAccessFile(logPath.toFile(), "r")) {
          salvage.takeLog(log);
        }
      }
    }
    return new ArrayList<>(salvage.events.values());
  }

  /** Frames that no commit follows are left out: their messages were refused. */
  private void takeLog(RandomAccessFile log) throws IOException {
    int frameBytes = WriteAheadLog.FRAME_HEADER_BYTES + PAGE;
    Map<Integer, Page> written = new LinkedHashMap<>();
    long salt = 0;
    for (long at = WriteAheadLog.HEADER_BYTES; at + frameBytes <= log.length(); at += frameBytes) {
      log.seek(at);
      int number = log.readInt();
      boolean commits = log.readInt() != 0;
      long frameSalt = log.readLong();
      if (frameSalt != salt) written.clear();
      salt = frameSalt;
      written.put(number, new Page(log, at + WriteAheadLog.FRAME_HEADER_BYTES));
      if (!commits) continue;
      takeCommit(written);
      written.clear();
    }
  }

  private void takeCommit(Map<Integer, Page> written) throws IOException {
    pages.putAll(written);
    for (Page each : written.values()) {
      ByteBuffer page = each.read();
      if (page.get(0) != TABLE_LEAF) continue;
      int cells = Math.min(page.getChar(CELL_COUNT_AT), (PAGE - CELLS_AT) / 2);
      for (int cell = 0; cell < cells; cell++) {
        try {
          page.position(page.getChar(CELLS_AT + 2 * cell));
          takeRow(rowAt(page));
        } catch (Malformed | BufferUnderflowException | IllegalArgumentException e) {
          // It is damaged, or a row of another table.
        }
      }
    }
  }

  private ByteBuffer rowAt(ByteBuffer page) throws IOException {
    int size = length(varint(page));
    varint(page); // The row's number.
    int spread = LOCAL_MIN + (size - LOCAL_MIN) % (PAGE - Integer.BYTES);
    int local = size <= LOCAL_MAX ? size : spread <= LOCAL_MAX ? spread : LOCAL_MIN;
    byte[] row = new byte[size];
    page.get(row, 0, local);
    int next = local < size ? page.getInt() : 0;
    for (int at = local; at < size; at += PAGE - Integer.BYTES) {
      Page following = pages.get(next);
      if (following == null) break;
      ByteBuffer overflow = following.read();
      next = overflow.getInt();
      overflow.get(row, at, Math.min(size - at, overflow.remaining()));
    }
    return ByteBuffer.wrap(row);
  }

  /** The first three columns of an event's row are its id, its clock and its bytes. */
  private void takeRow(ByteBuffer row) {
    int headerBytes = length(varint(row));
    if (varint(row) != BLOB_TYPES_FROM + 2 * EventId.BYTES) return;
    int clockType = length(varint(row));
    if (clockType >= INTEGER_BYTES.length) return;
    byte[] id = new byte[EventId.BYTES];
    byte[] bytes = new byte[length((varint(row) - BLOB_TYPES_FROM) / 2)];
    row.position(headerBytes);
    row.get(id).get(new byte[INTEGER_BYTES[clockType]]).get(bytes);
    if (events.containsKey(EventId.fromBytes(id))) return;
    Event event = Event.decode(bytes);
    if (event.id().equals(EventId.fromBytes(id))) events.put(event.id(), event);
  }

  private static int length(long value) {
    if (value < 0 || value > ROW_BYTES_MAX) throw new IllegalArgumentException("not a length");
    return (int) value;
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int i = 0; i < 8; i++) {
      int next = in.get();
      value = value << 7 | (next & 0x7f);
      if (next >= 0) return value;
    }
    return value << 8 | (in.get() & 0xff);
  }
}
