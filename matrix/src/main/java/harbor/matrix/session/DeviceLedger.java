package harbor.matrix.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.node.folder.PrivateFiles;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of each {@link Guest} record, which outlasts the store. It is not among the node's
 * keys, so that those alone still open no guest's talk. For any thread.
 */
public final class DeviceLedger {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceLedger.class);
  private static final String FILLED = "has-every-guest";
  private static final Pattern USER =
      Pattern.compile("(?:" + Devices.NOTES.key() + ")?u([0-9]{1,9})");
  private static final int RETRY_SECONDS = 10;

  private record Disk(Path file, ScheduledExecutorService writer) {}

  private final Properties entries = new Properties();
  private final @Nullable Disk disk;
  private CompletableFuture<@Nullable Void> lastWrite = completedFuture(null);
  private boolean isWriteQueued;
  private boolean isChanged;
  private boolean isCleared;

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
      entries.remove(FILLED);
    }
  }

  synchronized @Nullable String recordOf(UserId user) {
    return entries.getProperty(Devices.noteOf(user).key());
  }

  /** One that an earlier release wrote. There is none once the ledger is filled. */
  synchronized @Nullable String earlierEntry(String name) {
    return entries.getProperty(name);
  }

  /** It reaches the file at the next {@link #flush}. */
  synchronized void keep(UserId user, String record) {
    if (!isCleared)
      isChanged |= !record.equals(entries.setProperty(Devices.noteOf(user).key(), record));
  }

  /** Completes once all is on the disk, or the disk has refused. It is then tried again. */
  synchronized CompletableFuture<@Nullable Void> flush() {
    if (disk == null || !isChanged || isWriteQueued) return lastWrite;
    // One write serves all the changes that are made while it waits.
    isWriteQueued = true;
    Disk to = disk;
    lastWrite = CompletableFuture.runAsync(() -> write(to), to.writer());
    return lastWrite;
  }

  void flushSoon() {
    var unused = flush();
  }

  synchronized Set<UserId> users() {
    Set<UserId> users = new HashSet<>();
    for (String name : entries.stringPropertyNames()) {
      Matcher user = USER.matcher(name);
      if (user.matches()) users.add(new UserId(Integer.parseInt(user.group(1))));
    }
    return users;
  }

  synchronized boolean isFilled() {
    return entries.containsKey(FILLED);
  }

  synchronized void noteFilled() {
    if (isFilled() || isCleared) return;
    entries.keySet().removeIf(name -> !name.toString().startsWith(Devices.NOTES.key()));
    entries.setProperty(FILLED, "true");
    isChanged = true;
  }

  /** For good, since the event is over. */
  synchronized void clear() {
    isCleared = true;
    isChanged |= !entries.isEmpty();
    entries.clear();
    flushSoon();
  }

  private void write(Disk to) {
    Properties copy = new Properties();
    synchronized (this) {
      isWriteQueued = false;
      isChanged = false;
      copy.putAll(entries);
    }
    try {
      if (copy.isEmpty()) Files.deleteIfExists(to.file());
      else PrivateFiles.write(to.file(), out -> copy.store(out, null));
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", to.file(), e.getMessage());
      synchronized (this) {
        isChanged = true;
      }
      var unused = to.writer().schedule(this::flushSoon, RETRY_SECONDS, TimeUnit.SECONDS);
    }
  }
}
