package harbor.sync.lane;

import harbor.sync.frame.Item;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.Iterator;
import java.util.Map;

/**
 * Events that others on a lane seem to lack, and that many may hold: said only if nobody else does.
 */
public final class Offers {
  /** What one costs the lane: a hint, from each of the few who speak before they hear another. */
  public static final int BYTES = 32;

  private static final int COUNT_MAX = 8_192;

  private static final long HELD_UP_MAX_MILLIS = 60_000;

  private record Offer(long madeAt, long ripeAt, Item.Tone tone) {
    boolean isLeftToABridge() {
      return ripeAt > madeAt;
    }
  }

  private final Lane lane;
  private final Timers timers;
  private final Timers.Alarm turn;
  private Map<Integer, Offer> offers = new BoundedMap<>(COUNT_MAX);

  Offers(Lane lane, Timers timers) {
    this.lane = lane;
    this.timers = timers;
    this.turn = timers.alarm(this::speak);
  }

  /**
   * @param holdMillis how long to leave the matter to those whose job it is
   */
  public void add(int hint, Item.Tone tone, long holdMillis) {
    offers.putIfAbsent(hint, new Offer(timers.now(), timers.now() + holdMillis, tone));
    if (!turn.isSet()) turn.after(holdMillis + turnMillis(tone, holdMillis));
  }

  /** Talk that is left to a bridge is held only by the few who could be one. */
  private long turnMillis(Item.Tone tone, long holdMillis) {
    return tone == Item.Tone.LIVE && holdMillis > 0 ? lane.turnMillis() * 2 / 5 : lane.turnMillis();
  }

  private void speak() {
    if (lane.holdsBack(turn)) return;
    long nextRipeAt = Timers.NEVER;
    for (Iterator<Map.Entry<Integer, Offer>> each = offers.entrySet().iterator();
        each.hasNext(); ) {
      Map.Entry<Integer, Offer> entry = each.next();
      Offer offer = entry.getValue();
      if (lane.hintLog.wasMentionedWithin(
          timers.since(offer.madeAt()) + 2L * lane.roundTripMillis(), entry.getKey())) {
        each.remove();
      } else if (mayBeComing(offer)) {
        nextRipeAt = Math.min(nextRipeAt, timers.now() + lane.roundTripMillis() / 2);
      } else if (offer.ripeAt() <= timers.now()) {
        lane.mentionWithin(0, offer.tone(), entry.getKey());
        each.remove();
      } else {
        nextRipeAt = Math.min(nextRipeAt, offer.ripeAt());
      }
    }
    if (offers.isEmpty()) {
      clear();
    } else {
      Offer next = offers.values().iterator().next();
      turn.after(
          nextRipeAt - timers.now() + turnMillis(next.tone(), next.ripeAt() - next.madeAt()));
    }
  }

  /** A bridge that is sending parcels has most likely yet to come to it. */
  private boolean mayBeComing(Offer offer) {
    return offer.isLeftToABridge()
        && lane.isBusy()
        && timers.since(offer.madeAt()) < HELD_UP_MAX_MILLIS;
  }

  /** This node has become the one whose job it is. */
  public void hurry() {
    offers.replaceAll((hint, offer) -> new Offer(offer.madeAt(), offer.madeAt(), offer.tone()));
    turn.within(0);
  }

  /** Someone has asked for the event, and so knows of it. */
  public void withdraw(int hint) {
    offers.remove(hint);
  }

  long memoryBytes() {
    return 100L * offers.size();
  }

  /** A map that is merely cleared keeps its largest table. */
  void clear() {
    offers = new BoundedMap<>(COUNT_MAX);
  }
}
