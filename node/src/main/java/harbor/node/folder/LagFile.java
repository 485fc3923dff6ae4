package harbor.node.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import harbor.node.Replica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a node is catching up, for whoever reads its store from outside: the store cannot show
 * what is known to be missing from it. One byte. A second file says when and in which folder it was
 * written, so that no copy passes for a running node. Both are overwritten in place, so a full disk
 * takes them too.
 */
public final class LagFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LagFile.class);
  public static final String NAME = "behind";
  private static final List<String> RESTORED =
      List.of(DataFolder.RESTORED, DataFolder.RESTORED_UNSENT, DataFolder.RESTORED_CARRIED);

  /** A node that lost its power cannot say that it has stopped, so a running one says it again. */
  private static final long REPEAT_MILLIS = 10_000;

  private static final long STALE_MILLIS = 3 * REPEAT_MILLIS;

  private static final String STAMP = "behind.stamp";
  private static final int STAMP_BYTES = Long.BYTES + Integer.BYTES;

  public enum Lag {
    /** It is in touch with other nodes, and knows of nothing that it lacks. */
    LEVEL('0'),
    BEHIND('1'),
    /** It has nobody who could tell it what it lacks, or has only just met them. */
    ALONE('2'),
    /** It knew of nothing that it lacked when it stopped. */
    STOPPED('3');

    private final char digit;

    Lag(char digit) {
      this.digit = digit;
    }

    public static Lag of(Replica replica) {
      if (replica.status().catchingUp() || replica.completeness().mayLackEvents()) return BEHIND;
      return replica.isInTouch() ? LEVEL : ALONE;
    }

    private byte[] content() {
      return new byte[] {(byte) digit};
    }
  }

  private final Path data;
  private @Nullable Lag written;
  private long writtenAtMillis;

  public LagFile(Path data) {
    this.data = data;
  }

  /**
   * A node that was behind when it stopped is still behind. So is one with a restore to take in.
   */
  public static Lag read(Path data) throws IOException {
    for (String restored : RESTORED) if (Files.exists(data.resolve(restored))) return Lag.BEHIND;
    Path file = data.resolve(NAME);
    if (!Files.exists(file)) return Lag.STOPPED;
    byte[] content = Files.readAllBytes(file);
    for (Lag lag : Arrays.asList(Lag.LEVEL, Lag.ALONE, Lag.STOPPED))
      if (Arrays.equals(content, lag.content())) return isCurrent(data) ? lag : Lag.STOPPED;
    return Lag.BEHIND;
  }

  private static boolean isCurrent(Path data) throws IOException {
    Path file = data.resolve(STAMP);
    if (!Files.exists(file)) return false;
    ByteBuffer stamp = ByteBuffer.wrap(Files.readAllBytes(file));
    return stamp.remaining() == STAMP_BYTES
        && Math.abs(System.currentTimeMillis() - stamp.getLong()) <= STALE_MILLIS
        && stamp.getInt() == identityOf(data);
  }

  private static int identityOf(Path folder) throws IOException {
    return Objects.hashCode(Files.readAttributes(folder, BasicFileAttributes.class).fileKey());
  }

  public void say(Lag lag) {
    say(lag, System.currentTimeMillis());
  }

  public void say(Lag lag, long nowMillis) {
    if (lag == written && Math.abs(nowMillis - writtenAtMillis) < REPEAT_MILLIS) return;
    try {
      Files.write(data.resolve(NAME), lag.content(), CREATE, WRITE);
      ByteBuffer stamp = ByteBuffer.allocate(STAMP_BYTES).putLong(nowMillis);
      Files.write(data.resolve(STAMP), stamp.putInt(identityOf(data)).array(), CREATE, WRITE);
      written = lag;
      writtenAtMillis = nowMillis;
    } catch (IOException e) {
      LOG.debug("Cannot write {}, and will try again", data.resolve(NAME), e);
    }
  }

  @Override
  public void close() {
    if (written == Lag.LEVEL || written == Lag.ALONE) say(Lag.STOPPED);
  }
}
