package harbor.node.media;

import harbor.node.folder.PrivateFiles;
import harbor.node.store.Delivery;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A folder of blobs. One that a message has pinned stays, and counts against its author's quota.
 * The rest are a cache. Any thread may read, and one thread writes.
 */
public final class BlobStore {
  public static final long QUOTA_BYTES = 100L << 20;

  /** So a reader's copy is gone a day after a deletion, even if that never reaches it. */
  static final long CACHE_MILLIS = 24 * 3_600_000L;

  /** What even the smallest file counts as, which bounds their number. */
  private static final int CHARGE_BYTES_MIN = 64 << 10;

  /** Files must never take the room that the history needs. */
  private static final long DISK_RESERVE_BYTES = 512L << 20;

  private static final String BLOB = "[0-9a-f]{40}-[1-9][0-9]{1,6}";
  private static final Pattern PIN = Pattern.compile("(" + BLOB + ")\\.([0-9a-f]{40})\\.([0-2])");

  /** On the disk it is an empty file, whose name says all this. */
  public record Pin(BlobId blob, EventId message, Delivery delivery) {
    String fileName() {
      return blob + "." + message + "." + delivery.ordinal();
    }
  }

  /** The quota or the disk has no room. Its message is for the user. */
  public static final class Full extends IOException {
    private static final long serialVersionUID = 1;

    Full(String message) {
      super(message);
    }
  }

  private final Path folder;
  private final long cacheBytesMax;
  private final LongSupplier wallMillis;
  private final Map<EventId, Pin> pins = new LinkedHashMap<>();
  private final Map<BlobId, Integer> pinCounts = new HashMap<>();
  private final Map<UserId, Long> chargedBytes = new HashMap<>();

  /** When each was stored, the oldest first. */
  private final Map<BlobId, Long> cache = new LinkedHashMap<>();

