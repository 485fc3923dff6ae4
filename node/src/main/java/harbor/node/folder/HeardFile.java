package harbor.node.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import harbor.node.time.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a node last heard another, for whoever reads its store from outside. A node whose network
 * has gone counts its neighbours for minutes, so its {@link LagFile} cannot show that.
 *
 * <p>A frame counts only once it has settled: the first one after a silence comes before the digest
 * that shows what was missed.
 */
public final class HeardFile {
  private static final Logger LOG = LoggerFactory.getLogger(HeardFile.class);
  private static final String NAME = "heard";

  /** A neighbour that holds something new sends a digest every 20 s or sooner, as a rule. */
  private static final long SETTLE_MILLIS = 30_000;

  private static final long WRITE_GAP_MILLIS = 5_000;

  private final Path file;
  private final Clock clock;

  /** When frames were heard, on the steady clock. Only the first may have settled. */
  private final Deque<Long> heardAt = new ArrayDeque<>();

  private long nextWriteAt = Long.MIN_VALUE;

  public HeardFile(Path data, Clock clock) {
    this.file = data.resolve(NAME);
    this.clock = clock;
  }

  /** Whether a frame that came at or after this Unix time has settled. */
  public static boolean hasHeardSince(Path data, long wallMillis) throws IOException {
    Path file = data.resolve(NAME);
    if (!Files.exists(file)) return false;
    byte[] content = Files.readAllBytes(file);
    return content.length == Long.BYTES && ByteBuffer.wrap(content).getLong() >= wallMillis;
  }

  /**
   * To be called about once a second, after the node's lag has been written.
   *
   * @param lastHeardAt on the steady clock; empty if the node has heard nobody, or cannot say
   */
  public void say(OptionalLong lastHeardAt) {
    if (lastHeardAt.isPresent()
        && (heardAt.isEmpty() || lastHeardAt.getAsLong() > heardAt.getLast())) {
      heardAt.add(lastHeardAt.getAsLong());
    }
    long now = clock.steadyMillis();
    if (now < nextWriteAt || !hasSettledFrame(now)) return;
    long settledAt = heardAt.remove();
    while (hasSettledFrame(now)) settledAt = heardAt.remove();
    // It is written again and again, since the wall clock may be set meanwhile.
    heardAt.addFirst(settledAt);
    nextWriteAt = now + WRITE_GAP_MILLIS;
    long wallMillis = clock.wallMillis() - (now - settledAt);
    try {
      Files.write(file, ByteBuffer.allocate(Long.BYTES).putLong(wallMillis).array(), CREATE, WRITE);
    } catch (IOException e) {
      LOG.debug("Cannot write {}, and will try again", file, e);
    }
  }

  private boolean hasSettledFrame(long now) {
    return !heardAt.isEmpty() && now - heardAt.element() >= SETTLE_MILLIS;
  }
}
