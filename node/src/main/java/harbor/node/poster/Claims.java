package harbor.node.poster;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.Reservation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a server knows of the reservations between one issuer and one witness. The order in which
 * they come is no matter.
 */
final class Claims {
  private final Map<Long, Reservation> claims = new LinkedHashMap<>();
  private final Set<Long> consented = new HashSet<>();
  private final Map<Long, Integer> releasedFrom = new HashMap<>();

  void add(Reservation step) {
    if (step.step() == Reservation.Step.RELEASE)
      releasedFrom.merge(step.nonce(), step.range().first().number(), Math::min);
    else claims.putIfAbsent(step.nonce(), step);
    if (step.step() == Reservation.Step.CONSENT) consented.add(step.nonce());
  }

  boolean hasConsent(Reservation claim) {
    return consented.contains(claim.nonce());
  }

  /** Whether another claim may have given one of its numbers to someone, or may yet. */
  boolean isContested(Reservation claim) {
    return claims.values().stream()
        .anyMatch(
            other ->
                other.nonce() != claim.nonce()
                    && Math.max(firstOf(other), firstOf(claim))
                        < Math.min(endOf(other), endOf(claim)));
  }

  /** Those to which the witness may consent, and has not. */
  List<Reservation> awaiting() {
    List<Reservation> awaiting = new ArrayList<>();
    for (Reservation each : claims.values())
      if (!hasConsent(each) && firstOf(each) < endOf(each) && !isContested(each))
        awaiting.add(each);
    return awaiting;
  }

  /** The numbers of a range that nobody holds a claim to. */
  BitSet freeIn(BadgeRange range) {
    BitSet free = new BitSet();
    free.set(range.first().number(), range.last().number() + 1);
    for (Reservation each : claims.values()) free.clear(firstOf(each), endOf(each));
    return free;
  }

  private static int firstOf(Reservation claim) {
    return claim.range().first().number();
  }

  /** After the last number that has not been released. */
  private int endOf(Reservation claim) {
    int end = claim.range().last().number() + 1;
    return Math.max(firstOf(claim), Math.min(end, releasedFrom.getOrDefault(claim.nonce(), end)));
  }
}
