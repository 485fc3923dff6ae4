package harbor.node;

import harbor.room.event.Body;
import harbor.room.limit.Allowance;

/**
 * How often the home server may sign a receipt. Each costs every phone air and disk, and the home
 * server some of its allowance. So a few may follow at once on a quiet day, in a busy hour each
 * covers many events, and once the history is long each is full.
 */
final class ReceiptRation {
  /** Of what the home server may sign, this is left for restoring talk and for its own user. */
  static final long RESERVED_WEIGHT = Allowance.USUAL.honestStaffShare() / 4;

  private static final long THRIFTY_BELOW_WEIGHT = Allowance.USUAL.honestStaffShare() * 7 / 8;
  private static final double RATION_MAX = 3;
  private static final double MILLIS_PER_RECEIPT = 45_000;
  private static final double EVENTS_PER_RECEIPT = 30;
  private static final long GAP_MILLIS = 2_000;

  private double ration = RATION_MAX;
  private long issuedAt;

  ReceiptRation(long nowMillis) {
    issuedAt = nowMillis;
  }

  /**
   * Counts an event that is to be acknowledged.
   *
   * @param weightLeft what the home server may still sign
   */
  void earn(long weightLeft) {
    ration +=
        1 / (weightLeft < THRIFTY_BELOW_WEIGHT ? Body.HomeReceipt.COUNT_MAX : EVENTS_PER_RECEIPT);
  }

  long dueAt() {
    return issuedAt + Math.max(GAP_MILLIS, (long) Math.ceil((1 - ration) * MILLIS_PER_RECEIPT));
  }

  void spend(long nowMillis) {
    ration = Math.min(RATION_MAX, ration + (nowMillis - issuedAt) / MILLIS_PER_RECEIPT);
    ration = Math.max(0, ration - 1);
    issuedAt = nowMillis;
  }
}
