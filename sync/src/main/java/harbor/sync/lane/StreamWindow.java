package harbor.sync.lane;

import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * How much may be on its way in a stream. A stream drops nothing and keeps order, so what is
 * written too soon stands in front of all that follows, on a thin line for minutes.
 *
 * <p>A pong confirms all that was written before its ping. As in FAST TCP, a window is scaled by
 * how the round trip compares with a target, which settles it at what the line carries in that
 * time. Talk has a longer target than catch-up, which therefore yields to it.
 */
final class StreamWindow {
  /** The other end may have had no room for a pong. */
  static final long PING_AGAIN_MILLIS = 2_000;

  private static final long PAUSE_MILLIS = 15_000;

  /** Both together stay well below the unsent bytes at which a link closes its stream. */
  private static final int BYTES_MAX = 768 << 10;

  /** 100 kbit/s, in bytes a millisecond. */
  private static final double THIN_RATE = 12.5;

  /** A lost segment holds up the stream for a round trip, which must not pass for a queue. */
  private static final long LOSS_ALLOWANCE_MAX_MILLIS = 2_000;

  /** A base that is not seen again for so long is measured anew: the path may have changed. */
  private static final long BASE_LASTS_MILLIS = 30_000;

  /** Many streams stand by on one line, and their least windows together would fill it. */
  private static final int REST_PER_MILLI_LATE = 16;

  private static final long REST_MILLIS_MAX = 10_000;

  /** About one packet. It is also the least window of catch-up on a stream that stands by. */
  private static final int PACKET_BYTES = 1_000;

  /** A flow's bytes at the time of a ping. */
  private record Count(long sent, long inFlight) {}

  private record Mark(long atMillis, Count talk, Count catchUp) {}

  /** One class of bytes, with its own window. */
  final class Flow {
    private final double leastRate;
    private final long leastMillis;
    private final long queueAimMillis;
    private double bytes;
    private long sentAt = Timers.LONG_AGO;
    private long restsUntil = Timers.LONG_AGO;
    private long bytesSent;
    private long bytesConfirmed;
    private Count marked = new Count(0, 0);
    private boolean isLate;
    private boolean isOneOfMany;

    /** Its window is never less than so many bytes a millisecond, for a round trip and so long. */
    private Flow(double leastRate, long leastMillis, long queueAimMillis) {
      this.leastRate = leastRate;
      this.leastMillis = leastMillis;
      this.queueAimMillis = queueAimMillis;
      this.bytes = bytesFirst();
    }

    boolean isOpen() {
      return !measuringBase && bytesInFlight() < bytes && timers.now() >= restsUntil;
    }

    void sent(int more) {
      forgetAfterAPause();
      sentAt = timers.now();
      bytesSent += more;
    }

    /** A window is overrun by its last item. */
    int itemBytes() {
      forgetAfterAPause();
      return (int) Math.max(PACKET_BYTES, bytes / 4);
    }

    /** What the line carried before a pause says little of what it carries now. */
    private void forgetAfterAPause() {
      if (timers.since(sentAt) > PAUSE_MILLIS) bytes = Math.min(bytes, bytesFirst());
    }

    boolean wantsPing() {
      long unmarked = bytesSent - marked.sent();
      if (isOpen()) return unmarked >= bytes / 4;
      return unmarked > 0
          || (bytesInFlight() == 0 && marked.inFlight() > 0)
          || timers.since(pingedAt) >= PING_AGAIN_MILLIS;
    }

    private Count mark() {
      marked = new Count(bytesSent, bytesInFlight());
      return marked;
    }

    /** Returns by how much the pong was late. */
    private long confirm(Count count, long roundTripMillis) {
      bytesConfirmed = Math.max(bytesConfirmed, count.sent());
      long aim = baseMillis + Math.min(baseMillis, LOSS_ALLOWANCE_MAX_MILLIS) + queueAimMillis;
      double fitting = count.inFlight() * Math.min(2, (double) aim / roundTripMillis);
      // Little may have been in flight because there was little to send, which is no reason to
      // shrink.
      isLate = roundTripMillis > aim;
      bytes = isLate ? Math.min(bytes, fitting) : Math.max(bytes, fitting);
      bytes = Math.max(bytesMin(), Math.min(BYTES_MAX, bytes));
      return roundTripMillis - aim;
    }

    private boolean isHeldDown() {
      return isLate && bytes <= bytesMin();
    }

    private double bytesFirst() {
      return isOneOfMany ? bytesMin() : Math.max(bytesMin(), 2 * leastRate * leastMillis);
    }

    private double bytesMin() {
      if (isOneOfMany) return PACKET_BYTES;
      return leastRate * (leastMillis + (baseMillis == Timers.NEVER ? 0 : baseMillis));
    }

    private long bytesInFlight() {
      return bytesSent - bytesConfirmed;
    }
  }

  private final Timers timers;
  private final Map<Integer, Mark> marks = new BoundedMap<>(64);
  private long pingedAt = Timers.LONG_AGO;
  private long baseMillis = Timers.NEVER;
  private long baseSeenAt;
  private boolean measuringBase;

  final Flow talk = new Flow(THIN_RATE, 600, 800);
  final Flow catchUp = new Flow(RoundTripCeiling.SLOWEST_RATE, 2_000, 300);

  StreamWindow(Timers timers) {
    this.timers = timers;
  }

  void pinged(int serial) {
    pingedAt = timers.now();
    marks.put(serial, new Mark(pingedAt, talk.mark(), catchUp.mark()));
  }

  /**
   * @param peerIsSending the pong may have waited behind the peer's own catch-up
   * @param isStandby another stream on the same line carries the talk
   */
  void pong(int serial, boolean peerIsSending, boolean isStandby) {
    Mark mark = marks.remove(serial);
    if (mark == null) return;
    long roundTripMillis = Math.max(1, timers.since(mark.atMillis()));
    boolean stale = timers.since(baseSeenAt) > BASE_LASTS_MILLIS && !peerIsSending && !isStandby;
    boolean wasEmpty = mark.talk().inFlight() + mark.catchUp().inFlight() == 0;
    if (roundTripMillis <= baseMillis || (stale && wasEmpty)) {
      baseMillis = roundTripMillis;
      baseSeenAt = timers.now();
      stale = false;
    }
    catchUp.isOneOfMany = isStandby;
    talk.confirm(mark.talk(), roundTripMillis);
    long lateMillis = catchUp.confirm(mark.catchUp(), roundTripMillis);
    if (isStandby && lateMillis > 0 && mark.catchUp().inFlight() > 0)
      catchUp.restsUntil =
          timers.now() + Math.min(REST_MILLIS_MAX, REST_PER_MILLI_LATE * lateMillis);
    // Only a window that is held down can be the victim of a base that is too low.
    boolean isHeldDown =
        talk.isHeldDown() || (catchUp.isHeldDown() && mark.catchUp().inFlight() > 0);
    measuringBase = stale && (measuringBase || isHeldDown);
  }
}
