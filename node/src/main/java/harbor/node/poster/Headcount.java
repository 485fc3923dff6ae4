package harbor.node.poster;

import harbor.room.identity.BadgeRange;
import harbor.room.identity.Reservation;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Counts the visitors, for the cap. Most are known by their enrolments. A server reports the badges
 * that nobody has signed in with, or they could be hoarded at each server and after each restart.
 */
final class Headcount {
  /** Reports wait until they are this part of all, so that there are some hundreds at most. */
  private static final int UNREPORTED_DIVISOR = 100;

  private final BitSet counted = new BitSet();
  private final BitSet unreported = new BitSet();

  int total() {
    return counted.cardinality();
  }

  void given(UserId number) {
    counted.set(number.number());
    unreported.set(number.number());
  }

  /** By an event, which other servers get too. */
  void heardOf(BadgeRange numbers) {
    counted.set(numbers.first().number(), numbers.last().number() + 1);
    unreported.clear(numbers.first().number(), numbers.last().number() + 1);
  }

  boolean isReportDue() {
    return unreported.cardinality() > total() / UNREPORTED_DIVISOR;
  }

  List<Reservation> reportsOn(Lot lot) {
    List<Reservation> reports = new ArrayList<>();
    int last = lot.range().last().number();
    for (int at = unreported.nextSetBit(lot.range().first().number()); at >= 0 && at <= last; ) {
      int end = Math.min(counted.nextClearBit(at), last + 1);
      BadgeRange range = new BadgeRange(new UserId(at), new UserId(end - 1));
      reports.add(new Reservation(Reservation.Step.GIVEN, lot.issuer(), lot.witness(), 0, range));
      at = unreported.nextSetBit(end);
    }
    return reports;
  }
}
