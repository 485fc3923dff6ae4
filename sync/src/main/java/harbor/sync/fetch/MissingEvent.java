package harbor.sync.fetch;

import harbor.sync.lane.FalseIdBackoff;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event that this node has heard of, and lacks. */
final class MissingEvent {
  private static final int SOURCES_MAX = 4;
  private static final int CONNECTION_PATIENCE_MILLIS = 10_000;
  private static final int AIR_WAIT_MILLIS = 2_000;
  private static final int TRIES_BEFORE_SUSPECT = 2;
  private static final int DEFERRALS_MAX = 4;

  final int hint;
  boolean bulk;
  final long notedAt;

  /** Waiting for more repairs would not help. */
  boolean pressing;

  /** How many pieces it has; 0 until a repair or a slice tells. */
  int count;

  int tries;
  int triesMax;
  long ripeAt;

  /** It has been asked for, and its source has not yet come to it. */
  boolean queued;

  private final List<Neighbour> sources = new ArrayList<>(2);
  private int deferrals;
  private long deferredUntil = Timers.LONG_AGO;

  /** Requests for it, by anyone, that have had their time. */
  private int failures;

  private boolean futile;

  MissingEvent(int hint, boolean bulk, long notedAt, long ripeAt) {
    this.notedAt = notedAt;
    this.hint = hint;
    this.bulk = bulk;
    this.ripeAt = ripeAt;
  }

  /**
   * Sources take turns, so that one that has left, or lies, costs one try.
   *
   * @return whether it is much nearer than the one whose turn it was
   */
  boolean addSource(Neighbour source) {
    for (Neighbour known : sources) {
      if (known.lane == source.lane && known.device.equals(source.device)) return false;
    }
    if (sources.size() == SOURCES_MAX) dropASource();
    boolean muchNearer =
        !sources.isEmpty()
            && 4 * source.lane.roundTripMillis() < sources.get(0).lane.roundTripMillis();
    // A speaker can answer many at once.
    boolean better =
        !bulk
            && !queued
            && source.isSpeaker()
            && !sources.isEmpty()
            && !sources.get(0).isSpeaker()
            && sources.get(0).lane == source.lane;
    sources.add(muchNearer || better ? 0 : sources.size(), source);
    return muchNearer;
  }

  /**
   * Whether the next try should go to a node that has not named it. Every second one does, while
   * its sources are silent. For catch-up, a comparison with the source has its time first.
   */
  boolean isDueElsewhere(Neighbour asked) {
    return queued
        && tries >= (bulk ? 2 : 1) * TRIES_BEFORE_SUSPECT
        && tries % 2 == 0
        && asked.silentMillis() > asked.lane.roundTripMillis();
  }

  /** Whether nobody else has named it, and asking has been in vain more than once. */
  boolean restsOnlyOn(Neighbour source) {
    return tries >= TRIES_BEFORE_SUSPECT
        && sources.stream().allMatch(each -> each.device.equals(source.device));
  }

  /** A stream of made-up names must push out its own kind, and not the one who has the event. */
  private void dropASource() {
    int at = SOURCES_MAX - 1;
    while (at >= 0 && (sources.get(at).isDependable() || sources.get(at).isSpeaker())) at--;
    sources.remove(at < 0 ? SOURCES_MAX - 1 : at);
  }

  @Nullable Neighbour source() {
    while (!sources.isEmpty() && !sources.get(0).lane.isOpen()) sources.remove(0);
    if (sources.isEmpty()) return null;
    Neighbour first = sources.get(0);
    return first.lane.neighbourTable.named(first.device);
  }

  void asked(long retryAt) {
    tries++;

    deferrals = 0;
    queued = true;
    ripeAt = retryAt;
  }

  /**
   * Where there is doubt, the tries of others count too. The lane hears of a futile need once.
   *
   * @param piecesHeld a name is cheap to make up, but each piece cost its sender more than a try
   */
  boolean isGivenUp(FalseIdBackoff falseIdBackoff, int piecesHeld) {
    int attempts = failures + (queued ? 1 : 0);
    int allowed = Math.max(falseIdBackoff.tries(triesMax), piecesHeld);
    boolean hopeless = tries >= triesMax || (allowed < triesMax && attempts >= allowed);
    if (!futile && (hopeless || attempts >= FalseIdBackoff.TRIES_BEFORE_FUTILE)) {
      futile = true;
      falseIdBackoff.noteFutile();
    }
    return hopeless;
  }

  /** The source that was asked last has had its chance. */
  void moveOn() {
    if (queued) {
      failures++;
      Collections.rotate(sources, -1);
    }
    queued = false;
  }

  /** Someone else asked, and the answer will be overheard. That cannot put it off for ever. */
  void askedByAnother(Neighbour asked, long retryAt) {
    // Several ask at once, and each twice, which is all one round.
    boolean newRound = retryAt - deferredUntil > asked.lane.roundTripMillis() / 2;
    if (newRound && deferrals++ >= DEFERRALS_MAX) return;
    if (newRound) deferredUntil = retryAt;
    prefer(asked);
    queued = true;
    ripeAt = Math.max(ripeAt, retryAt);
  }

  /** Makes it the next to be asked. */
  void turnTo(Neighbour source) {
    prefer(source);
    if (queued) Collections.rotate(sources, 1);
  }

  void prefer(Neighbour source) {
    for (int i = 1; i < sources.size(); i++) {
      if (sources.get(i).lane == source.lane && sources.get(i).device.equals(source.device))
        Collections.swap(sources, 0, i);
    }
  }

  int roundTripMillis(Lane lane) {
    // No request is lost there. An answer that is late is waiting for air, and would come twice.
    boolean waitsForAir = queued && !lane.isBroadcast() && !lane.isStream();
    if (!bulk) return lane.roundTripMillis() + (waitsForAir ? AIR_WAIT_MILLIS : 0);
    return Math.max(lane.bulkRoundTripMillis(), waitsForAir ? CONNECTION_PATIENCE_MILLIS : 0);
  }
}
