package harbor.matrix.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.node.folder.PrivateFiles;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of the notes on hosted {@link Devices}, which outlasts the store. It is not among
 * the node's keys, so that those alone still open no guest's talk. For any thread.
 */
public final class DeviceLedger {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceLedger.class);
  private static final String FILLED = "filled";
  private static final String REVISION = "revision/";
  private static final String SECRETS = "secrets/";
  private static final String REVOKED = "revoked/";
  private static final int RETRY_SECONDS = 10;

  /** Digests of the node's password, and of a device's tokens and drawn password. */
  record Credentials(String ofHost, String ofDevice) {}

  private record Disk(Path file, ScheduledExecutorService writer) {}

  private final Properties entries = new Properties();
  private final @Nullable Disk disk;
  private CompletableFuture<@Nullable Void> lastWrite = completedFuture(null);
  private boolean isWriteQueued;

  /** In memory, for a node that hosts nobody or is never started again. */
  public DeviceLedger() {
    disk = null;
  }

  /** It writes nothing yet, so a node can start on a full disk. */
  public DeviceLedger(Path file, ScheduledExecutorService writer) throws IOException {
    disk = new Disk(file, writer);
    if (!Files.exists(file)) return;
    try (InputStream in = Files.newInputStream(file)) {
      entries.load(in);
    } catch (IllegalArgumentException damaged) {
      LOG.warn("{} is damaged, and only its start is read", file);
    }
  }

  /** None if the entry is damaged. The store then fills it again. */
  synchronized List<HostedDevice> devicesOf(UserId user) {
    try {
      return HostedDevice.allIn(entries.getProperty(user.toString()));
    } catch (RuntimeException damaged) {
      LOG.warn("the copy of the hosted devices of {} is damaged", user);
      return List.of();
    }
  }

  /** Keeps those of the user's devices that the store has lost, too. Older word is ignored. */
  synchronized void keep(
      UserId user, long revision, List<HostedDevice> inTheStore, List<String> secrets) {
    if (revision < revisionOf(user)) return;
    put(user.toString(), HostedDevice.noteOf(HostedDevice.union(inTheStore, devicesOf(user))));
    put(REVISION + user, Long.toString(revision));
    put(SECRETS + user, String.join(" ", secrets));
  }

  /** The latest {@link Devices#revisionOf} that was kept. */
  synchronized long revisionOf(UserId user) {
    String revision = entries.getProperty(REVISION + user, "");
    return revision.matches("[0-9]{1,18}") ? Long.parseLong(revision) : 0;
  }

  /** The digests of the tokens and the password that the user had at that revision. */
  synchronized List<String> secretsOf(UserId user) {
    String digests = entries.getProperty(SECRETS + user, "");
    return digests.isEmpty() ? List.of() : List.of(digests.split(" ", -1));
  }

  /** The event by which the device was revoked, if it is. */
  synchronized @Nullable EventId revocationOf(DeviceId device) {
    String id = entries.getProperty(REVOKED + device);
    try {
      return id == null ? null : EventId.parse(id);
    } catch (RuntimeException damaged) {
      LOG.warn("the copy of the revocation of {} is damaged", device);
      return null;
    }
  }

  synchronized void noteRevocation(DeviceId device, @Nullable EventId event) {
    if (event != null) put(REVOKED + device, event.toString());
    else if (entries.remove(REVOKED + device) != null) queueWrite();
  }

  /** Completes once all is on the disk, or the disk has refused. It is then tried again. */
  synchronized CompletableFuture<@Nullable Void> written() {
    return lastWrite;
  }

  /** Notes what opened a device when its client last called. */
  synchronized void noteCredentials(DeviceId device, Credentials now) {
    put(device.toString(), now.ofHost() + " " + now.ofDevice());
  }

  synchronized @Nullable Credentials credentialsOf(DeviceId device) {
    String[] digests = entries.getProperty(device.toString(), "").split(" ", -1);
    return digests.length == 2 ? new Credentials(digests[0], digests[1]) : null;
  }

  synchronized List<UserId> users() {
    List<UserId> users = new ArrayList<>();
    for (String name : entries.stringPropertyNames())
      if (name.matches("u[0-9]{1,9}")) users.add(new UserId(Integer.parseInt(name.substring(1))));
    return users;
  }

  synchronized boolean isFilled() {
    return entries.containsKey(FILLED);
  }

  synchronized void noteFilled() {
    put(FILLED, "true");
  }

  synchronized void clear() {
    if (entries.isEmpty()) return;
    entries.clear();
    queueWrite();
  }

  private void put(String key, String value) {
    if (!value.equals(entries.setProperty(key, value))) queueWrite();
  }

  /** One write serves all the changes that were made while it waited. */
  private synchronized void queueWrite() {
    if (disk == null || isWriteQueued) return;
    isWriteQueued = true;
    Disk to = disk;
    lastWrite = CompletableFuture.runAsync(() -> write(to), to.writer());
  }

  private void write(Disk to) {
    Properties copy = new Properties();
    synchronized (this) {
      isWriteQueued = false;
      copy.putAll(entries);
    }
    try {
      if (copy.isEmpty()) Files.deleteIfExists(to.file());
      else PrivateFiles.write(to.file(), out -> copy.store(out, null));
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", to.file(), e.getMessage());
      var unused = to.writer().schedule(this::queueWrite, RETRY_SECONDS, TimeUnit.SECONDS);
    }
  }
}
