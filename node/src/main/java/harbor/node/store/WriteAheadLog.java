package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds damage in SQLite's log (sqlite.org/fileformat.html, section 4). SQLite takes the first bad
 * frame for the end of a write that a crash tore, and silently drops every commit from there on.
 *
 * <p>Each frame's checksum continues that of the frame before, and nothing is written after a
 * commit until it is synced. So a frame that continues a commit proves that all before it was once
 * whole on the disk. The last commit has no such proof, and is left to {@link
 * CommitMarkingDatabase}.
 */
final class WriteAheadLog {
  static final int HEADER_BYTES = 32;
  static final int FRAME_HEADER_BYTES = 24;

  static final int HEADER_SALT_AT = 16;
  static final int HEADER_SUM_AT = 24;
  static final int FRAME_PAGE_AT = 0;
  static final int FRAME_COMMIT_AT = 4;
  static final int FRAME_SALT_AT = 8;
  static final int FRAME_SUM_AT = 16;

  private @Nullable ByteBuffer committedFirstPage;

  private WriteAheadLog() {}

  /**
   * Call this before SQLite sees the log, since it would overwrite the evidence.
   *
   * @return the database's first page as the log's sound commits leave it, or null if none wrote it
   */
  static @Nullable ByteBuffer inspect(Path log, int pageBytes) {
    WriteAheadLog reader = new WriteAheadLog();
    try (DataInputStream in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(log)))) {
      reader.readToDamage(in, pageBytes);
      throw lostCommits(log);
    } catch (NoSuchFileException | EOFException sound) {
      // There is no log, or all of it was read.
      return reader.committedFirstPage;
    } catch (IOException e) {
      throw new StorageException(Reason.FAILED, "cannot read " + log + ": " + e.getMessage(), e);
    }
  }

  static StorageException lostCommits(Path log) {
    return StorageException.damaged(log + " has lost commits that were confirmed");
  }

  private void readToDamage(DataInputStream in, int pageBytes) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    in.readFully(header.array());
    ByteOrder order = (header.get(3) & 1) == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    long previousSum = header.getLong(HEADER_SUM_AT);
    boolean headerIsSound = sum(0, header, 0, HEADER_SUM_AT, order) == previousSum;
    boolean broken = !headerIsSound;
    boolean afterCommit = false;
    ByteBuffer firstPage = null;
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + pageBytes);
    while (true) {
      in.readFully(frame.array());
      // Frames with another salt are left from before the log was started afresh.
      boolean current =
          !headerIsSound || frame.getLong(FRAME_SALT_AT) == header.getLong(HEADER_SALT_AT);
      long sum = frameSum(previousSum, frame, order);
      previousSum = frame.getLong(FRAME_SUM_AT);
      if (!current || sum != previousSum) broken = true;
      else if (broken && afterCommit) return;
      afterCommit = frame.getInt(FRAME_COMMIT_AT) != 0;
      if (broken) continue;
      if (frame.getInt(FRAME_PAGE_AT) == 1) firstPage = pageOf(frame.array());
      if (afterCommit) committedFirstPage = firstPage;
    }
  }

  private static ByteBuffer pageOf(byte[] frame) {
    return ByteBuffer.wrap(Arrays.copyOfRange(frame, FRAME_HEADER_BYTES, frame.length));
  }

  /**
   * Whether the frame is as it was written, straight after one with that checksum. Its salt is not
   * covered. Either byte order counts, since the log's header may be damaged.
   */
  static boolean continues(long previousSum, ByteBuffer frame) {
    long sum = frame.getLong(FRAME_SUM_AT);
    return sum == frameSum(previousSum, frame, ByteOrder.LITTLE_ENDIAN)
        || sum == frameSum(previousSum, frame, ByteOrder.BIG_ENDIAN);
  }

  private static long frameSum(long previousSum, ByteBuffer frame, ByteOrder order) {
    long sum = sum(previousSum, frame, 0, FRAME_SALT_AT, order);
    return sum(sum, frame, FRAME_HEADER_BYTES, frame.capacity(), order);
  }

  private static long sum(long start, ByteBuffer bytes, int from, int to, ByteOrder order) {
    ByteBuffer words = bytes.duplicate().order(order);
    int first = (int) (start >>> 32);
    int second = (int) start;
    for (int at = from; at < to; at += 8) {
      first += words.getInt(at) + second;
      second += words.getInt(at + 4) + first;
    }
    return (long) first << 32 | second & 0xffffffffL;
  }
}
