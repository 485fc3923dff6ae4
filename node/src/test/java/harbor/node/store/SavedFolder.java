package harbor.node.store;

import harbor.node.folder.DataFolder;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A node's data folder as some version of Harbor left it, kept as a zip file whose name begins with
 * its schema's number. Each holds {@link #GROUPS} groups of a {@link Ledger}, and so as many unsent
 * messages.
 */
record SavedFolder(Path zip) {
  static final int GROUPS = 3;
  private static final Path ALL = Path.of("src/test/saved-folders");
  private static final List<String> FILES = List.of("keys/device", DataFolder.DATABASE);

  static List<SavedFolder> all() throws IOException {
    try (Stream<Path> zips = Files.list(ALL)) {
      return zips.sorted().map(SavedFolder::new).toList();
    }
  }

  static SavedFolder ofSchema(int version) {
    return new SavedFolder(ALL.resolve(version + ".zip"));
  }

  int schema() {
    return Integer.parseInt(zip.getFileName().toString().replaceAll("\\D.*", ""));
  }

  /** As {@link Ledger#audit}, of the store that this folder has become. */
  int audit(Store store) {
    return schema() == Schema.VERSION ? Ledger.audit(store) : Ledger.auditMigrated(store, GROUPS);
  }

  /** Returns the database's file. */
  Path unpackInto(Path folder) throws IOException {
    try (FileSystem saved = FileSystems.newFileSystem(zip)) {
      copy(saved.getPath("/"), folder);
    }
    for (String name : FILES) {
      Files.setPosixFilePermissions(
          folder.resolve(name), PosixFilePermissions.fromString("rw-------"));
    }
    return folder.resolve(DataFolder.DATABASE);
  }

  /** Saves what today's code writes, using an empty folder to write it in. */
  void save(Path scratch) throws IOException {
    try (DataFolder folder = new DataFolder(scratch);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      folder.enrol(Samples.ANA);
      for (int i = 0; i < GROUPS; i++) Ledger.append(store);
    }
    Files.deleteIfExists(zip);
    try (FileSystem saved = FileSystems.newFileSystem(zip, Map.of("create", "true"))) {
      copy(scratch, saved.getPath("/"));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    for (String name : FILES) {
      Files.createDirectories(to.resolve(name).getParent());
      Files.copy(from.resolve(name), to.resolve(name));
    }
  }
}
