package harbor.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events out of a store that SQLite cannot be trusted to open. It looks at every page of
 * the file and of its log on its own (sqlite.org/fileformat.html), so damage costs only the rows
 * that it hit. A row counts if its bytes hash to its id, or to its checksum. Nothing is written.
 */
public final class Salvage {
  private static final int PAGE = Sqlite.PAGE_BYTES;
  private static final int TABLE_LEAF = 0x0d;
  private static final int TABLE_INTERIOR = 0x05;
  private static final int CELL_COUNT_AT = 3;
  private static final int CELLS_AT = 8;
  private static final int LOCAL_MAX = PAGE - 35;
  private static final int LOCAL_MIN = (PAGE - 12) * 32 / 255 - 23;
  private static final int ROW_BYTES_MAX = 1 << 20;
  private static final int BLOB_TYPES_FROM = 12;
  private static final int ONE_TYPE = 9;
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

  /** By the row's number. */
  private final NavigableMap<Long, OwnEvent> own = new TreeMap<>();

  /** Pages are numbered from 1. */
  private int lastOwnPage;

  private Salvage() {}

  /**
   * @param own the records of the events that came in at this node, as far as they could be read
   * @param hasAllOwn whether those are all, so that any other event came from another node
   */
  public record Finds(List<Event> events, List<OwnEvent> own, boolean hasAllOwn) {}

  public static Finds of(Path database) throws IOException {
    Salvage salvage = new Salvage();
    Path logPath = Sqlite.logOf(database);
    try (RandomAccessFile file = new RandomAccessFile(database.toFile(), "r")) {
      Map<Integer, Page> all = new LinkedHashMap<>();
      for (long at = 0; at + PAGE <= file.length(); at += PAGE)
        all.put(all.size() + 1, new Page(file, at));
      salvage.takeCommit(all);
      if (!Files.exists(logPath)) return salvage.finds();
      try (RandomAccessFile log = new RandomAccessFile(logPath.toFile(), "r")) {
        salvage.takeLog(log);
        return salvage.finds();
      }
    }
  }

  private Finds finds() throws IOException {
    return new Finds(new ArrayList<>(events.values()), new ArrayList<>(own.values()), hasAllOwn());
  }

  /** Their numbers have no gaps, and the page with the last one is whole and ends its table. */
  private boolean hasAllOwn() throws IOException {
    Page last = pages.get(lastOwnPage);
    if (own.isEmpty() || last == null || own.lastKey() != own.size()) return false;
    ByteBuffer leaf = last.read();
    if (leaf.get(0) != TABLE_LEAF) return false;
    List<ByteBuffer> cells = cellsOf(leaf, CELLS_AT);
    if (cells.isEmpty() || cells.size() != leaf.getChar(CELL_COUNT_AT)) return false;
    for (ByteBuffer cell : cells) if (!takeCell(cell, lastOwnPage)) return false;
    for (Page each : pages.values()) {
      ByteBuffer page = each.read();
      if (page.get(0) != TABLE_INTERIOR) continue;
      // The last child is named in the page's header, and each of the others in a cell.
      for (ByteBuffer cell : cellsOf(page, CELLS_AT + Integer.BYTES))
        if (cell.getInt() == lastOwnPage) return false;
    }
    return true;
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
    for (Map.Entry<Integer, Page> each : written.entrySet()) {
      ByteBuffer page = each.getValue().read();
      if (page.get(0) != TABLE_LEAF) continue;
      for (ByteBuffer cell : cellsOf(page, CELLS_AT)) takeCell(cell, each.getKey());
    }
  }

  /** A view of the page from each cell on. Those that would lie beyond it are left out. */
  private static List<ByteBuffer> cellsOf(ByteBuffer page, int pointersAt) {
    List<ByteBuffer> cells = new ArrayList<>();
    int count = Math.min(page.getChar(CELL_COUNT_AT), (PAGE - pointersAt) / 2);
    for (int i = 0; i < count; i++) {
      int at = page.getChar(pointersAt + 2 * i);
      if (at > PAGE - Integer.BYTES) continue;
      ByteBuffer cell = page.duplicate();
      cell.position(at);
      cells.add(cell);
    }
    return cells;
  }

  /** Returns whether it is a sound record of an own event. */
  private boolean takeCell(ByteBuffer cell, int pageNumber) throws IOException {
    try {
      int size = length(varint(cell));
      long number = varint(cell);
      ByteBuffer row = rowAt(cell, size);
      takeRow(row.duplicate());
      OwnEvent record = ownIn(row);
      if (record == null) return false;
      // A page may be an old version, and a delivery state only rises.
      own.merge(
          number,
          record,
          (one, other) -> one.delivery().compareTo(other.delivery()) > 0 ? one : other);
      if (number == own.lastKey()) lastOwnPage = pageNumber;
      return true;
    } catch (Malformed | BufferUnderflowException | IllegalArgumentException e) {
      // It is damaged, or a row of another table.
      return false;
    }
  }

  private ByteBuffer rowAt(ByteBuffer page, int size) throws IOException {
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

  /**
   * Its columns are its number, which is stored as null, its id, request, delivery and checksum.
   */
  private static @Nullable OwnEvent ownIn(ByteBuffer row) {
    int headerBytes = length(varint(row));
    if (varint(row) != 0 || varint(row) != BLOB_TYPES_FROM + 2 * EventId.BYTES) return null;
    long requestType = varint(row);
    int deliveryType = length(varint(row));
    int checksumType = length(varint(row));
    byte[] id = new byte[EventId.BYTES];
    byte[] request = new byte[requestType == 0 ? 0 : length((requestType - BLOB_TYPES_FROM) / 2)];
    row.position(headerBytes);
    row.get(id).get(request);
    long delivery = integer(row, deliveryType);
    String transaction = requestType == 0 ? null : new String(request, UTF_8);
    return SqlStore.ownIfSound(
        EventId.fromBytes(id), transaction, delivery, integer(row, checksumType));
  }

  private static long integer(ByteBuffer row, int type) {
    if (type >= INTEGER_BYTES.length) throw new IllegalArgumentException("not an integer");
    if (INTEGER_BYTES[type] == 0) return type == ONE_TYPE ? 1 : 0;
    long value = row.get();
    for (int i = 1; i < INTEGER_BYTES[type]; i++) value = value << 8 | (row.get() & 0xff);
    return value;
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
