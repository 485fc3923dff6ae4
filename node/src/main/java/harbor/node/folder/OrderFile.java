package harbor.node.folder;

import harbor.node.store.StorageException;
import harbor.node.time.OrderMarks;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Order marks in a file of records: a key, a value and a checksum. A record lies within one sector
 * and is overwritten in place, so a change takes one sync, and a power cut leaves the old value or
 * the new. A damaged record is skipped, since the store still knows what it holds.
 *
 * <p>The file records its own inode and time of birth, by which a copy is known. Neither changes
 * with a write, a power cut or a change of owner, as its other times do. A copy that is written in
 * place keeps both, and is known by the {@link FolderStamp}.
 */
public final class OrderFile extends OrderMarks {
  private static final int RECORD_BYTES = EventId.BYTES + Long.BYTES + Integer.BYTES;

  private final Path path;
  private final Map<EventId, Integer> positions = new HashMap<>();
  private final Set<EventId> unsynced = new LinkedHashSet<>();
  private final Set<EventId> unwritten = new LinkedHashSet<>();
  private final @Nullable FolderStamp stamp;
  private final boolean isCopy;
  private boolean isIdentified;
  private boolean hasWritten;
  private int end;

  /** It writes nothing yet, so a node can start on a full disk. */
  public OrderFile(Path path) throws IOException {
    this(path, true, null);
  }

  /**
   * @param isBesideStore whether the store is in the same folder, and would be copied with it
   * @param stamp null where nobody can write a copy over the folder, as in an app's
   */
  OrderFile(Path path, boolean isBesideStore, @Nullable FolderStamp stamp) throws IOException {
    this.path = path;
    this.stamp = stamp;
    byte[] content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    for (; end + RECORD_BYTES <= content.length; end += RECORD_BYTES) {
      byte[] record = Arrays.copyOfRange(content, end, end + RECORD_BYTES);
      EventId key = EventId.fromBytes(Arrays.copyOf(record, EventId.BYTES));
      long value = ByteBuffer.wrap(record).getLong(EventId.BYTES);
      if (!Arrays.equals(record, encode(key, value))) continue;
      super.put(key, value);
      positions.put(key, end);
    }
    isCopy = isBesideStore && has(FILE_IDENTITY) && (!isOriginal() || isOverwritten());
    if (stamp != null && stamp.held() > Math.max(0, get(HELD_COUNT))) catchUpWith(stamp);
  }

  /** A copy or a power cut has set the records back. Only the store's count can tell which. */
  private void catchUpWith(FolderStamp newer) {
    put(HELD_COUNT, newer.held());
    change(LOG_END, 0);
  }

  /** A copy from before the first stamp brings none along, and does not know of the one here. */
  private boolean isOverwritten() {
    return stamp != null && stamp.count() > (has(FILE_STAMPED) ? 1 : 0);
  }

  /** A file system may give a deleted file's inode to its copy, but not its time of birth. */
  private boolean isOriginal() throws IOException {
    return inode() == get(FILE_IDENTITY)
        && (get(FILE_BIRTH) == 0 || attributes().creationTime().toMillis() == get(FILE_BIRTH));
  }

  /** Where the system keeps no time of birth, it gives that of the last write. */
  private void identify() throws IOException {
    BasicFileAttributes times = attributes();
    isIdentified = !times.creationTime().equals(times.lastModifiedTime());
    change(FILE_IDENTITY, inode());
    change(FILE_BIRTH, isIdentified ? times.creationTime().toMillis() : 0);
  }

  private void change(EventId key, long value) {
    if (get(key) != value) put(key, value);
  }

  /** The device's number may change at a reboot, so it is left out. */
  private long inode() throws IOException {
    try {
      return (Long) Files.getAttribute(path, "unix:ino");
    } catch (UnsupportedOperationException | IllegalArgumentException notUnix) {
      return 0;
    }
  }

  private BasicFileAttributes attributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }

  @Override
  public boolean isCopy() {
    return isCopy;
  }

  @Override
  public void put(EventId key, long value) {
    super.put(key, value);
    unsynced.add(key);
    unwritten.add(key);
    if (positions.putIfAbsent(key, end) == null) end += RECORD_BYTES;
  }

  @Override
  public void sync() {
    if (!unsynced.isEmpty()) write(true);
  }

  @Override
  public void flush() {
    if (stamp != null && has(HELD_COUNT)) change(FILE_STAMPED, 1);
    // A power cut must not leave a copy's new identity without the doubt that it has raised, nor a
    // stamp without its record.
    if (!unwritten.isEmpty()) write((isCopy && !hasWritten) || unsynced.contains(FILE_STAMPED));
    if (stamp != null && has(FILE_STAMPED) && (hasWritten || !isCopy)) stamp.renew(get(HELD_COUNT));
  }

  private void write(boolean syncs) {
    try {
      if (!Files.exists(path)) PrivateFiles.write(path, new byte[0]);
      if (has(HELD_COUNT) && !isIdentified) identify();
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        // A sync that failed may have cost the system what was written before it.
        for (EventId key : syncs ? unsynced : unwritten) {
          file.seek(positions.getOrDefault(key, end));
          file.write(encode(key, get(key)));
        }
        if (syncs) file.getFD().sync();
      }
      unwritten.clear();
      hasWritten = true;
      if (syncs) unsynced.clear();
    } catch (IOException e) {
      throw new StorageException(
          StorageException.Reason.FULL, "the system refuses to write " + path, e);
    }
  }

  private static byte[] encode(EventId key, long value) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).put(key.toBytes()).putLong(value);
    CRC32 checksum = new CRC32();
    checksum.update(record.array(), 0, record.position());
    return record.putInt((int) checksum.getValue()).array();
  }
}
