package harbor.node.poster;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.Reservation;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one lot that this run of its issuer has claimed, and not yet given out. It is only
 * in memory, so no disk can bring back a number that has gone.
 */
final class Stock {
  private static final int AHEAD_MIN = 16;

  /** A run that is killed loses its stock, which is never more than this part of what is left. */
  private static final int AHEAD_DIVISOR = 4;

  private static final class Held {
    final Reservation claim;
    int next;

    Held(Reservation claim) {
      this.claim = claim;
      next = claim.range().first().number();
    }

    int left() {
      return claim.range().last().number() + 1 - next;
    }
  }

  final Lot lot;
  private final Claims claims;
  private final BitSet enrolled;
  private final Random random;
  private final List<Held> held = new ArrayList<>();
  private int given;
  private int cursor;

  /**
   * @param enrolled the numbers that are known to be someone's, which the caller keeps up to date
   */
  Stock(Lot lot, Claims claims, BitSet enrolled, Random random) {
    this.enrolled = enrolled;
    this.lot = lot;
    this.claims = claims;
    this.random = random;
    // If both servers have forgotten an earlier run, it was most likely elsewhere.
    cursor = lot.range().first().number() + random.nextInt(lot.range().size());
  }

  /** How many can be given with no word from anyone. */
  int ready() {
    if (isForgotten()) return 0;
    return held.stream().filter(this::isReady).mapToInt(Held::left).sum();
  }

  /** Null if none is ready. */
  @Nullable UserId take() {
    Held first = held.stream().filter(this::isReady).findFirst().orElse(null);
    if (first == null || isForgotten()) return null;
    if (first.left() == 1) held.remove(first);
    given++;
    return new UserId(first.next++);
  }

  /**
   * Whether someone has a number that no known claim accounts for. Then claims have been lost, and
   * any other number may be someone's too.
   */
  boolean isForgotten() {
    BitSet unspent = claims.freeIn(lot.range());
    for (Held each : held) if (isReady(each)) unspent.set(each.next, each.next + each.left());
    return unspent.intersects(enrolled);
  }

  boolean isUsedUp() {
    return held.isEmpty() && claims.freeIn(lot.range()).isEmpty();
  }

  /**
   * The claim that would fill the stock up, if it is half empty and awaits no other. It grows with
   * the run's age and its trade, so a server that keeps crashing loses little.
   */
  @Nullable Reservation claimMore(long ageSeconds) {
    if (isForgotten() || !held.stream().allMatch(this::isReady)) return null;
    BitSet free = claims.freeIn(lot.range());
    int ready = ready();
    long most = Math.max(AHEAD_MIN, (free.cardinality() + ready) / AHEAD_DIVISOR);
    int wanted = (int) Math.min(most, AHEAD_MIN + ageSeconds + given);
    if (free.isEmpty() || 2 * ready > wanted) return null;
    int first = free.nextSetBit(cursor) < 0 ? free.nextSetBit(0) : free.nextSetBit(cursor);
    cursor = Math.min(free.nextClearBit(first), first + wanted - ready);
    BadgeRange range = new BadgeRange(new UserId(first), new UserId(cursor - 1));
    Reservation claim =
        new Reservation(
            Reservation.Step.CLAIM, lot.issuer(), lot.witness(), random.nextLong(), range);
    held.add(new Held(claim));
    return claim;
  }

  /** Its event was refused. */
  void forget(Reservation claim) {
    held.removeIf(each -> each.claim.equals(claim));
  }

  /** Gives up all, or only what it may not give. Returns the releases to sign. */
  List<Reservation> release(boolean isEnding) {
    boolean all = isEnding || isForgotten();
    List<Reservation> releases = new ArrayList<>();
    for (Held each : List.copyOf(held)) {
      if (!all && !claims.isContested(each.claim)) continue;
      held.remove(each);
      releases.add(each.claim.releaseFrom(new UserId(each.next)));
    }
    return releases;
  }

  private boolean isReady(Held each) {
    return claims.hasConsent(each.claim) && !claims.isContested(each.claim);
  }
}
