package harbor.node.folder;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Files that only their owner can read, and that a power cut leaves whole or not at all. */
public final class PrivateFiles {
  /** What a file is to hold. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private PrivateFiles() {}

  /** Makes the folder and its parents, as far as they are missing. */
  public static void makeFolder(Path folder) throws IOException {
    if (Files.isDirectory(folder)) return;
    if (Files.exists(folder)) throw new IOException(folder + " is not a folder");
    makeFolder(parentOf(folder));
    Files.createDirectories(folder, permissions("rwx------"));
    sync(parentOf(folder));
  }

  /** Writes or replaces a file. The caller must hold its folder's {@link FolderLock}. */
  public static void write(Path file, byte[] content) throws IOException {
    write(file, out -> out.write(content));
  }

  public static void write(Path file, Content content) throws IOException {
    makeFolder(parentOf(file));
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    try (FileChannel out =
        FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), permissions("rw-------"))) {
      content.writeTo(Channels.newOutputStream(out));
      out.force(true);
    } catch (IOException | RuntimeException e) {
      // On a full disk, the draft holds the last of the room.
      Files.deleteIfExists(draft);
      throw e;
    }
    move(draft, file);
  }

  /** Renames a file or a folder, for good. */
  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parentOf(to));
  }

  /** Removes a file, for good. */
  static void delete(Path file) throws IOException {
    Files.delete(file);
    sync(parentOf(file));
  }

  /** Refuses a secret that others could have read, or swapped. */
  public static byte[] readSecret(Path file) throws IOException {
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      throw new IOException(file + " is open to other users: run chmod 600 on it");
    }
    return Files.readAllBytes(file);
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      entries.force(true);
    }
  }

  static Path parentOf(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  private static FileAttribute<Set<PosixFilePermission>> permissions(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }
}
