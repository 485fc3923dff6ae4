package harbor.node.folder;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.TreeSet;

/**
 * An empty file, such as {@code order.17}, whose number rises as the store grows. A copy that is
 * written over the folder replaces every file's content, but leaves its own stamp beside the newer
 * one. A rename is atomic, so a power cut leaves one stamp, and needs no sync.
 */
final class FolderStamp {
  /** A program that lists a running node's folder should rarely find a name gone. */
  private static final long RENAME_NANOS_MIN = 1_000_000_000;

  private final Path folder;
  private final String prefix;
  private final TreeSet<Long> numbers = new TreeSet<>();
  private long renamedAt = System.nanoTime() - RENAME_NANOS_MIN;
  private boolean isStale = true;

  FolderStamp(Path beside) throws IOException {
    this.folder = PrivateFiles.parentOf(beside);
    this.prefix = beside.getFileName() + ".";
    if (!Files.isDirectory(folder)) return;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, prefix + "*")) {
      for (Path each : files) {
        String number = each.getFileName().toString().substring(prefix.length());
        if (number.matches("[1-9][0-9]{0,17}")) numbers.add(Long.valueOf(number));
      }
    }
  }

  int count() {
    return numbers.size();
  }

  /** A copy that was made before now lacks something. */
  void outdate() {
    isStale = true;
  }

  /** Leaves one stamp with a new number, if that is due. */
  void renew() {
    if (!isStale || System.nanoTime() - renamedAt < RENAME_NANOS_MIN) return;
    renamedAt = System.nanoTime();
    long next = numbers.isEmpty() ? 1 : numbers.last() + 1;
    try {
      while (numbers.size() > 1) {
        Files.deleteIfExists(pathOf(numbers.first()));
        numbers.pollFirst();
      }
      if (numbers.isEmpty() || !Files.exists(pathOf(numbers.last())))
        PrivateFiles.write(pathOf(next), new byte[0]);
      else Files.move(pathOf(numbers.last()), pathOf(next), StandardCopyOption.ATOMIC_MOVE);
      numbers.clear();
      numbers.add(next);
      isStale = false;
    } catch (IOException full) {
      // No write depends on the stamp, and a later call tries again.
    }
  }

  private Path pathOf(long number) {
    return folder.resolve(prefix + number);
  }
}
