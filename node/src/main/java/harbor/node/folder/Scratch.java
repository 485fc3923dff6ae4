package harbor.node.folder;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.stream.Stream;

/** A private folder that is deleted, with all in it, when closed. */
public final class Scratch implements Closeable {
  private final Path folder;

  private Scratch(Path folder) {
    this.folder = folder;
  }

  public static Scratch temporary() throws IOException {
    return new Scratch(Files.createTempDirectory("harbor"));
  }

  /** On the same disk as the path, so that what is made here can be renamed to it. */
  public static Scratch beside(Path path) throws IOException {
    Path parent = PrivateFiles.parentOf(path);
    PrivateFiles.makeFolder(parent);
    return in(parent);
  }

  public static Scratch in(Path parent) throws IOException {
    return new Scratch(Files.createTempDirectory(parent.toAbsolutePath(), ".harbor"));
  }

  /** One that a later run can find, should this one be killed. */
  public static Scratch at(Path folder) throws IOException {
    deleteIfLeft(folder);
    PrivateFiles.makeFolder(folder);
    return new Scratch(folder);
  }

  public static void deleteIfLeft(Path folder) throws IOException {
    if (Files.exists(folder)) new Scratch(folder).close();
  }

  public Path folder() {
    return folder;
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      Iterator<Path> deepestFirst = files.sorted(Comparator.reverseOrder()).iterator();
      while (deepestFirst.hasNext()) Files.delete(deepestFirst.next());
    }
  }
}
