package harbor.node.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.postgres.DatabaseUrl;
import harbor.node.store.Space;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.node.time.OrderMarks;
import harbor.room.event.Device;
import harbor.room.identity.Venue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a node keeps, locked for as long as this is open. Keys and history lie apart, so that
 * either can be lost, or put back from a copy, without the other.
 *
 * <pre>
 * keys/device     who the node is
 * keys/unused     present until a node has run with that key
 * keys/order      how far the node has signed in each room: see {@link OrderMarks}
 * keys/order.N.M  shows a copy that was written over the folder: see {@link FolderStamp}
 * keys/password   what its client logs in with
 * keys/metrics    what Prometheus reads a gateway or the home server with
 * keys/database   if present, the URL of the PostgreSQL database that stands in for store/
 * store/          the database
 * store/owner     the id of the device that last ran on it
 * quota           if present, a number of bytes: nothing more is stored while the store is as large
 * behind          1 while the node is catching up; else 0, or 2 if it is alone, or 3 once stopped
 * restored.events if present, a backup's events that the node has yet to take in
 * </pre>
 */
public final class DataFolder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataFolder.class);

  public static final String STORE = "store";
  public static final String FILES = "files";
  public static final String DESK_LEDGER = "desk-ledger.json";

  /** Is there if the ledger comes from a backup, and so may lack its last lines. */
  public static final String DESK_RESTORED = "desk-restored";

  public static final String QUOTA = "quota";
  public static final String PASSWORD = "keys/password";
  public static final String METRICS_TOKEN = "keys/metrics";
  public static final String RESTORED = "restored.events";

  /** Beside {@link #RESTORED}: those of the backup's events that had never left its node. */
  public static final String RESTORED_UNSENT = "restored-unsent.events";

  /** The same, for those that were not made on this node. */
  public static final String RESTORED_CARRIED = "restored-carried.events";

  public static final String DATABASE = STORE + "/harbor.db";
  public static final String LOG = DATABASE + "-wal";
  static final String WITNESS = DATABASE + "-witness";
  private static final String OWNER = "owner";
  private static final String DEVICE = "keys/device";
  private static final String UNUSED = "keys/unused";
  private static final String ORDER = "keys/order";
  private static final String DATABASE_URL = "keys/database";
  public static final List<String> KEYS = List.of(DEVICE, PASSWORD, METRICS_TOKEN);
  private static final int PASSWORD_BYTES = 15;

  private final Path path;
  private final FolderLock lock;

  /** Makes the folder if there is none. */
  public DataFolder(Path path) throws IOException {
    this.path = path;
    this.lock = new FolderLock(path);
  }

  /** Takes no lock, so the node may be running. */
  public static Venue venueOf(Path path) throws IOException {
    return deviceOf(path).venue();
  }

  /** As {@link #venueOf}. */
  public static Device deviceOf(Path path) throws IOException {
    if (!Files.exists(path.resolve(DEVICE))
        || !(Files.exists(path.resolve(DATABASE)) || Files.exists(path.resolve(DATABASE_URL)))) {
      throw new IOException(path + " holds no node's history");
    }
    return DeviceFile.read(path.resolve(DEVICE));
  }

  /** Null unless the history is in PostgreSQL. Takes no lock. */
  public static @Nullable DatabaseUrl databaseUrl(Path path) throws IOException {
    Path file = path.resolve(DATABASE_URL);
    if (!Files.exists(file)) return null;
    try {
      return new DatabaseUrl(new String(Files.readAllBytes(file), UTF_8).trim());
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Kept with the keys, or a start that left it out would sign with them into a second store. */
  public void keepHistoryIn(DatabaseUrl url) throws IOException {
    if (Files.exists(path.resolve(DATABASE))) {
      throw new IOException(
          path.resolve(STORE)
              + " holds a history already. Rename it to move to PostgreSQL: events come back"
              + " from other nodes, but clients must log in again");
    }
    Path file = path.resolve(DATABASE_URL);
    byte[] line = (url + "\n").getBytes(UTF_8);
    // A restart must need no room on this disk.
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), line))
      PrivateFiles.write(file, line);
  }

  /** Null until the node is enrolled. */
  public @Nullable Device device() throws IOException {
    Path file = path.resolve(DEVICE);
    try {
      return Files.exists(file) ? DeviceFile.read(file) : null;
    } catch (IOException unreadable) {
      // If an older Harbor left the folder, the store's refusal says more: what is still unsent.
      if (Files.exists(path.resolve(DATABASE))) openStore(Sqlite.NO_QUOTA).close();
      throw unreadable;
    }
  }

  public void enrol(Device device) throws IOException {
    if (Files.exists(path.resolve(DEVICE))) throw new IOException(path + " is already enrolled");
    DeviceFile.write(path.resolve(DEVICE), device);
  }

  /** Enrols a key that was made just now, and so has signed nothing. */
  public void enrolNew(Device device) throws IOException {
    if (!Files.exists(path.resolve(DEVICE))) PrivateFiles.write(path.resolve(UNUSED), new byte[0]);
    enrol(device);
  }

  /** Whether the key may have signed anything. A start that failed early does not count. */
  public boolean hasRun() {
    return !Files.exists(path.resolve(UNUSED));
  }

  /** To be called before the node may sign. */
  public void noteRun() throws IOException {
    if (!hasRun()) PrivateFiles.delete(path.resolve(UNUSED));
  }

  public OrderMarks orderMarks() throws IOException {
    Path file = path.resolve(ORDER);
    boolean isBesideStore = !Files.exists(path.resolve(DATABASE_URL));
    return new OrderFile(file, isBesideStore, isBesideStore ? new FolderStamp(file) : null);
  }

  /** Drawn at first use, unless the file was put there. */
  public String password() throws IOException {
    return secret(PASSWORD);
  }

  /** Drawn as the password is. It opens the metrics and nothing else. */
  public String metricsToken() throws IOException {
    return secret(METRICS_TOKEN);
  }

  private String secret(String name) throws IOException {
    Path file = path.resolve(name);
    if (!Files.exists(file)) {
      byte[] drawn = new byte[PASSWORD_BYTES];
      new SecureRandom().nextBytes(drawn);
      PrivateFiles.write(
          file, (Base64.getUrlEncoder().encodeToString(drawn) + "\n").getBytes(UTF_8));
    }
    return new String(PrivateFiles.readSecret(file), UTF_8).trim();
  }

  /** The caller closes it, before this. */
  public Store openStore(long quotaBytes) throws IOException {
    if (databaseUrl(path) != null) throw new IOException(path + " keeps its history in PostgreSQL");
    PrivateFiles.makeFolder(path.resolve(STORE));
    return Sqlite.open(path.resolve(DATABASE), quotaBytes, this::hasRoom);
  }

  /** The caller closes it, before this. */
  public StoreLease occupy(long quotaBytes) throws IOException {
    Store store = openStore(quotaBytes);
    noteOwner();
    return new StoreLease() {
      @Override
      public Store store() {
        return store;
      }

      @Override
      public Space space() {
        return DataFolder.this.space(quotaBytes);
      }

      @Override
      public void close() {
        store.close();
      }
    };
  }

  /** A node must start on a full disk too, and no file is better than a stale one. */
  private void noteOwner() {
    try {
      Device device = device();
      if (device == null || device.id().toString().equals(ownerOf(path.resolve(STORE)))) return;
      Path file = path.resolve(STORE).resolve(OWNER);
      Files.deleteIfExists(file);
      PrivateFiles.write(file, (device.id() + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      LOGGER.warn("Cannot note whose store this is: {}", e.getMessage());
    }
  }

  /**
   * The id of the device that last ran on a store, wherever its folder is now. Null if an older
   * Harbor left it, or the note is damaged.
   */
  public static @Nullable String ownerOf(Path store) throws IOException {
    Path file = store.resolve(OWNER);
    if (!Files.exists(file)) return null;
    String text = new String(Files.readAllBytes(file), UTF_8);
    return text.matches("u[0-9]+\\.[0-9a-f]+\n") ? text.trim() : null;
  }

  /**
   * @param quotaBytes as given to {@link #openStore}
   */
  public Space space(long quotaBytes) {
    long used = usedBytes();
    long allowed = Math.max(used, Math.min(quotaBytes, quotaInFile())) - used;
    return new Space(used, Math.min(allowed, path.resolve(STORE).toFile().getUsableSpace()));
  }

  private boolean hasRoom() {
    long quotaBytes = quotaInFile();
    return quotaBytes == Sqlite.NO_QUOTA || usedBytes() < quotaBytes;
  }

  /** Read anew for each group of writes. A quota that cannot be understood leaves no room. */
  private long quotaInFile() {
    Path file = path.resolve(QUOTA);
    if (!file.toFile().exists()) return Sqlite.NO_QUOTA;
    try {
      return Long.parseLong(new String(Files.readAllBytes(file), UTF_8).trim());
    } catch (IOException | NumberFormatException e) {
      return file.toFile().exists() ? 0 : Sqlite.NO_QUOTA;
    }
  }

  private long usedBytes() {
    return bytesOf(DATABASE) + bytesOf(LOG);
  }

  private long bytesOf(String name) {
    return path.resolve(name).toFile().length();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
