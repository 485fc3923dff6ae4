package harbor.node.store;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Room that a store keeps on its disk, as a file of filler, so that it can erase once the disk is
 * full. It is enough to copy the whole log into the store's file, and for a small commit besides.
 */
final class Reserve {
  private static final Logger LOG = LoggerFactory.getLogger(Reserve.class);
  private static final int COMMIT_BYTES = 1 << 20;
  private static final int STEP_BYTES = 1 << 16;

  /** Talk comes first on a disk that has less than this to spare. */
  private static final long LEFT_FREE_BYTES = 4 << 20;

  private final File file;
  private final File store;
  private final File log;
  private boolean isReleased;

  Reserve(Path store) {
    this.store = store.toFile();
    file = store.resolveSibling(store.getFileName() + "-reserve").toFile();
    log = Sqlite.logOf(store).toFile();
  }

  /** Returns false if the log has outgrown what the disk can keep room for. */
  boolean topUp() {
    long lacking = neededBytes() - file.length();
    if (lacking > 0 && store.getUsableSpace() - lacking >= LEFT_FREE_BYTES) add(lacking);
    return Math.min(log.length(), neededBytes() - file.length()) <= COMMIT_BYTES / 4;
  }

  void release() {
    isReleased |= file.delete();
  }

  /**
   * However little that leaves. A store of some size has had one, which a kill may have cost it.
   */
  void retake() {
    if (isReleased || store.length() > LEFT_FREE_BYTES) add(neededBytes());
    isReleased = false;
  }

  private long neededBytes() {
    return log.length() + COMMIT_BYTES;
  }

  private void add(long bytes) {
    // A file system that compresses would keep no room for zeros.
    Random noise = new Random(file.length());
    byte[] filler = new byte[STEP_BYTES];
    try (OutputStream out = new FileOutputStream(file, true)) {
      for (long left = bytes; left > 0; left -= STEP_BYTES) {
        noise.nextBytes(filler);
        out.write(filler);
      }
    } catch (IOException e) {
      LOG.debug("the reserve stays short until there is room: {}", e.toString());
    }
  }
}
