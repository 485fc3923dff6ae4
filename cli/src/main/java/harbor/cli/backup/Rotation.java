package harbor.cli.backup;

import harbor.node.folder.Scratch;
import harbor.node.media.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * The dated backups in one folder. They never take the room that their node needs: the oldest go
 * first, and the newest stays until there is a newer one.
 */
final class Rotation {
  /** The node refuses files at its own reserve, and must be able to grow until the next backup. */
  static final long FREE_BYTES_MIN = BlobStore.DISK_RESERVE_BYTES + (128L << 20);

  private static final Duration AGE_MAX = Duration.ofDays(1);

  interface Disk {
    long freeBytes() throws IOException;
  }

  private final Path folder;
  private final Disk disk;
  private final boolean isNodesDisk;

  Rotation(Path folder, Disk disk, boolean isNodesDisk) {
    this.folder = folder;
    this.disk = disk;
    this.isNodesDisk = isNodesDisk;
  }

  static Rotation of(Path folder, Path data) throws IOException {
    boolean isNodesDisk =
        Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(data, "unix:dev"));
    return new Rotation(folder, () -> Files.getFileStore(folder).getUsableSpace(), isNodesDisk);
  }

  /**
   * @throws IOException if even the newest backup alone leaves too little
   */
  void makeRoomFor(long bytes) throws IOException {
    // This deletes what a killed backup has left.
    Scratch.in(folder).close();
    Deque<Path> backups = oldestFirst();
    // Earlier backups are a luxury, so they leave the node as much as they take.
    while (backups.size() > 1 && !leaves(bytes, Math.max(FREE_BYTES_MIN, sizeOf(backups))))
      Files.delete(backups.remove());
    if (!leaves(bytes, FREE_BYTES_MIN))
      throw new IOException(
          "the disk has too little room: a backup needs %d MB, and leaves the node %d MB"
              .formatted(1 + (bytes >> 20), isNodesDisk ? FREE_BYTES_MIN >> 20 : 0));
  }

  /** After a good backup. */
  void dropOlderThanADay(Instant now) throws IOException {
    Deque<Path> backups = oldestFirst();
    backups.pollLast();
    for (Path each : backups)
      if (Files.getLastModifiedTime(each).toInstant().isBefore(now.minus(AGE_MAX)))
        Files.delete(each);
  }

  private boolean leaves(long takenBytes, long forTheNode) throws IOException {
    return disk.freeBytes() - takenBytes >= (isNodesDisk ? forTheNode : 0);
  }

  private static long sizeOf(Deque<Path> backups) {
    return backups.stream().mapToLong(each -> each.toFile().length()).sum();
  }

  private Deque<Path> oldestFirst() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return new ArrayDeque<>(
          files
              .filter(each -> each.getFileName().toString().matches("harbor-[0-9][-0-9TZ]*\\.zip"))
              .sorted()
              .toList());
    }
  }
}
