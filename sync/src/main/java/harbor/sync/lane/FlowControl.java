package harbor.sync.lane;

import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Says what may be sent to one peer. Talk and catch-up each have a {@link SendWindow}, and a pong
 * acknowledges all that went before its ping. Catch-up aims at the shorter queue, so it yields to
 * the talk of all who share the channel. A peer that answers late slows only itself.
 */
final class FlowControl {
  private static final long TALK_QUEUE_MILLIS = 700;
  private static final long CATCH_UP_QUEUE_MILLIS = 100;

  private static final int PROMPT_REPEATS = 3;
  private static final long REPEAT_GAP_MAX_MILLIS = 20_000;

  private record Probe(long atMillis, SendWindow.Mark talk, SendWindow.Mark catchUp) {}

  private final Timers timers;
  private final RoundTrips roundTrips;
  private final SendWindow talk;
  private final SendWindow catchUp;
  private final Map<Integer, Probe> probes = new BoundedMap<>(32);
  private int pingsInSilence;
  private long pingedAt = Timers.LONG_AGO;

  FlowControl(Link.Medium medium, SharedChannel channel, Timers timers) {
    this.timers = timers;
    this.roundTrips = new RoundTrips(medium, channel);
    this.talk = new SendWindow(roundTrips, timers, TALK_QUEUE_MILLIS);
    this.catchUp = new SendWindow(roundTrips, timers, CATCH_UP_QUEUE_MILLIS);
  }

  /** The least priority that may go now. */
  Priority least() {
    if (talk.waitMillis() > 0) return Priority.CONTROL;
    return catchUp.waitMillis() > 0 ? Priority.LIVE : Priority.BULK;
  }

  /** How long until a frame of this priority may go, or else a ping is due. */
  long waitMillis(Priority priority) {
    if (priority == Priority.CONTROL) return 0;
    long wait = talk.waitMillis();
    if (priority.isCatchUp()) wait = Math.max(wait, catchUp.waitMillis());
    return wait == Timers.NEVER ? Math.max(1, untilRepeatMillis()) : wait;
  }

  void sent(int bytes, int catchUpBytes) {
    talk.sent(bytes - catchUpBytes);
    catchUp.sent(catchUpBytes);
  }

  /** A frame that was lost is sent again. */
  void repeated(int bytes, Priority priority) {
    SendWindow window = priority.isCatchUp() ? catchUp : talk;
    window.lost(bytes);
    window.sent(bytes);
  }

  double catchUpBytesPerSecond() {
    return catchUp.bytesPerSecond();
  }

  boolean wantsPing() {
    return talk.wantsPing()
        || catchUp.wantsPing()
        || ((talk.isFull() || catchUp.isFull()) && untilRepeatMillis() <= 0);
  }

  void pinged(int serial) {
    if (untilRepeatMillis() <= 0) pingsInSilence++;
    pingedAt = timers.now();
    probes.put(serial, new Probe(pingedAt, talk.mark(), catchUp.mark()));
  }

  void notePeerLives() {
    pingsInSilence = Math.min(pingsInSilence, PROMPT_REPEATS + 2);
  }

  void pong(int serial) {
    Probe probe = probes.remove(serial);
    if (probe == null) return;
    long millis = Math.max(1, timers.since(probe.atMillis()));
    roundTrips.note(millis);
    talk.confirm(probe.talk(), millis);
    catchUp.confirm(probe.catchUp(), millis);
    pingsInSilence = 0;
  }

  private long untilRepeatMillis() {
    int doublings = Math.min(10, Math.max(0, pingsInSilence - PROMPT_REPEATS));
    long gap = Math.min(REPEAT_GAP_MAX_MILLIS, roundTrips.timeoutMillis() << doublings);
    return gap - timers.since(pingedAt);
  }
}
