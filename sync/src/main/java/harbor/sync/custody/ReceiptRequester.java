package harbor.sync.custody;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Presses for a receipt for each own event that has not left this device, for as long as it takes.
 */
public final class ReceiptRequester {
  private static final long RETRY_MAX_MILLIS = 12_000;

  /** A meeting may be short, and lose half of all exchanges; but a neighbour may also be full. */
  private static final int TRIES_IN_PAIRS_MAX = 16;

  /** So many failures in a row are seldom chance. */
  private static final int TRIES_BEFORE_DOUBT = 5;

  private static final int CLAIMS_PER_TRY = 16;
  private static final int CUSTODIANS_MAX = 16;

  /** Whom to ask, given how often asking has failed. */
  public interface Choice {
    List<Neighbour> custodians(int tries);
  }

  private final SyncContext context;
  private final PairwiseMac pairwiseMac;
  private final Choice choice;
  private final Map<Integer, EventId> unconfirmed = new LinkedHashMap<>();
  private final List<Receipted> receipts = new ArrayList<>();
  private final Depositor depositor;

  /** Each claim earns one deposit, so that a few false bytes cannot have a long past read. */
  private final Map<DeviceId, Boolean> mayRequest = new BoundedMap<>(CUSTODIANS_MAX);

  private final Timers.Alarm retry;
  private int tries;
  private long waitingSince;

  public ReceiptRequester(SyncContext context, Choice choice) {
    this.context = context;
    this.pairwiseMac = new PairwiseMac(context.device);
    this.choice = choice;
    this.depositor = new Depositor(context, pairwiseMac, unconfirmed);
    this.retry = context.timers.alarm(this::claim);
  }

  public void add(EventId id) {
    if (unconfirmed.isEmpty()) waitingSince = context.timers.now();
    unconfirmed.put(id.hint(), id);
    if (!retry.isSet()) restart();
  }

  public void remove(EventId id) {
    unconfirmed.remove(id.hint(), id);
    tries = 0;
    if (!unconfirmed.isEmpty()) return;
    retry.cancel();
    mayRequest.clear();
    depositor.closeAccounts();
  }

  /** For how long there has always been an event without a receipt. */
  public long waitedMillis() {
    return unconfirmed.isEmpty() ? 0 : context.timers.since(waitingSince);
  }

  /** There is someone new to ask. */
  public void restart() {
    tries = 0;
    if (!unconfirmed.isEmpty()) retry.within(waitMillis(choice.custodians(0)));
  }

  public void heard(Item.Receipt receipt, Neighbour from) {
    EventId id = unconfirmed.get(receipt.hint());
    if (id == null) return;
    if (context.holdings.enrolments(from.device).isEmpty()) from.askWhoItIs();
    for (Enrolment holder : context.holdings.trustedEnrolments(from.device)) {
      if (pairwiseMac.isFrom(holder, id, receipt.seal())) {
        receipts.add(new Receipted(id, holder.badge().role() == Role.HOME));
      }
    }
  }

  public void heard(Item.Depositing answer, Neighbour from) {
    if (answer instanceof Item.DepositReceipt receipt) {
      for (EventId id : depositor.heard(receipt, from))
        if (id.equals(unconfirmed.get(id.hint()))) receipts.add(new Receipted(id, false));
    } else if (mayRequest.remove(from.device) != null) {
      depositor.requestedBy(from);
    }
  }

  public List<Receipted> takeReceipts() {
    List<Receipted> taken = List.copyOf(receipts);
    receipts.clear();
    return taken;
  }

  private void claim() {
    if (unconfirmed.isEmpty()) return;
    List<Neighbour> custodians = choice.custodians(tries);
    for (Neighbour each : custodians) {
      if (!each.lane.isCongested()) continue;
      // The event may have waited long for its slot, or be waiting still.
      long early = waitMillis(custodians) * 7 / 8 - each.lane.ownTalk.doneMillis();
      if (early > 0) retry.after(early);
      if (early > 0 || each.lane.holdsBack(retry)) return;
    }
    tries++;
    for (Neighbour each : custodians) mayRequest.put(each.device, true);
    if (tries > TRIES_BEFORE_DOUBT)
      for (Neighbour each : custodians) each.lane.link.receiptIsOverdue();
    for (int hint : hintsToClaim()) {
      for (Neighbour custodian : custodians) {
        if (tries < 3 && isClaimed(hint, custodian.lane)) continue;
        Item claim = new Item.Claim(custodian.address(), hint);
        custodian.lane.send(Priority.CONTROL, claim);
        if (tries > 2 && tries < TRIES_IN_PAIRS_MAX && !custodian.lane.isQuietCrowd())
          custodian.lane.sendAgain(claim);
      }
    }
    retry.after(waitMillis(custodians));
  }

  /**
   * A receipt covers all that went before, so the latest matter most. But a guest can give its host
   * events that nobody will ever place or hold, so those that count here come first.
   */
  private List<Integer> hintsToClaim() {
    List<Integer> hints = new ArrayList<>(unconfirmed.keySet());
    if (hints.size() <= CLAIMS_PER_TRY) return hints;
    Deque<Integer> chosen = new ArrayDeque<>();
    Deque<Integer> doubtful = new ArrayDeque<>();
    for (int i = hints.size() - 1; i >= 0 && chosen.size() < CLAIMS_PER_TRY; i--) {
      EventId id = requireNonNull(unconfirmed.get(hints.get(i)));
      boolean counts = context.holdings.isPlaced(id) && !context.holdings.isVoid(id);
      (counts ? chosen : doubtful).addFirst(hints.get(i));
    }
    while (chosen.size() < CLAIMS_PER_TRY) chosen.addLast(doubtful.removeLast());
    return new ArrayList<>(chosen);
  }

  /** Whether the event itself, which claims too, went out so lately that its receipt is not due. */
  private boolean isClaimed(int hint, Lane lane) {
    return lane.hintLog.wasClaimedWithin(lane.roundTripMillis() + lane.lingerMillis(), hint);
  }

  private long waitMillis(List<Neighbour> custodians) {
    long wait = custodians.isEmpty() ? 3_000 : Timers.NEVER;
    for (Neighbour each : custodians) {
      wait = Math.min(wait, each.lane.roundTripMillis() * 6L / 5 + each.lane.lingerMillis());
    }
    double patience =
        StrictMath.pow(1.6, Math.max(0, Math.min(tries - 3, 20)))
            * (1 + context.random.nextDouble() / 8);
    return (long) Math.min(wait * patience, (double) context.about(RETRY_MAX_MILLIS));
  }
}
