package harbor.cli.role;

import harbor.node.media.IdleFolder;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Postgres;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a home server stands by, erases its files and gives the holder those that it lacks. No
 * takeover waits for either.
 */
final class StandbyFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyFiles.class);
  private static final long SWEEP_SECONDS = 20;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("harbor-files", true));
  private final FileExchange exchange;

  StandbyFiles(Path files, DatabaseUrl url) {
    exchange = FileExchange.ofStandby(files, url);
    IdleFolder folder = new IdleFolder(files);
    var unused =
        thread.scheduleWithFixedDelay(
            () -> sweep(folder, url), SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
  }

  private static void sweep(IdleFolder folder, DatabaseUrl url) {
    try {
      if (folder.isEmpty()) return;
      try (Store snapshot = Postgres.snapshot(url)) {
        folder.sweep(snapshot.events(), System.currentTimeMillis());
      }
    } catch (IOException | StorageException e) {
      LOG.warn("Could not look for files to erase: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.shutdown();
    exchange.close();
  }
}
