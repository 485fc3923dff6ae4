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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A folder of blobs. One that a message has pinned stays, and counts against its author's quota.
 * The rest are a cache. Any thread may read, and one thread writes.
 */
public final class BlobStore {
  /** Files must never take the room that the history needs. */
  public static final long DISK_RESERVE_BYTES = 512L << 20;

  /** So much of the reserve is lent to the cache, so that a tight disk still shows pictures. */
  private static final long LENT_BYTES_MAX = 32L << 20;

  private static final long NEVER_LENT_BYTES = 128L << 20;

  private static final String BLOB = "[0-9a-f]{40}-[1-9][0-9]{1,6}";
  private static final Pattern PIN = Pattern.compile("(" + BLOB + ")\\.([0-9a-f]{40})\\.([0-2])");

  /** On the disk it is an empty file, whose name says all this. */
  public record Pin(BlobId blob, EventId message, Delivery delivery) {
    public String fileName() {
      return blob + "." + message + "." + delivery.ordinal();
    }
  }

  /** The quota or the disk has no room. Its message is for the user. */
  public static final class Full extends IOException {
    private static final long serialVersionUID = 1;

    Full(String message) {
      super(message);
    }

    static Full ofDisk() {
      return new Full("This device has no room for more files.");
    }
  }

  /** Room for the file of a message that is being sent. A repeat of the request shares it. */
  public record Reservation(UserId user, BlobId blob, String transaction) {}

  final Path folder;

  private final long cacheBytesMax;
  private final LongSupplier wallMillis;
  private final LongSupplier freeBytes;
  private final Map<EventId, Pin> pins = new LinkedHashMap<>();
  private final Map<BlobId, Integer> pinCounts = new HashMap<>();
  private final Quotas quotas = new Quotas();
  private final BlobCache cache = new BlobCache();

  /** Found with no pin at the start. A kill may have come between a message and its pin. */
  private final Set<BlobId> unclaimed = new HashSet<>();

  /**
   * @param freeBytes of the folder's disk
   */
  public BlobStore(Path folder, long cacheBytesMax, LongSupplier wallMillis, LongSupplier freeBytes)
      throws IOException {
    this.folder = folder;
    this.cacheBytesMax = cacheBytesMax;
    this.wallMillis = wallMillis;
    this.freeBytes = freeBytes;
    for (String name : namesIn(folder))
      if (name.endsWith(".new")) Files.delete(folder.resolve(name));
    for (BlobId blob : blobsIn(folder)) cache.add(blob, storedAt(folder, blob), null);
    for (Pin pin : pinsIn(folder)) {
      if (has(pin.blob()) && pinOf(pin.message()) == null) note(pin);
      else Files.delete(folder.resolve(pin.fileName()));
    }
    unclaimed.addAll(cache.inOrderOfEviction());
  }

  /** The pins in a folder. It changes nothing. */
  public static List<Pin> pinsIn(Path folder) throws IOException {
    List<Pin> found = new ArrayList<>();
    for (String each : namesIn(folder)) {
      Matcher name = PIN.matcher(each);
      if (name.matches()) found.add(parsePin(name));
    }
    return found;
  }

  static List<BlobId> blobsIn(Path folder) throws IOException {
    List<BlobId> found = new ArrayList<>();
    for (String name : namesIn(folder)) if (name.matches(BLOB)) found.add(BlobId.parse(name));
    return found;
  }

  static long storedAt(Path folder, BlobId blob) {
    return folder.resolve(blob.toString()).toFile().lastModified();
  }

