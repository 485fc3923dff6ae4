package harbor.node.folder;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file, such as {@code order.17.6440}, whose name has a serial number and the count of the
 * store's events. A copy that is written over the folder replaces every file's content, and deletes
 * no name. So it leaves its own stamp beside the newer one, or at least a count beyond its store's.
 * A rename is atomic and follows the commit, so a power cut leaves neither, and it needs no sync.
 */
final class FolderStamp {
  /** A program that lists a running node's folder should rarely find a name gone. */
  private static final long RENAME_NANOS_MIN = 1_000_000_000;

  private static final Pattern NUMBERS = Pattern.compile("([0-9]{1,18})(?:\\.([0-9]{1,18}))?");
  private static final long HELD_MAX = 999_999_999_999_999_999L;

  private final Path folder;
  private final String prefix;
  private final Deque<Path> files = new ArrayDeque<>();
  private long serial;
  private long held;
  private long renamedAt = System.nanoTime() - RENAME_NANOS_MIN;
  private boolean isOfThisRun;

  FolderStamp(Path beside) throws IOException {
    this.folder = PrivateFiles.parentOf(beside);
    this.prefix = beside.getFileName() + ".";
    if (!Files.isDirectory(folder)) return;
    try (DirectoryStream<Path> found = Files.newDirectoryStream(folder, prefix + "*")) {
      for (Path each : found) {
        Matcher name = NUMBERS.matcher(each.getFileName().toString().substring(prefix.length()));
        if (!name.matches()) continue;
        files.add(each);
        serial = Math.max(serial, Long.parseLong(name.group(1)));
        if (name.group(2) != null) held = Math.max(held, Long.parseLong(name.group(2)));
      }
    }
  }

  int count() {
    return files.size();
  }

  /** The highest count that a stamp has, or 0. */
  long held() {
    return held;
  }

  /** Leaves one stamp with a new name, if that is due. Only a count that rises may lag. */
  void renew(long heldCount) {
    long due = Math.max(0, Math.min(heldCount, HELD_MAX));
    if (isOfThisRun && due == held) return;
    if (due >= held && System.nanoTime() - renamedAt < RENAME_NANOS_MIN) return;
    renamedAt = System.nanoTime();
    Path next = folder.resolve(prefix + (serial + 1) + "." + due);
    try {
      for (; files.size() > 1; files.remove()) Files.deleteIfExists(files.element());
      if (files.isEmpty() || !Files.exists(files.element())) PrivateFiles.write(next, new byte[0]);
      else Files.move(files.element(), next, StandardCopyOption.ATOMIC_MOVE);
      files.clear();
      files.add(next);
      serial++;
      held = due;
      isOfThisRun = true;
    } catch (IOException full) {
      // No write depends on the stamp, and a later call tries again.
    }
  }
}
