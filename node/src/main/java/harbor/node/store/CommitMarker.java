package harbor.node.store;

import harbor.node.store.StorageException.Reason;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds the number of a commit that was synced. It is written after the commit and
 * before the confirmation, so a power cut leaves it neither ahead of the log nor behind what was
 * confirmed. If it is empty or torn it only says less.
 */
final class CommitMarker {
  private static final int BYTES = 2 * Integer.BYTES;

  private final Path path;
  private @Nullable RandomAccessFile file;

  CommitMarker(Path path) {
    this.path = path;
  }

  /** Empty if the file is missing or fails its checksum. */
  OptionalInt read() {
    try {
      byte[] content = Arrays.copyOf(Files.readAllBytes(path), BYTES);
      int commit = ByteBuffer.wrap(content).getInt();
      return Arrays.equals(content, encode(commit)) ? OptionalInt.of(commit) : OptionalInt.empty();
    } catch (NoSuchFileException e) {
      return OptionalInt.empty();
    } catch (IOException e) {
      throw new StorageException(Reason.FAILED, "cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  void write(int commit) throws IOException {
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "rwd");
      Sqlite.syncEntries(Objects.requireNonNull(path.getParent()));
    }
    file.seek(0);
    file.write(encode(commit));
  }

  void close() throws IOException {
    if (file != null) file.close();
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  private static byte[] encode(int commit) {
    byte[] number = ByteBuffer.allocate(Integer.BYTES).putInt(commit).array();
    int checksum = Checksum.of(new WireWriter().bytes(number));
    return ByteBuffer.allocate(BYTES).put(number).putInt(checksum).array();
  }
}
