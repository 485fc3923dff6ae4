package harbor.android.store;

import android.content.Context;
import harbor.assembly.Assembly;
import harbor.node.erasure.StoreWiper;
import harbor.node.folder.FolderLock;
import harbor.node.folder.OrderFile;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.Space;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a phone keeps, locked for as long as this is open. It waits for the disk, so it is not
 * for the main thread.
 *
 * <pre>
 * device     who the phone is: see {@link WrappedDevice}
 * used       present once that device may have signed something
 * order      how far the phone has signed in each room: see {@link OrderFile}
 * VENUE-uN/  the store of each person who has used the phone, so that no enrolment can cost one
 * aside-N/   a store that was damaged
 * </pre>
 */
public final class Vault implements Closeable {
  private static final String DEVICE = "device";
  private static final String USED = "used";
  private static final String ORDER = "order";
  private static final String DATABASE = "harbor.db";

  private final Path folder;
  private final FolderLock lock;
  private @Nullable StoreLease storeLease;

  public Vault(Context context) throws IOException {
    this(folderOf(context));
  }

  public Vault(Path folder) throws IOException {
    this.folder = folder;
    this.lock = new FolderLock(folder);
  }

  /** Where no backup or transfer looks: a second phone with this key would fork the first. */
  static Path folderOf(Context context) {
    return context.getNoBackupFilesDir().toPath().resolve("harbor");
  }

  /** Quick, and takes no lock. True also if the key is lost. */
  public static boolean isEnrolled(Context context) {
    return Files.exists(folderOf(context).resolve(DEVICE));
  }

  /**
   * Null until the phone is enrolled.
   *
   * @throws KeyLostException if it must be enrolled again. Nothing has been deleted
   */
  public @Nullable Device device() throws IOException {
    return Files.exists(folder.resolve(DEVICE)) ? readDevice().unwrap() : null;
  }

  /**
   * Makes the phone a new device of this badge, in place of any that it was. The same person keeps
   * the history, with what was not yet sent. Anyone else's waits for their return.
   */
  public Device enrol(PrintedBadge printed) throws IOException {
    checkStoreIsClosed();
    Device device = Device.enrol(printed, SigningKey.generate(new SecureRandom()));
    WrappedDevice wrapped = WrappedDevice.wrap(device);
    // A Keystore that cannot open what it wrapped must fail now, and not at the next start.
    wrapped.unwrap();
    PrivateFiles.write(folder.resolve(DEVICE), wrapped.encode());
    Files.deleteIfExists(folder.resolve(USED));
    return device;
  }

  private WrappedDevice readDevice() throws IOException {
    return WrappedDevice.decode(Files.readAllBytes(folder.resolve(DEVICE)));
  }

  /**
   * The phone's node, without links and not yet started. The caller closes it, and then this.
   *
   * @throws KeyLostException as {@link #device} does
   * @throws StorageException if the store cannot be opened. It is never replaced
   */
  public Assembly assemble() throws IOException {
    checkStoreIsClosed();
    Device device = device();
    if (device == null) throw new IOException("the phone has no badge yet");
    boolean hasRunBefore = Files.exists(folder.resolve(USED));
    StoreLease opened = occupy();
    try {
      if (!hasRunBefore) PrivateFiles.write(folder.resolve(USED), new byte[0]);
      if (StoreWiper.hasEmptied(opened.store())) deleteOtherStores();
      OrderFile marks = new OrderFile(folder.resolve(ORDER));
      Assembly assembly = new Assembly(device, hasRunBefore, opened, marks, Clock.SYSTEM);
      assembly.keepFilesIn(storeFolder().resolve("files"));
      storeLease = opened;
      return assembly;
    } catch (IOException | RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  Path database() throws IOException {
    return storeFolder().resolve(DATABASE);
  }

  private Path storeFolder() throws IOException {
    return folder.resolve(readDevice().owner());
  }

  private StoreLease occupy() throws IOException {
    Path file = database();
    Store store = Sqlite.open(new AndroidDriver(), file, Sqlite.NO_QUOTA);
    return new StoreLease() {
      @Override
      public Store store() {
        return store;
      }

      @Override
      public Space space() {
        long used = file.toFile().length() + new File(file + "-wal").length();
        return new Space(used, folder.toFile().getUsableSpace());
      }

      @Override
      public void close() {
        store.close();
      }
    };
  }

  /**
   * The way on from a damaged store, for its owner to choose. The history comes back from other
   * nodes, but what had not left the phone stays in the old files.
   */
  public void setStoreAside() throws IOException {
    checkStoreIsClosed();
    if (!Files.exists(storeFolder())) return;
    int number = 1;
    while (Files.exists(folder.resolve("aside-" + number))) number++;
    PrivateFiles.move(storeFolder(), folder.resolve("aside-" + number));
  }

  /** For the end of the event: the damaged ones, and those of this venue's other badges. */
  private void deleteOtherStores() throws IOException {
    String names = "{aside-," + readDevice().venuePrefix() + "}*";
    try (DirectoryStream<Path> stores = Files.newDirectoryStream(folder, names)) {
      for (Path store : stores) {
        if (store.equals(storeFolder())) continue;
        try (Stream<Path> files = Files.walk(store)) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toArray(Path[]::new))
            Files.delete(file);
        }
      }
    }
  }

  private void checkStoreIsClosed() {
    if (storeLease != null)
      throw new IllegalStateException("the store is open: close the vault first");
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (storeLease != null) storeLease.close();
    }
  }
}
