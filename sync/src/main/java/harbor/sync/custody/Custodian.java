package harbor.sync.custody;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.frame.Item;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Latest;
import java.util.Map;

/** Gives receipts: only for an event that is durable here together with all that it needs. */
public final class Custodian {
  private static final int PENDING_MAX = 1_024;

  private final Local local;
  private final Seals seals;
  private final Map<Integer, Integer> answers = new Latest<>(64);
  private final Map<Integer, Neighbour> pending = new Latest<>(PENDING_MAX);

  public Custodian(Local local) {
    this.local = local;
    this.seals = new Seals(local.device);
  }

  public void claimed(int hint, Neighbour claimant) {
    pending.put(hint, claimant);
    // Only the claimant can tell which of two events with one hint it means.
    for (Event event : local.withHint(hint)) {
      if (local.holdings.holdsWithItsPast(event.id())) answer(claimant, event.id());
    }
  }

  public void placed(EventId id) {
    Neighbour claimant = pending.get(id.hint());
    if (claimant != null && local.holdings.holdsWithItsPast(id)) answer(claimant, id);
  }

  private void answer(Neighbour claimant, EventId id) {
    pending.remove(id.hint());
    if (!local.canStore()) return;
    for (Enrolment enrolment : local.trustedEnrolments(claimant.device)) {
      Item receipt = new Item.Receipt(id.hint(), seals.issue(enrolment, id));
      // A claim that is repeated has lost a receipt already, and two in one frame are lost
      // together.
      boolean repeated = answers.merge(id.hint(), 1, Integer::sum) > 2;
      Lane lane = claimant.lane;
      if (claimant.isAsleep()) lane.repeatForSleepers(() -> lane.send(Priority.CONTROL, receipt));
      else lane.sendWithin(repeated ? 0 : lane.lingerMillis(), receipt);
    }
  }
}
