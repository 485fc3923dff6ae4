package harbor.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events out of a store that SQLite cannot be trusted to open. It searches every page of
 * the file and of its log for their rows (sqlite.org/fileformat.html), whatever the page says of
 * itself, so damage costs only the events that it hit. A row counts if its bytes hash to its id, or
 * to its checksum. Nothing is written.
 */
public final class Salvage {
  private static final int PAGE = Sqlite.PAGE_BYTES;
  private static final int FRAME = WriteAheadLog.FRAME_HEADER_BYTES + PAGE;
  private static final int TABLE_LEAF = 0x0d;
  private static final int TABLE_INTERIOR = 0x05;
  private static final int CELL_COUNT_AT = 3;
  private static final int CELLS_AT = 8;
  private static final int LOCAL_MAX = PAGE - 35;
  private static final int LOCAL_MIN = (PAGE - 12) * 32 / 255 - 23;
  private static final int ROW_BYTES_MAX = 1 << 20;
  private static final int BLOB_TYPES_FROM = 12;
  private static final int ID_TYPE = BLOB_TYPES_FROM + 2 * EventId.BYTES;
  private static final int SCHEMA_VERSION_AT = 60;
  private static final int ONE_TYPE = 9;
  private static final int[] INTEGER_BYTES = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0};

  private record Page(int number, RandomAccessFile file, long at) {
    /** A page of the database file lies where its number says. */
    boolean isFrame() {
      return at != (number - 1L) * PAGE;
    }

    ByteBuffer read() throws IOException {
      return Salvage.read(file, at, PAGE);
    }
  }

  /**
   * @param commits whether its header says that it ends a commit
   * @param isSound see {@link WriteAheadLog#continues}
   */
  private record Frame(Page page, boolean commits, long salt, boolean isSound) {}

  /** By number, as of the commit that is being read. */
  private final Map<Integer, Page> pages = new HashMap<>();

  /** For the pages of that commit, the version that each has replaced. */
  private final Map<Page, Page> replaced = new HashMap<>();

  /** Its frames that hold the rest of a long row. Their headers may give a wrong number. */
  private final List<Page> overflows = new ArrayList<>();

  private final List<Event> events;
  private final Map<EventId, Integer> indexes = new HashMap<>();

  private final Set<DeviceId> owners = new HashSet<>();

  private final BiConsumer<String, String> notes;

  /** The highest number of a commit so far: see {@link CommitMarkingDatabase}. */
  private @Nullable Integer newest;

  /** By the row's number. */
  private final NavigableMap<Long, OwnEvent> own = new TreeMap<>();

  /** Pages are numbered from 1. */
  private int lastOwnPage;

  /**
   * A confirmed commit has a damaged frame, so an old version of any page may pass for its last.
   */
  private boolean hasBrokenCommit;

  private final boolean takesOnlyEnrolments;

  private Salvage(
      List<Event> events, BiConsumer<String, String> notes, boolean takesOnlyEnrolments) {
    this.notes = notes;
    this.takesOnlyEnrolments = takesOnlyEnrolments;
    this.events = events;
  }

  /**
   * @param own the records of the events that came in at this node, as far as they could be read
   * @param hasAllOwn whether those are all, so that any other event came from another node
   * @param owners the device whose enrolment is the first row, since a node stores its own before
   *     anything else. Damage may leave none, or several
   */
  public record Finds(
      List<Event> events, List<OwnEvent> own, boolean hasAllOwn, Set<DeviceId> owners) {}

  /** Either the file or its log may be gone. */
  public static Finds of(Path database) throws IOException {
    return of(database, new ArrayList<>(), (name, value) -> {});
  }

  /**
   * @param events an empty list to hold them, which for a large store should be on the disk
   * @param notes gets every value that is found, old ones too: the file's, and then the log's
   */
  public static Finds of(Path database, List<Event> events, BiConsumer<String, String> notes)
      throws IOException {
    return find(database, new Salvage(events, notes, false));
  }

  /** They tell whose venue's store it is, and fit in memory. */
  public static List<Enrolment> enrolmentsIn(Path database) throws IOException {
    List<Enrolment> enrolments = new ArrayList<>();
    for (Event each :
        find(database, new Salvage(new ArrayList<>(), (name, value) -> {}, true)).events())
      enrolments.add((Enrolment) each);
    return enrolments;
  }

  private static Finds find(Path database, Salvage salvage) throws IOException {
    try (RandomAccessFile file = openIfThere(database);
        RandomAccessFile log = openIfThere(Sqlite.logOf(database))) {
      if (file == null && log == null) throw new NoSuchFileException(database.toString());
      if (file != null) salvage.takeFile(file);
      if (log != null) salvage.takeLog(log, new CommitMarker(Sqlite.witnessOf(database)).read());
      return salvage.finds();
    }
  }

  private Finds finds() throws IOException {
    return new Finds(events, new ArrayList<>(own.values()), hasAllOwn(), owners);
  }

  /** Their numbers have no gaps, and the page with the last one is whole and ends its table. */
  private boolean hasAllOwn() throws IOException {
    Page last = pages.get(lastOwnPage);
    if (hasBrokenCommit || own.isEmpty() || last == null || own.lastKey() != own.size())
      return false;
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

  private static @Nullable RandomAccessFile openIfThere(Path path) throws IOException {
    return Files.exists(path) ? new RandomAccessFile(path.toFile(), "r") : null;
  }

  private void takeFile(RandomAccessFile file) throws IOException {
    List<Page> all = new ArrayList<>();
    for (long at = 0; at < file.length(); at += PAGE) all.add(new Page(all.size() + 1, file, at));
    newest = commitNumberIn(all);
    takeCommit(all);
  }

  /**
   * Frames that no commit ends belong to messages that were refused, or to a commit whose end is
   * damaged. So does a commit that lacks the page with its number, since a shorter one is written
   * over the start of one that failed. They are taken if a newer commit follows them, or if the
   * witness knows of one.
   *
   * <p>A damaged header must not split a commit, or its second part would pass for such a rest, and
   * a long row would be parted from its overflow pages. So only a sound frame closes a commit, and
   * a salt that differs in one frame alone, or in a sound one, begins no older run of frames.
   */
  private void takeLog(RandomAccessFile log, OptionalInt confirmed) throws IOException {
    List<Frame> frames = framesOf(log);
    List<Page> written = new ArrayList<>();
    List<Page> unended = new ArrayList<>();
    long salt = read(log, 0, WriteAheadLog.HEADER_BYTES).getLong(WriteAheadLog.HEADER_SALT_AT);
    boolean followsCommit = false;
    for (int i = 0; i < frames.size(); i++) {
      Frame frame = frames.get(i);
      if (frame.isSound() || frame.salt() == salt) {
        salt = frame.salt();
      } else if (i + 1 < frames.size() && frames.get(i + 1).salt() == salt) {
        hasBrokenCommit = true;
      } else {
        salt = frame.salt();
        unended.addAll(written);
        written.clear();
        followsCommit = false;
      }
      written.add(frame.page());
      if (!frame.commits()) continue;
      Integer commit = commitNumberIn(written);
      if (commit == null && followsCommit && confirmed.isPresent()) {
        unended.addAll(written);
        written.clear();
        continue;
      }
      if (!frame.isSound()) {
        // The commit may end here or go on, so its frames are read now, and again with the next.
        takeCommit(written);
        continue;
      }
      followsCommit |= commit != null;
      if (commit != null && isNew(commit)) {
        newest = commit;
        hasBrokenCommit |= !unended.isEmpty();
        written.addAll(0, unended);
        unended.clear();
      }
      takeCommit(written);
      written.clear();
    }
    unended.addAll(written);
    if (!confirmed.isPresent() || !isNew(confirmed.getAsInt())) return;
    hasBrokenCommit = true;
    takeCommit(unended);
  }

  private static List<Frame> framesOf(RandomAccessFile log) throws IOException {
    List<Frame> frames = new ArrayList<>();
    long previousSum =
        read(log, 0, WriteAheadLog.HEADER_BYTES).getLong(WriteAheadLog.HEADER_SUM_AT);
    for (long at = WriteAheadLog.HEADER_BYTES;
        at + WriteAheadLog.FRAME_HEADER_BYTES < log.length();
        at += FRAME) {
      ByteBuffer frame = read(log, at, FRAME);
      int number = frame.getInt(WriteAheadLog.FRAME_PAGE_AT);
      frames.add(
          new Frame(
              new Page(number, log, at + WriteAheadLog.FRAME_HEADER_BYTES),
              frame.getInt(WriteAheadLog.FRAME_COMMIT_AT) != 0 && at + FRAME <= log.length(),
              frame.getLong(WriteAheadLog.FRAME_SALT_AT),
              WriteAheadLog.continues(previousSum, frame)));
      previousSum = frame.getLong(WriteAheadLog.FRAME_SUM_AT);
    }
    return frames;
  }

  /** What is cut off reads as zeros. */
  private static ByteBuffer read(RandomAccessFile file, long at, int count) throws IOException {
    byte[] bytes = new byte[count];
    file.seek(at);
    file.readFully(bytes, 0, (int) Math.min(count, file.length() - at));
    return ByteBuffer.wrap(bytes);
  }

  private boolean isNew(int commit) {
    return newest == null || commit - newest > 0;
  }

  private static @Nullable Integer commitNumberIn(List<Page> written) throws IOException {
    Integer commit = null;
    for (Page each : written) {
      if (each.number() == 1) commit = each.read().getInt(SqliteDriver.APPLICATION_ID_AT);
    }
    return commit;
  }

  private void takeCommit(List<Page> written) throws IOException {
    replaced.clear();
    overflows.clear();
    for (Page each : written) {
      Page old = pages.put(each.number(), each);
      if (old != null) replaced.put(each, old);
      // Such a page begins with the number of the next, and any other with its type.
      if (each.isFrame() && each.read().get(0) == 0) overflows.add(each);
    }
    for (Page each : written) {
      ByteBuffer page = each.read();
      if (page.get(0) == TABLE_LEAF && !takesOnlyEnrolments) {
        for (ByteBuffer cell : cellsOf(page, CELLS_AT)) takeCell(cell, each.number());
      }
      for (int at = 0; at + 1 < PAGE; at++) {
        if (page.get(at + 1) != ID_TYPE) continue;
        try {
          takeRow(page, at);
        } catch (BufferUnderflowException | IllegalArgumentException e) {
          // It is damaged, or no row of an event.
        }
      }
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
      ByteBuffer row = rowAt(cell, size, null, 0);
      takeNote(row.duplicate(), number);
      OwnEvent record = ownIn(row, number);
      if (record == null) return false;
      // A page may be an old version, and a delivery state only rises.
      own.merge(
          number,
          record,
          (one, other) -> one.delivery().compareTo(other.delivery()) > 0 ? one : other);
      if (number == own.lastKey()) lastOwnPage = pageNumber;
      return true;
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      // It is damaged, or a row of another table.
      return false;
    }
  }

  /**
   * A row begins with the length of its header, and the type of each column. An event's first three
   * columns are its id, its clock and its bytes.
   */
  private void takeRow(ByteBuffer page, int at) throws IOException {
    int headerBytes = page.get(at);
    page.position(at + 1);
    List<Integer> columnBytes = new ArrayList<>();
    int size = headerBytes;
    while (page.position() < at + headerBytes) {
      int type = length(varint(page));
      int bytes =
          type < INTEGER_BYTES.length ? INTEGER_BYTES[type] : length((type - BLOB_TYPES_FROM) / 2);
      columnBytes.add(bytes);
      size = length(size + bytes);
    }
    if (columnBytes.size() < 3 || columnBytes.get(1) > Long.BYTES) return;
    page.position(at);
    Event event = takeEvent(rowAt(page, size, null, 0), columnBytes);
    if (event instanceof Enrolment enrolment && isFirstRow(page, at))
      owners.add(enrolment.device());
    if (event != null) return;
    if (size <= LOCAL_MAX || size > Event.BYTES_MAX + PAGE) return;
    for (Page standIn : overflows) {
      for (int link = 0; link <= size / PAGE; link++) {
        page.position(at);
        if (takeEvent(rowAt(page, size, standIn, link), columnBytes) != null) return;
      }
    }
  }

  /** Its size and its number precede a row. Only the last byte of each has the top bit clear. */
  private static boolean isFirstRow(ByteBuffer page, int at) {
    return at >= 2 && page.get(at - 2) >= 0 && page.get(at - 1) == 1;
  }

  /** Returns the row's event, if that is now among the finds. */
  private @Nullable Event takeEvent(ByteBuffer row, List<Integer> columnBytes) {
    byte[] id = new byte[EventId.BYTES];
    byte[] bytes = new byte[columnBytes.get(2)];
    row.position(row.get(0));
    row.get(id).get(new byte[columnBytes.get(1)]).get(bytes);
    Integer known = indexes.get(EventId.fromBytes(id));
    if (known != null) return events.get(known);
    try {
      Event event = Event.decode(bytes);
      if (!event.id().equals(EventId.fromBytes(id))) return null;
      if (takesOnlyEnrolments && !(event instanceof Enrolment)) return event;
      indexes.put(event.id(), events.size());
      events.add(event);
      return event;
    } catch (Malformed | IllegalArgumentException damaged) {
      return null;
    }
  }

  /**
   * @param standIn is read as the row's overflow page of index {@code standInLink}, and as no other
   */
  private ByteBuffer rowAt(ByteBuffer page, int size, @Nullable Page standIn, int standInLink)
      throws IOException {
    int spread = LOCAL_MIN + (size - LOCAL_MIN) % (PAGE - Integer.BYTES);
    int local = size <= LOCAL_MAX ? size : spread <= LOCAL_MAX ? spread : LOCAL_MIN;
    byte[] row = new byte[size];
    page.get(row, 0, Math.min(local, page.remaining()));
    int next = local < size ? page.getInt() : 0;
    for (int at = local, link = 0; at < size; at += PAGE - Integer.BYTES, link++) {
      Page following = pages.get(next);
      if (standIn != null && link == standInLink) following = standIn;
      else if (standIn != null && standIn.equals(following)) following = replaced.get(standIn);
      if (following == null) break;
      ByteBuffer overflow = following.read();
      next = overflow.getInt();
      overflow.get(row, at, Math.min(size - at, overflow.remaining()));
    }
    return ByteBuffer.wrap(row);
  }

  /**
   * Its columns are its number, which is stored as null, its id, request, delivery and checksum.
   */
  private @Nullable OwnEvent ownIn(ByteBuffer row, long number) throws IOException {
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
    long checksum = integer(row, checksumType);
    EventId eventId = EventId.fromBytes(id);
    boolean isSound =
        checksum == Checksum.ofRow(number, id, transaction, delivery)
            || (checksum == PositionalTables.oldChecksum(eventId, transaction, delivery)
                && !isMigrated());
    return isSound ? OwnTable.recordOf(eventId, transaction, delivery) : null;
  }

  /** Its columns are its name, value and checksum. Only a text has an odd type above 12. */
  private void takeNote(ByteBuffer row, long number) {
    int headerBytes = length(varint(row));
    long nameType = varint(row);
    if (nameType < BLOB_TYPES_FROM || nameType % 2 == 0) return;
    long valueType = varint(row);
    int checksumType = length(varint(row));
    row.position(headerBytes);
    String name = text(row, nameType);
    String value = text(row, valueType);
    if (integer(row, checksumType) == Checksum.ofRow(number, name, value))
      notes.accept(name, value);
  }

  private static String text(ByteBuffer row, long type) {
    byte[] bytes = new byte[length((type - BLOB_TYPES_FROM) / 2)];
    row.get(bytes);
    return new String(bytes, UTF_8);
  }

  /** If so, records of an older schema lie only in free pages, and say nothing of what is last. */
  private boolean isMigrated() throws IOException {
    Page first = pages.get(1);
    return first != null && first.read().getInt(SCHEMA_VERSION_AT) == Schema.VERSION;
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
