package harbor.node.replication;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Two servers read each other's logs, and so know whether they are behind. It needs only some way
 * to carry datagrams, which may be lost, repeated or reordered, but not forged.
 */
public final class LogExchange {
  /**
   * @param holdMillis how old an event is before it is named
   * @param leavesOutTheirs whether it leaves out what the other has sent or named. That one's mark
   *     may then stand for events that it holds and has not placed
   */
  public record Pace(long holdMillis, int idsMax, boolean leavesOutTheirs) {
    /** Between home servers. A client that moves is given again about so much of what it has. */
    public static final Pace BRISK = new Pace(100, LogMessage.IDS_MAX, false);

    /** A page must not hold up talk on a thin line. */
    private static final int THRIFTY_IDS_MAX = 256;

    /** For a line on which bytes count, with datagrams of at most this size. */
    public static Pace thrifty(int bytesMax) {
      int fit = (bytesMax - LogMessage.OVERHEAD_BYTES) / Long.BYTES;
      return new Pace(2_000, Math.max(1, Math.min(fit, THRIFTY_IDS_MAX)), true);
    }
  }

  /**
   * The events take another way, and many such exchanges share one line. So a page is asked for
   * seldom, and skips all but its last ids: see {@link LogTail#completes}.
   *
   * @param isPressed a backlog is coming or the line is full, so that to name all the events would
   *     only hold them up
   */
  public record Standby(long roundTripMillis, boolean isPressed) {}

  public final LogReader reader;
  public final LogSource source;

  public LogExchange(Log log, Mark mark, Pace pace, Consumer<byte[]> out, long now) {
    Consumer<LogMessage> send = message -> out.accept(message.encode());
    LogTail tail = new LogTail();
    reader = new LogReader(log, tail, mark, pace, send, now);
    source = new LogSource(log, tail, pace, send);
  }

  public void setStandby(@Nullable Standby standby) {
    reader.standby = standby;
    source.standby = standby;
  }

  /**
   * Sends nothing, so it may be called before a commit.
   *
   * @throws harbor.room.wire.Malformed if the datagram is
   */
  public void heard(byte[] datagram, long now) {
    LogMessage message = LogMessage.decode(datagram);
    if (message instanceof LogMessage.Ask ask) {
      source.take(ask);
      if (ask.isFirst() && reader.wasLevel()) reader.repeat(now);
    } else if (message instanceof LogMessage.Page page && reader.take(page, now)) {
      page.ids().forEach(source::noteTheirs);
    }
  }

  /** Call it after each commit. Returns when it must be called again, if nothing happens before. */
  public long advance(long now) {
    return Math.min(reader.advance(now), source.advance(now));
  }
}
