package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import harbor.node.folder.DataFolder;
import harbor.node.folder.PrivateFiles;
import harbor.node.store.Salvage;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A folder with the files of a store that no node runs on. They are only ever read, or deleted. */
public record StoreAside(Path folder) {
  private static final String DATABASE = Path.of(DataFolder.DATABASE).getFileName().toString();
  private static final String LOG = DATABASE + "-wal";

  /** Without the later ones, those that are left still name their venue. */
  private static final List<String> CONTENTS = List.of(DATABASE + "-witness", LOG, DATABASE);

  private static final List<String> TRAPPINGS = List.of(DATABASE + "-reserve", DATABASE + "-shm");
  private static final String RECEIPT = "taken-in.txt";

  /**
   * Those at any depth of a data folder. It follows no link, and enters no other disk, no other
   * node's folder and no command's scratch folder.
   *
   * @param unreadable is told of each folder that this process may not enter
   */
  static List<StoreAside> allIn(Path data, Consumer<Path> unreadable) throws IOException {
    Path root = data.toRealPath();
    List<Path> folders = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes)
              throws IOException {
            if (!folder.equals(root) && isOthers(folder, root)) return FileVisitResult.SKIP_SUBTREE;
            folders.add(folder);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            // Every ext4 disk has that one, and only root may enter it.
            if (failure instanceof AccessDeniedException && !file.endsWith("lost+found"))
              unreadable.accept(file);
            return FileVisitResult.CONTINUE;
          }
        });
    Collections.sort(folders);
    List<StoreAside> stores = new ArrayList<>();
    for (Path folder : folders) {
      StoreAside store = new StoreAside(folder);
      if (store.exists() && !store.is(root.resolve(DataFolder.STORE))) stores.add(store);
    }
    return stores;
  }

  private static boolean isOthers(Path folder, Path data) throws IOException {
    return folder.equals(data.resolve(DataFolder.FILES))
        || folder.getFileName().toString().startsWith(".harbor")
        || Files.exists(folder.resolve("keys"))
        || !Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(data, "unix:dev"));
  }

  private boolean exists() {
    return has(DATABASE) || has(LOG);
  }

  private boolean has(String name) {
    return Files.isRegularFile(folder.resolve(name), NOFOLLOW_LINKS);
  }

  /** By a link of any kind. To close one of its files would drop this process's lock on it. */
  private boolean is(Path live) throws IOException {
    for (String name : List.of(DATABASE, LOG))
      if (has(name)
          && Files.exists(live.resolve(name))
          && Files.isSameFile(folder.resolve(name), live.resolve(name))) return true;
    return false;
  }

  public Path database() {
    return folder.resolve(DATABASE);
  }

  /** Whether another process has it open, as a node would whose store is a link to it. */
  boolean isInUse() throws IOException {
    if (!has(DATABASE)) return false;
    try (FileChannel file = FileChannel.open(database(), READ)) {
      return file.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  /** In doubt it is not, since another venue's store may be the only copy of its history. */
  boolean isOfTheVenueOf(Device device) throws IOException {
    List<Enrolment> enrolments = Salvage.enrolmentsIn(database());
    return enrolments.isEmpty()
        ? device.id().toString().equals(DataFolder.ownerOf(folder))
        : enrolments.stream().allMatch(each -> each.isGenuine(device.venue()));
  }

  /** A release before the file {@code owner} leaves only the device's enrolment to go by. */
  boolean isOwnedBy(Device device) throws IOException {
    String owner = DataFolder.ownerOf(folder);
    if (owner != null) return owner.equals(device.id().toString());
    return Salvage.enrolmentsIn(database()).contains(device.enrolment());
  }

  long bytes() {
    return CONTENTS.stream().mapToLong(name -> folder.resolve(name).toFile().length()).sum();
  }

  /** It differs once the files have been changed or replaced. */
  String version() throws IOException {
    StringBuilder version = new StringBuilder();
    for (String name : CONTENTS) {
      Path file = folder.resolve(name);
      version.append(has(name) ? Files.size(file) + " " + Files.getLastModifiedTime(file) : "none");
      version.append(';');
    }
    return version.toString();
  }

  StoreAside copyTo(Path other) throws IOException {
    PrivateFiles.makeFolder(other);
    for (String name : CONTENTS)
      if (has(name)) Files.copy(folder.resolve(name), other.resolve(name));
    return new StoreAside(other);
  }

  /** Whether its node has taken in all of it, and deleted it. */
  public boolean wasTakenIn() {
    return hasReceipt() && !exists();
  }

  boolean hasReceipt() {
    return has(RECEIPT);
  }

  void leaveReceipt() throws IOException {
    String text = "The node has taken in all that the store in this folder held.\n";
    PrivateFiles.write(folder.resolve(RECEIPT), text.getBytes(UTF_8));
  }

  /** Any other file in the folder stays. */
  void delete() throws IOException {
    for (List<String> names : List.of(TRAPPINGS, CONTENTS))
      for (String name : names) Files.deleteIfExists(folder.resolve(name));
  }
}
