package harbor.cli.role;

import harbor.node.media.BlobStore;
import harbor.node.media.Media;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.FileRequests;
import harbor.node.store.StorageException;
import harbor.room.event.BlobId;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of the {@link FileRequests}, on a thread of its own so that no takeover waits. */
final class FileExchange implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileExchange.class);
  private static final long ROUND_MILLIS = 1_000;
  private static final int BATCH_BYTES = BlobId.FILE_BYTES_MAX;

  private interface Round {
    void run(FileRequests requests) throws IOException, ExecutionException, InterruptedException;
  }

  private final Thread thread;

  private FileExchange(DatabaseUrl url, Round round) {
    thread =
        new DefaultThreadFactory("harbor-files", true)
            .newThread(() -> repeat(round, new FileRequests(url)));
    thread.start();
  }

  static FileExchange ofHolder(Media media, DatabaseUrl url) {
    return new FileExchange(url, requests -> takeAndAsk(requests, media));
  }

  static FileExchange ofStandby(Path files, DatabaseUrl url) {
    return new FileExchange(url, requests -> answer(requests, files));
  }

  private static void repeat(Round round, FileRequests requests) {
    try (requests) {
      for (boolean hasWarned = false; ; ) {
        Thread.sleep(ROUND_MILLIS);
        try {
          round.run(requests);
          hasWarned = false;
        } catch (IOException | ExecutionException | StorageException e) {
          if (!hasWarned) LOG.warn("Could not pass files through the database: {}", e.getMessage());
          hasWarned = true;
          requests.close();
        }
      }
    } catch (InterruptedException | RejectedExecutionException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private static void takeAndAsk(FileRequests requests, Media media)
      throws ExecutionException, InterruptedException {
    Map<BlobId, Boolean> asked = requests.list();
    boolean isAnswered = asked.containsValue(true);
    if (isAnswered) for (byte[] blob : requests.answers()) media.supply(blob).get();
    Set<BlobId> missing = media.missing().get();
    if (isAnswered || (missing.isEmpty() && !asked.isEmpty())) requests.clear();
    else missing.removeAll(asked.keySet());
    requests.ask(missing);
  }

  private static void answer(FileRequests requests, Path files) throws IOException {
    if (!Files.isDirectory(files)) return;
    Map<BlobId, Boolean> asked = requests.list();
    if (asked.containsValue(true)) return;
    Map<BlobId, byte[]> batch = new LinkedHashMap<>();
    int room = BATCH_BYTES;
    for (BlobId blob : asked.keySet()) {
      byte[] bytes = BlobStore.intactBlobIn(files, blob);
      if (bytes == null) continue;
      batch.put(blob, bytes);
      room -= bytes.length;
      if (room <= 0) break;
    }
    requests.answer(batch);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
