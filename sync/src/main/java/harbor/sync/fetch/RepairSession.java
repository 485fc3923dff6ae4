package harbor.sync.fetch;

import harbor.room.event.Event;
import harbor.sync.coding.Reassembler;
import harbor.sync.coding.WindowDecoder;
import harbor.sync.frame.Item;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;

/** This node's attention to one speaker's stream: how far behind it is, and when to say so. */
final class RepairSession {

  /** So wide a gap comes of having been away, and the running mixes would take long to close it. */
  private static final int DEEP = 8;

  private static final int STRAYS_MAX = 3;
  private static final int ROUNDS_ALONE = 2;
  private static final int TRIES_MAX = 6;
  private static final long MISTRUST_SPAN_MILLIS = 40_000;

  private final Reassembler reassembler;
  private final Timers timers;
  private final DecayingCounter restarts;
  Neighbour speaker;
  WindowDecoder windowDecoder;
  long heardAt;
  long yieldedAt = Timers.LONG_AGO;

  /** Requests, by anyone, that should have closed the gap and have not narrowed it. */
  int tries;

  /** Requests since the gap was last closed, whether they narrowed it or not. */
  private int rounds;

  private long triedAt = Timers.LONG_AGO;
  private int strays;
  private int deficit;
  private int namesFrom = Item.More.NO_NAMES;
  private long namelessSince = Timers.NEVER;
  private int restsAt = -1;
  private long behindSince = Timers.NEVER;

  RepairSession(Neighbour speaker, int at, Reassembler reassembler, Timers timers) {
    this.speaker = speaker;
    this.reassembler = reassembler;
    this.timers = timers;
    this.restarts = new DecayingCounter(timers, MISTRUST_SPAN_MILLIS);
    this.windowDecoder = new WindowDecoder(reassembler, at);
  }

  List<Event> heard(Item.Span span) {
    // One stray may be an echo or a lie. Several in a row mean that the speaker has started anew.
    if (!windowDecoder.isNear(span)) {
      if (++strays < STRAYS_MAX) return List.of();
      restart(span.end());
    }
    strays = 0;
    heardAt = timers.now();
    if (span instanceof Item.Mix mix) windowDecoder.add(mix);
    if (span instanceof Item.Index index) {
      windowDecoder.add(index);
      if (index.resting()) restsAt = Math.max(restsAt, index.end());
    }
    return solve();
  }

  List<Event> solve() {
    List<Event> found = windowDecoder.solve();
    if (!found.isEmpty()) yieldedAt = timers.now();
    if (windowDecoder.isSpoiled()) restart(windowDecoder.end());
    int before = deficit;
    deficit = windowDecoder.isLate() ? 0 : windowDecoder.deficit();
    namesFrom = windowDecoder.wantsNamesFrom();
    if (deficit < before || !isBehind()) tries = 0;
    if (!isBehind()) rounds = 0;
    behindSince = deficit > 0 ? Math.min(behindSince, timers.now()) : Timers.NEVER;
    namelessSince = wantsNames() ? Math.min(namelessSince, timers.now()) : Timers.NEVER;
    return found;
  }

  /**
   * One accident is forgiven, but a stream that keeps failing is left for requests by name. So is
   * one of which more is lacking than a request can bring: that is a matter for catch-up.
   */
  boolean isOfUse() {
    return restarts.count() < 1.2 && deficit <= Item.More.MIXES_MAX;
  }

  /**
   * Whether the event may be left to this stream. A speaker's answers dwindle when many have had
   * runs of losses, and it does not say so: after two requests, events are asked for by name as
   * well.
   */
  boolean willBring(int hint) {
    return isOfUse()
        && rounds <= ROUNDS_ALONE
        && windowDecoder.awaits(hint)
        && !windowDecoder.isLate();
  }

  boolean isBehind() {
    return deficit > 0 || wantsNames();
  }

  /** Whether the speaker has come to rest, and this node has missed even the names of some. */
  boolean restsUnnamed() {
    return restsAt == windowDecoder.end() && !windowDecoder.isLate() && !windowDecoder.isAllNamed();
  }

  /** When waiting for the running mixes stops making sense. Streams that are due take turns. */
  long dueAt(long patienceMillis) {
    if (!isBehind() || !isOfUse()) return Timers.NEVER;
    // What seems nameless may only have overtaken its names.
    long namesDueAt =
        wantsNames() ? namelessSince + speaker.lane.roundTripMillis() / 2 : Timers.NEVER;
    return Math.max(triedAt, Math.min(namesDueAt, mixesDueAt(patienceMillis)));
  }

  /** Whether another round trip would cost more than saying and getting a little too much. */
  boolean isPressed() {
    return tries > 1 || speaker.lane.isAfterARush();
  }

  int deficit() {
    return deficit;
  }

  /** Some of the answer will be lost too. */
  Item.More request(long patienceMillis) {
    int mixes = mixesDue(patienceMillis);
    int spare = mixes / 4 + (mixes > 0 && isPressed() ? 1 : 0);
    return new Item.More(
        speaker.address(), Math.min(Item.More.MIXES_MAX, mixes + spare), namesFrom);
  }

  boolean isMetBy(Item.More request, long patienceMillis) {
    int mixes = wantsNames() ? mixesDue(patienceMillis) : deficit;
    return request.mixes() >= mixes && request.namesFrom() <= namesFrom;
  }

  void noteTry() {
    triedAt = timers.now();
    rounds++;
    if (++tries <= TRIES_MAX) return;
    speaker.lane.falseIdBackoff.noteFutile();
    restarts.add(1);
    restart(windowDecoder.end());
    solve();
  }

  private boolean wantsNames() {
    return namesFrom != Item.More.NO_NAMES;
  }

  private long mixesDueAt(long patienceMillis) {
    if (deficit == 0) return Timers.NEVER;
    return behindSince + (restsAt == windowDecoder.end() || deficit >= DEEP ? 0 : patienceMillis);
  }

  private int mixesDue(long patienceMillis) {
    return mixesDueAt(patienceMillis) <= timers.now() ? deficit : 0;
  }

  private void restart(int at) {
    restarts.add(1);
    restsAt = -1;
    windowDecoder = new WindowDecoder(reassembler, at);
  }
}
