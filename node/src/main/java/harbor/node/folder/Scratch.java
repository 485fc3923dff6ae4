package harbor.node.folder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A private folder that is deleted, with all in it, when closed. It may hold a whole history, so it
 * also goes when the process is told to stop. One that a kill has left goes when the next is made
 * beside it.
 */
public final class Scratch implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

  /** Locked for as long as the folder is in use. */
  private static final String LOCK = "scratch.lock";

  /** This process's own. To open and close a file would drop its lock on it. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(Scratch::abandon)));
  }

  private final Path folder;
  private final @Nullable FileChannel lock;

  private Scratch(Path folder, @Nullable FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
  }

  public static Scratch temporary() throws IOException {
    return make(Paths.get(System.getProperty("java.io.tmpdir")), "harbor");
  }

  /** On the same disk as the path, so that what is made here can be renamed to it. */
  public static Scratch beside(Path path) throws IOException {
    Path parent = PrivateFiles.parentOf(path);
    PrivateFiles.makeFolder(parent);
    return in(parent);
  }

  public static Scratch in(Path parent) throws IOException {
    return make(parent, ".harbor");
  }

  private static synchronized Scratch make(Path parent, String prefix) throws IOException {
    Path folder = Files.createTempDirectory(parent.toRealPath(), prefix);
    OPEN.add(folder);
    // It gets its name only once it is locked, or another process could take it for left over.
    Path draft = folder.resolve(LOCK + ".new");
    FileChannel lock = FileChannel.open(draft, CREATE_NEW, WRITE);
    lock.lock();
    Files.move(draft, folder.resolve(LOCK));
    try (DirectoryStream<Path> others =
        Files.newDirectoryStream(parent.toRealPath(), prefix + "[0-9]*")) {
      for (Path other : others) if (!OPEN.contains(other)) deleteIfUnlocked(other, folder);
    }
    return new Scratch(folder, lock);
  }

  private static void deleteIfUnlocked(Path other, Path own) {
    if (!Files.isDirectory(other, NOFOLLOW_LINKS) || !Files.exists(other.resolve(LOCK))) return;
    try {
      if (!Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(own))) return;
      try (FileChannel file = FileChannel.open(other.resolve(LOCK), WRITE)) {
        if (file.tryLock() != null) delete(other);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Another process is deleting {}: {}", other, e.getMessage());
    }
  }

  /** The command is still running. With the folder gone at once, it can publish no part of it. */
  private static void abandon(Path folder) {
    try {
      delete(Files.move(folder, folder.resolveSibling(folder.getFileName() + "-stopped")));
      deleteIfLeft(folder);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete {}: {}", folder, e.getMessage());
    }
  }

  /** One that a later run can find, should this one be killed. */
  public static Scratch at(Path folder) throws IOException {
    deleteIfLeft(folder);
    PrivateFiles.makeFolder(folder);
    return new Scratch(folder, null);
  }

  public static void deleteIfLeft(Path folder) throws IOException {
    if (Files.exists(folder)) delete(folder);
  }

  public Path folder() {
    return folder;
  }

  @Override
  public void close() throws IOException {
    try (FileChannel unused = lock) {
      delete(folder);
    } finally {
      OPEN.remove(folder);
    }
  }

  /** The lock goes last, so that a folder which is half deleted is still known for one. */
  private static void delete(Path folder) throws IOException {
    Path lock = folder.resolve(LOCK);
    try (Stream<Path> files = Files.walk(folder)) {
      Iterator<Path> deepestFirst = files.sorted(Comparator.reverseOrder()).iterator();
      while (deepestFirst.hasNext()) {
        Path next = deepestFirst.next();
        if (next.equals(folder)) Files.deleteIfExists(lock);
        if (!next.equals(lock)) Files.delete(next);
      }
    }
  }
}
