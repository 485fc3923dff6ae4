package harbor.sync.held;

import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.graph.KeptLists;
import harbor.room.identity.UserId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.Map;

/**
 * Which badges talk too fast for their events to be treated as news. Those travel as catch-up, in
 * the air that others leave. Only new events with good signatures count, so nobody can be framed.
 */
public final class AuthorRates {
  /** A hundred ordinary messages at once, or three a second for ever. */
  private static final int BURST_BYTES = 16 * 1024;

  /**
   * The ban of a heavy talker takes 2.7 kB, and a moderator may sign one every two seconds. A
   * hostile badge gains little by this discount, since its whole allowance holds only 250 kB of
   * bans.
   */
  private static final int BAN_DIVISOR = 4;

  private static final long SPAN_MILLIS = 30_000;
  private static final int BADGES_MAX = 128;

  private final Timers timers;
  private final Map<UserId, DecayingCounter> bytesLately = new BoundedMap<>(BADGES_MAX);

  AuthorRates(Timers timers) {
    this.timers = timers;
  }

  /** Counts a new live event, and tells whether it must travel as catch-up. */
  public boolean exceededBy(Event event) {
    UserId author = event.author();
    if (author == null) return false;
    // A ban's lists are too long for news. They go uncounted, so that the ban itself stays news.
    if (KeptLists.isList(event)) return true;
    boolean flooding = isFlooding(event);
    // Taken out and put back, so that it is the quiet who are forgotten.
    DecayingCounter bytes = bytesLately.remove(author);
    if (bytes == null) bytes = new DecayingCounter(timers, SPAN_MILLIS);
    int counted = event.bytes().length / (event.kind() == Kind.BAN ? BAN_DIVISOR : 1);
    bytes.add(counted);
    bytesLately.put(author, bytes);
    return flooding;
  }

  /** Whether the event's badge is. */
  public boolean isFlooding(Event event) {
    DecayingCounter bytes = bytesLately.get(event.author());
    return bytes != null && bytes.count() > BURST_BYTES;
  }
}
