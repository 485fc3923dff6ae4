package harbor.node.folder;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;

/**
 * Copies the store of a node that another process may be running.
 *
 * <p>SQLite only appends to its log, and only writes to the database what the log holds, until it
 * starts the log afresh under a new header. So the database, then the log, copied under one and the
 * same header, are as good as what a crash leaves. The witness of the last commit goes first, so
 * that it is never ahead of them.
 *
 * <p>A log that was started afresh is written over the old one. If the writer overtakes the copier
 * there, the copy has old frames and then new commits, which looks like damage. So the copy is cut
 * where it no longer matches the log: what was committed before it began has not changed.
 */
public final class Snapshot {
  private static final int LOG_HEADER_BYTES = 32;
  private static final int ATTEMPTS_MAX = 20;

  private static final int BLOCK_BYTES = 1 << 16;

  interface Copier {
    void copy(Path from, Path to) throws IOException;
  }

  private Snapshot() {}

  /** Both are data folders. No node may run in the second, nor in the first in this process. */
  public static void copyStore(Path from, Path to) throws IOException {
    copyStore(from, to, Snapshot::mirror);
  }

  static void copyStore(Path from, Path to, Copier logCopier) throws IOException {
    Path database = from.resolve(DataFolder.DATABASE);
    Path log = from.resolve(DataFolder.LOG);
    if (!Files.exists(database)) throw new IOException(from + " holds no node's history");
    PrivateFiles.makeFolder(to.resolve(DataFolder.STORE));
    mirror(from.resolve(DataFolder.WITNESS), to.resolve(DataFolder.WITNESS));
    for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
      byte[] header = headerOf(log);
      FileTime changed = Files.getLastModifiedTime(database);
      Files.copy(database, to.resolve(DataFolder.DATABASE), REPLACE_EXISTING);
      logCopier.copy(log, to.resolve(DataFolder.LOG));
      cutWhereItDiffers(to.resolve(DataFolder.LOG), log);
      // Each purge leaves the log empty, so two empty ones do not show that none came between.
      boolean wasEmpty = Arrays.equals(header, new byte[LOG_HEADER_BYTES]);
      if (wasEmpty && !changed.equals(Files.getLastModifiedTime(database))) continue;
      if (Arrays.equals(header, headerOf(log))) return;
    }
    throw new IOException("the node in " + from + " is too busy to be copied: try again");
  }

  private static void mirror(Path from, Path to) throws IOException {
    try {
      Files.copy(from, to, REPLACE_EXISTING);
    } catch (NoSuchFileException e) {
      Files.deleteIfExists(to);
    }
  }

  private static void cutWhereItDiffers(Path copy, Path log) throws IOException {
    long same = 0;
    try (InputStream one = Files.newInputStream(copy);
        InputStream other = Files.newInputStream(log)) {
      byte[] copied = new byte[BLOCK_BYTES];
      byte[] present = new byte[BLOCK_BYTES];
      for (int at = BLOCK_BYTES; at == BLOCK_BYTES; same += at) {
        int count = Math.min(one.read(copied), other.read(present));
        at = 0;
        while (at < count && copied[at] == present[at]) at++;
      }
    } catch (NoSuchFileException e) {
      // There is no log, or there is none any more, which the check of its header will notice.
      return;
    }
    try (FileChannel file = FileChannel.open(copy, StandardOpenOption.WRITE)) {
      file.truncate(same);
    }
  }

  /** All zeros if there is none. */
  private static byte[] headerOf(Path log) throws IOException {
    byte[] header = new byte[LOG_HEADER_BYTES];
    try (InputStream in = Files.newInputStream(log)) {
      return in.read(header) == header.length ? header : new byte[LOG_HEADER_BYTES];
    } catch (NoSuchFileException e) {
      return header;
    }
  }
}
