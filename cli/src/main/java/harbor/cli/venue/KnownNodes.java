package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.room.event.EventId;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes on this machine whose history a venue's folder can read: those that run in its set-up
 * folders, import straight from it, or were once named to it. Each of the last two sorts has a file
 * there that holds the path of its data.
 */
public final class KnownNodes {
  private static final Logger LOG = LoggerFactory.getLogger(KnownNodes.class);
  private static final String NODES = "nodes";

  private KnownNodes() {}

  /** For a node that imports this file. It may lie anywhere, and the node may not write there. */
  public static void noteImport(Path file, Path data) {
    Path beside = file.toAbsolutePath().normalize().resolveSibling(".");
    for (Path folder : List.of(beside.normalize(), beside.resolve("../..").normalize())) {
      try {
        // The folder's owner could read neither another user's note nor their data.
        if (VenueFolder.hasRegister(folder) && Files.getOwner(folder).equals(Files.getOwner(data)))
          remember(folder, data);
      } catch (IOException e) {
        LOG.debug("Cannot tell {} where this node's data is", folder, e);
      }
    }
  }

  static void remember(Path folder, Path data) throws IOException {
    // As a URI, a path can be read back under any locale.
    byte[] path = data.toRealPath().toUri().toString().getBytes(UTF_8);
    PrivateFiles.write(folder.resolve(NODES).resolve(EventId.hashOf(path).toString()), path);
  }

  /** Their data folders, as far as those still hold a history. */
  static List<Path> of(Path folder) throws IOException {
    Set<Path> named = new TreeSet<>();
    for (Path server : entriesOf(folder.resolve("setup"))) named.add(server.resolve("data"));
    for (Path note : entriesOf(folder.resolve(NODES))) {
      boolean isDraft = note.toString().endsWith(".new");
      if (!isDraft) named.add(Path.of(URI.create(Files.readString(note))));
    }
    Set<Path> found = new TreeSet<>();
    for (Path data : named) {
      if (Files.exists(data.resolve(DataFolder.DATABASE)) || DataFolder.databaseUrl(data) != null)
        found.add(data.toRealPath());
    }
    return List.copyOf(found);
  }

  static List<Path> entriesOf(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) return List.of();
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }
}