  private static List<String> namesIn(Path folder) throws IOException {
    List<String> names = new ArrayList<>();
    if (!Files.isDirectory(folder)) return names;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) names.add(file.getFileName().toString());
    }
    return names;
  }

  private static Pin parsePin(Matcher name) {
    Delivery delivery = Delivery.values()[Integer.parseInt(name.group(3))];
    return new Pin(BlobId.parse(name.group(1)), EventId.parse(name.group(2)), delivery);
  }

  /** A blob of a folder, or null if it is gone or damaged. It changes nothing. */
  public static byte @Nullable [] intactBlobIn(Path folder, BlobId blob) throws IOException {
    Path file = folder.resolve(blob.toString());
    try {
      if (Files.size(file) != blob.size()) return null;
      byte[] bytes = Files.readAllBytes(file);
      return BlobId.of(bytes).equals(blob) ? bytes : null;
    } catch (NoSuchFileException gone) {
      return null;
    }
  }

  public synchronized boolean has(BlobId blob) {
    return pinCounts.containsKey(blob) || cache.has(blob);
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

  /** Every message has had its chance to pin what was found at the start. */
  synchronized void releaseUnclaimed() {
    unclaimed.clear();
  }

  /** Throws unless the user's quota and the disk have room to keep a blob of this size. */
  public synchronized void requireRoom(UserId user, int size) throws Full {
    requireQuota(user, size);
    requireDisk(lackToKeep(size));
  }

  synchronized boolean hasRoomFor(UserId author, BlobId blob) {
    return quotas.allows(author, blob.size()) && canFree(lackToKeep(blob.size()));
  }

  synchronized void requireRoomToCache(BlobId blob) throws Full {
    requireDisk(lackToCache(blob.size()));
  }

  /**
   * Holds a blob and its share of the quota, until it is pinned or released. Returns false if the
   * blob is not here.
   */
  public synchronized boolean reserve(Reservation reservation) throws Full {
    BlobId blob = reservation.blob();
    if (!has(blob)) return false;
    if (quotas.holds(reservation)) return true;
    requireQuota(reservation.user(), blob.size());
    if (cache.has(blob) && !cache.isUpload(blob)) requireDisk(lackToKeep(blob.size()));
    quotas.reserve(reservation);
    return true;
  }

  public synchronized void release(Reservation reservation) {
    quotas.release(reservation);
  }

  private void requireQuota(UserId user, int size) throws Full {
    if (!quotas.allows(user, size)) {
      throw new Full(
          "Each badge has room for 100 MB of files, and this one would be too much."
              + " A deleted file's room is free again after a day.");
    }
  }

  private void requireDisk(long lackingBytes) throws Full {
    if (!canFree(lackingBytes)) throw Full.ofDisk();
  }

  /** How many bytes must be evicted before a blob of this size may stay for good. */
  private long lackToKeep(int size) {
    return DISK_RESERVE_BYTES + size - freeBytes.getAsLong();
  }

  private long lackToCache(int size) {
    long lack = lackToKeep(size);
    if (lack <= 0) return lack;
    long beyondLoan = evictableBytes() + size - LENT_BYTES_MAX;
    return Math.min(lack, Math.max(beyondLoan, lack - DISK_RESERVE_BYTES + NEVER_LENT_BYTES));
  }

  private boolean canFree(long bytes) {
    return bytes <= 0 || bytes <= evictableBytes();
  }

  private long evictableBytes() {
    return evictable().stream().mapToLong(BlobId::size).sum();
  }

  private List<BlobId> evictable() {
    List<BlobId> blobs = cache.inOrderOfEviction();
    blobs.removeIf(blob -> unclaimed.contains(blob) || quotas.isReserved(blob));
    return blobs;
  }

  byte[] read(BlobId blob, int from, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(pathOf(blob).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(from);
      file.readFully(bytes);
      return bytes;
    }
  }

  byte @Nullable [] readIntact(BlobId blob) throws IOException {
    return intactBlobIn(folder, blob);
  }

  /** Adds what was fetched to the cache, durably. */
  void cache(BlobId blob, byte[] bytes) throws IOException {
    if (has(blob)) return;
    delete(evict(() -> lackToCache(blob.size())));
    write(blob, bytes, null);
  }

  /** Adds a user's blob to the cache, durably, where it waits for its message. */
  BlobId upload(byte[] bytes, UserId user) throws IOException {
    BlobId blob = BlobId.of(bytes);
    synchronized (this) {
      requireQuota(user, blob.size());
      if (cache.bytesUploadedBy(user) + Quotas.charge(blob.size()) > Quotas.BYTES_MAX)
        throw new Full("You have uploaded 100 MB of files without sending them. They stay a day.");
    }
    delete(evict(() -> lackToKeep(blob.size())));
    write(blob, bytes, user);
    return blob;
  }

  /** Adds the blob of a pin, and the pin. It replaces a copy that is damaged. */
  void keep(byte[] bytes, Pin pin) throws IOException {
    BlobId blob = pin.blob();
    if (pinOf(pin.message()) == null) requireRoom(pin.message().author(), blob.size());
    if (!has(blob) || readIntact(blob) == null) {
      delete(evict(() -> lackToKeep(blob.size())));
      write(blob, bytes, pin.message().author());
    }
    pin(pin);
  }

  private void write(BlobId blob, byte[] bytes, @Nullable UserId uploader) throws IOException {
    delete(takeExcess(Quotas.charge(blob.size())));
    PrivateFiles.write(pathOf(blob), bytes);
    synchronized (this) {
      if (!has(blob)) cache.add(blob, wallMillis.getAsLong(), uploader);
    }
  }

  /**
   * Does nothing if the blob is not here, or the message's pin has come as far already. A pin that
   * cannot be written holds all the same until the next start, when its message makes it anew.
   */
  void pin(Pin pin) throws IOException {
    Pin before = pinOf(pin.message());
    if (!has(pin.blob()) || (before != null && before.delivery().compareTo(pin.delivery()) >= 0))
      return;
    synchronized (this) {
      UserId author = pin.message().author();
      if (before == null && !quotas.redeem(author, pin.blob()))
        requireQuota(author, pin.blob().size());
      note(pin);
    }
    if (before != null && Files.exists(folder.resolve(before.fileName())))
      PrivateFiles.move(folder.resolve(before.fileName()), folder.resolve(pin.fileName()));
    else persistPin(pin.message());
  }

  /** Makes sure that the message's pin is on the disk. Returns false if it has none. */
  boolean persistPin(EventId message) throws IOException {
    Pin pin = pinOf(message);
    if (pin == null) return false;
    Path file = folder.resolve(pin.fileName());
    if (!Files.exists(file)) PrivateFiles.write(file, new byte[0]);
    return true;
  }

  private synchronized void note(Pin pin) {
    if (pins.put(pin.message(), pin) != null) return;
    cache.remove(pin.blob());
    pinCounts.merge(pin.blob(), 1, Integer::sum);
    quotas.pinned(pin.message().author(), pin.blob());
  }

  /** Deletes the blob too, unless another message has it. */
  void unpin(EventId message) throws IOException {
    Pin pin;
    synchronized (this) {
      pin = pins.remove(message);
      if (pin == null) return;
      pinCounts.computeIfPresent(pin.blob(), (blob, count) -> count == 1 ? null : count - 1);
      quotas.unpinned(message.author(), pin.blob());
      if (!has(pin.blob())) cache.add(pin.blob(), wallMillis.getAsLong(), null);
    }
    uncache(pin.blob());
    Files.deleteIfExists(folder.resolve(pin.fileName()));
  }

  /** Deletes it, unless a message has pinned it or is about to. */
  void uncache(BlobId blob) throws IOException {
    synchronized (this) {
      if (!quotas.isReserved(blob)) cache.remove(blob);
    }
    if (!has(blob)) Files.deleteIfExists(pathOf(blob));
  }

  /** Deletes a damaged copy, and returns the pins that went with it. */
  List<Pin> discard(BlobId blob) throws IOException {
    List<Pin> lost = pins();
    lost.removeIf(pin -> !pin.blob().equals(blob));
    for (Pin pin : lost) unpin(pin.message());
    synchronized (this) {
      cache.remove(blob);
    }
    Files.deleteIfExists(pathOf(blob));
    return lost;
  }

  synchronized void clear() throws IOException {
    for (Pin pin : pins()) unpin(pin.message());
    for (BlobId blob : cache.inOrderOfEviction()) uncache(blob);
  }

  void trimCache() throws IOException {
    delete(takeExcess(0));
  }

  private synchronized List<BlobId> takeExcess(long comingBytes) {
    List<BlobId> excess = new ArrayList<>();
    long now = wallMillis.getAsLong();
    for (BlobId blob : evictable()) {
      if (!cache.hasExpired(blob, now) && cache.chargedBytes() + comingBytes <= cacheBytesMax)
        continue;
      cache.remove(blob);
      excess.add(blob);
    }
    return excess;
  }

  /** Takes as many bytes out of the cache as are lacking, or else none. */
  private synchronized List<BlobId> evict(LongSupplier lackingBytes) throws Full {
    long lack = lackingBytes.getAsLong();
    requireDisk(lack);
    List<BlobId> evicted = new ArrayList<>();
    for (Iterator<BlobId> next = evictable().iterator(); lack > 0; ) {
      BlobId blob = next.next();
      cache.remove(blob);
      evicted.add(blob);
      lack -= blob.size();
    }
    return evicted;
  }

  private void delete(List<BlobId> blobs) throws IOException {
    for (BlobId blob : blobs) Files.deleteIfExists(pathOf(blob));
  }

  private Path pathOf(BlobId blob) {
    return folder.resolve(blob.toString());
  }
}
