package harbor.cli.backup;

import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.node.folder.Scratch;
import harbor.node.folder.Snapshot;
import harbor.node.media.BlobStore;
import harbor.node.media.BlobStore.Pin;
import harbor.node.store.Delivery;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A node's keys, store and files in one zip file. The store is checked, row by row, both when the
 * file is made and when it is unpacked: a backup that cannot be restored must fail on the day it is
 * made.
 */
final class Backup {
  private static final List<String> SMALL_FILES =
      Stream.concat(DataFolder.KEYS.stream(), Stream.of(DataFolder.DESK_LEDGER)).toList();

  private Backup() {}

  static void requireSqlite(Path data) throws IOException {
    DataFolder.venueOf(data);
    if (DataFolder.databaseUrl(data) != null) {
      throw new IOException(data + " keeps its history in PostgreSQL: use pg_dump, and copy keys/");
    }
  }

  /** Returns how many events it holds. The file appears whole or not at all. */
  static int make(Path data, Path file) throws IOException {
    requireSqlite(data);
    try (Scratch scratch = Scratch.beside(file)) {
      Path copy = scratch.folder();
      Snapshot.copyStore(data, copy);
      int events = check(copy);
      Path draft = copy.resolve("backup.zip");
      PrivateFiles.write(
          draft,
          out -> {
            ZipOutputStream zip = new ZipOutputStream(out);
            for (String key : SMALL_FILES) {
              if (Files.exists(data.resolve(key))) add(zip, data, key);
            }
            add(zip, copy, DataFolder.DATABASE);
            addFiles(zip, data.resolve(DataFolder.FILES));
            zip.finish();
          });
      PrivateFiles.move(draft, file);
      return events;
    }
  }

  /** The most that {@link #make} takes of a disk: the store's copy, and the file. */
  static long bytesNeededFor(Path data) throws IOException {
    long store =
        data.resolve(DataFolder.DATABASE).toFile().length()
            + data.resolve(DataFolder.LOG).toFile().length();
    Path files = data.resolve(DataFolder.FILES);
    return 2 * store
        + BlobStore.pinsIn(files).stream()
            .map(Pin::blob)
            .distinct()
            .mapToLong(blob -> files.resolve(blob.toString()).toFile().length())
            .sum();
  }

  /** A running node renames pins and deletes blobs meanwhile. A pin is empty: its name is all. */
  private static void addFiles(ZipOutputStream zip, Path folder) throws IOException {
    Map<EventId, Pin> pins = new LinkedHashMap<>();
    // A listing may miss a file that is being renamed, which happens twice at most to any pin.
    for (int listing = 0; listing < Delivery.values().length; listing++)
      for (Pin pin : BlobStore.pinsIn(folder)) pins.put(pin.message(), pin);
    Set<BlobId> saved = new HashSet<>();
    for (Pin pin : pins.values()) {
      if (!saved.contains(pin.blob())) {
        byte[] blob = BlobStore.intactBlobIn(folder, pin.blob());
        if (blob == null) continue;
        zip.putNextEntry(new ZipEntry(DataFolder.FILES + "/" + pin.blob()));
        zip.write(blob);
        saved.add(pin.blob());
      }
      zip.putNextEntry(new ZipEntry(DataFolder.FILES + "/" + pin.fileName()));
    }
  }

  /** Makes a data folder of an empty one, and returns how many events it holds. */
  static int unpack(Path file, Path data) throws IOException {
    try (ZipFile zip = new ZipFile(file.toFile())) {
      checkDirectory(zip, file);
      // Only the names that we know are read, so no entry can lead out of the folder.
      for (String key : SMALL_FILES) extract(zip, key, data);
      extract(zip, DataFolder.DATABASE, data);
      for (String name : zip.stream().map(ZipEntry::getName).toList())
        if (name.matches(DataFolder.FILES + "/[0-9a-f][-.0-9a-f]+")) extract(zip, name, data);
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      // The last is how a name that is not UTF-8 is reported.
      throw new IOException(file + " is not a backup, or is damaged", e);
    }
    DataFolder.venueOf(data);
    // The node may have become a desk, or issued its first badge, since the backup.
    PrivateFiles.write(data.resolve(DataFolder.DESK_RESTORED), new byte[0]);
    return check(data);
  }

  /** No checksum covers a name, but each is there twice: before its entry, and in the directory. */
  private static void checkDirectory(ZipFile zip, Path file) throws IOException {
    List<String> names = new ArrayList<>();
    try (ZipInputStream in =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        names.add(entry.getName());
      }
    }
    if (!names.equals(zip.stream().map(ZipEntry::getName).toList())) {
      throw new ZipException("the directory does not match the entries");
    }
  }

  /** Closing the store also folds its log into the one file. */
  private static int check(Path data) throws IOException {
    AtomicInteger events = new AtomicInteger();
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      store.verify();
      store.events().forEachEvent(event -> events.incrementAndGet());
    }
    if (Files.exists(data.resolve(DataFolder.LOG))) {
      throw new IOException("there is too little room beside " + data);
    }
    return events.get();
  }

  private static void add(ZipOutputStream zip, Path folder, String name) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    Files.copy(folder.resolve(name), zip);
  }

  private static void extract(ZipFile zip, String name, Path data) throws IOException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) return;
    try (CheckedInputStream in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
      PrivateFiles.write(data.resolve(name), in::transferTo);
      if (in.getChecksum().getValue() != entry.getCrc()) throw new ZipException(name);
    }
  }
}