  public BlobStore(Path folder, long cacheBytesMax, LongSupplier wallMillis) throws IOException {
    this.folder = folder;
    this.cacheBytesMax = cacheBytesMax;
    this.wallMillis = wallMillis;
    if (!Files.isDirectory(folder)) return;
    List<Pin> found = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        Matcher pin = PIN.matcher(name);
        if (pin.matches()) found.add(parsePin(pin));
        else if (name.matches(BLOB)) cache.put(BlobId.parse(name), file.toFile().lastModified());
        else if (name.endsWith(".new")) Files.delete(file);
      }
    }
    for (Pin pin : found) {
      if (has(pin.blob())) note(pin);
      else Files.delete(folder.resolve(pin.fileName()));
    }
  }

  /** The names of what a backup needs: the pins and their blobs. It changes nothing. */
  public static Set<String> pinnedFilesIn(Path folder) {
    Set<String> names = new TreeSet<>();
    String[] all = folder.toFile().list();
    for (String name : all == null ? new String[0] : all) {
      Matcher pin = PIN.matcher(name);
      if (pin.matches()) Collections.addAll(names, name, pin.group(1));
    }
    return names;
  }

  private static Pin parsePin(Matcher name) {
    Delivery delivery = Delivery.values()[Integer.parseInt(name.group(3))];
    return new Pin(BlobId.parse(name.group(1)), EventId.parse(name.group(2)), delivery);
  }

  public synchronized boolean has(BlobId blob) {
    return pinCounts.containsKey(blob) || cache.containsKey(blob);
  }

  public synchronized @Nullable Pin pinOf(EventId message) {
    return pins.get(message);
  }

  synchronized List<Pin> pins() {
    return new ArrayList<>(pins.values());
  }

  synchronized boolean isEmpty() {
    return pins.isEmpty() && cache.isEmpty();
  }

  /** Throws unless the user may add a blob of this size. */
  public void requireQuota(UserId user, int size) throws Full {
    if (!isWithinQuota(user, size)) {
      throw new Full(
          "Each badge has room for 100 MB of files, and this one would be too much."
              + " A deleted file's room is free again after a day.");
    }
  }

  boolean hasRoomFor(UserId author, BlobId blob) {
    return isWithinQuota(author, blob.size()) && fitsOnDisk(blob);
  }

  private synchronized boolean isWithinQuota(UserId user, int size) {
    return chargedBytes.getOrDefault(user, 0L) + charge(size) <= QUOTA_BYTES;
  }

  private boolean fitsOnDisk(BlobId blob) {
    return folder.resolveSibling(".").toFile().getUsableSpace() >= DISK_RESERVE_BYTES + blob.size();
  }

  private static long charge(int size) {
    return Math.max(size, CHARGE_BYTES_MIN);
  }

  byte[] read(BlobId blob, int from, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(pathOf(blob).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(from);
      file.readFully(bytes);
      return bytes;
    }
  }

  /** Null if it is not here. A damaged copy is dropped, so that a good one can be fetched. */
  byte @Nullable [] readChecked(BlobId blob) throws IOException {
    if (!has(blob)) return null;
    byte[] bytes =
        pathOf(blob).toFile().length() == blob.size() ? read(blob, 0, blob.size()) : null;
    if (bytes != null && BlobId.of(bytes).equals(blob)) return bytes;
    for (Pin pin : pins()) if (pin.blob().equals(blob)) unpin(pin.message());
    uncache(blob);
    return null;
  }

  /** Adds it to the cache, durably. */
  BlobId put(byte[] bytes) throws IOException {
    BlobId blob = BlobId.of(bytes);
    if (has(blob)) return blob;
    if (!fitsOnDisk(blob)) throw new Full("This device has no room for more files.");
    PrivateFiles.write(pathOf(blob), bytes);
    synchronized (this) {
      cache.put(blob, wallMillis.getAsLong());
    }
    trimCache();
    return blob;
  }

  /** Does nothing if the blob is not here, or the message's pin has come as far already. */
  void pin(Pin pin) throws IOException {
    Pin before = pinOf(pin.message());
    if (!has(pin.blob()) || (before != null && before.delivery().compareTo(pin.delivery()) >= 0))
      return;
    Path file = folder.resolve(pin.fileName());
    if (before == null) {
      requireQuota(pin.message().author(), pin.blob().size());
      PrivateFiles.write(file, new byte[0]);
    } else {
      PrivateFiles.move(folder.resolve(before.fileName()), file);
    }
    note(pin);
  }

  private synchronized void note(Pin pin) {
    if (pins.put(pin.message(), pin) != null) return;
    cache.remove(pin.blob());
    pinCounts.merge(pin.blob(), 1, Integer::sum);
    chargedBytes.merge(pin.message().author(), charge(pin.blob().size()), Long::sum);
  }

  /** Deletes the blob too, unless another message has it. */
  void unpin(EventId message) throws IOException {
    Pin pin;
    synchronized (this) {
      pin = pins.remove(message);
      if (pin == null) return;
      pinCounts.computeIfPresent(pin.blob(), (blob, count) -> count == 1 ? null : count - 1);
      chargedBytes.merge(pin.message().author(), -charge(pin.blob().size()), Long::sum);
    }
    if (!has(pin.blob())) Files.deleteIfExists(pathOf(pin.blob()));
    Files.deleteIfExists(folder.resolve(pin.fileName()));
  }

  /** Deletes it, unless a message has pinned it. */
  void uncache(BlobId blob) throws IOException {
    synchronized (this) {
      cache.remove(blob);
    }
    if (!has(blob)) Files.deleteIfExists(pathOf(blob));
  }

  synchronized void clear() throws IOException {
    for (Pin pin : pins()) unpin(pin.message());
    for (BlobId blob : new ArrayList<>(cache.keySet())) uncache(blob);
  }

  void trimCache() throws IOException {
    for (BlobId blob : takeExcess()) Files.deleteIfExists(pathOf(blob));
  }

  private synchronized List<BlobId> takeExcess() {
    long bytes = cache.keySet().stream().mapToLong(blob -> charge(blob.size())).sum();
    List<BlobId> excess = new ArrayList<>();
    for (Iterator<Map.Entry<BlobId, Long>> all = cache.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<BlobId, Long> each = all.next();
      boolean isFresh = Math.abs(wallMillis.getAsLong() - each.getValue()) < CACHE_MILLIS;
      if (isFresh && bytes <= cacheBytesMax) continue;
      bytes -= charge(each.getKey().size());
      excess.add(each.getKey());
      all.remove();
    }
    return excess;
  }

  private Path pathOf(BlobId blob) {
    return folder.resolve(blob.toString());
  }
}
