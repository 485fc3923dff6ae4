package harbor.node;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The home server's word on what has reached it. A receipt is an event, so it finds its way like
 * any other, even by being carried. A {@link ReceiptRation} says when one is due.
 */
final class HomeReceipts implements Duty {
  private static final String NOTE = "home.unacknowledged";
  private static final Logger LOG = LoggerFactory.getLogger(HomeReceipts.class);

  private final Archive archive;
  private final Device device;
  private final Clock clock;

  /** Only the last event of each chain: it stands for those before. */
  private final Set<EventId> tips = new LinkedHashSet<>();

  /** Talk that is acknowledged once its past has come: see {@link LinkGaps}. */
  private final List<Placed> afterGaps = new ArrayList<>();

  private final ReceiptRation ration;
  private boolean warned;

  HomeReceipts(Archive archive, Device device, Clock clock) {
    this.archive = archive;
    this.device = device;
    this.clock = clock;
    this.ration = new ReceiptRation(clock.steadyMillis());
    reload();
  }

  @Override
  public void reload() {
    tips.clear();
    afterGaps.removeIf(each -> archive.history().placed(each.id()) == null);
    String note = archive.store.note(NOTE);
    for (int at = 0; note != null && at < note.length(); at += 2 * EventId.BYTES) {
      tips.add(EventId.parse(note.substring(at, at + 2 * EventId.BYTES)));
    }
  }

  @Override
  public long dueAt() {
    return tips.isEmpty() ? Timers.NEVER : ration.dueAt();
  }

  /** Whether the home server's badge has signed all the receipts that it may. */
  boolean areSpent() {
    return weightLeft() < ReceiptRation.RESERVED_WEIGHT;
  }

  private long weightLeft() {
    return archive.history().honestShareLeft(device.user());
  }

  @Override
  public void write(boolean maySign) {
    boolean changed = false;
    for (Placed placed : archive.group().placed) {
      if (placed.event() instanceof RoomEvent event
          && event.kind() != Kind.HOME_RECEIPT
          && !event.device().equals(device.id())) {
        if (archive.linkGaps.isAnyBefore(placed)) afterGaps.add(placed);
        else addTip(placed);
        ration.earn(weightLeft());
        changed = true;
      }
    }
    for (Iterator<Placed> all = afterGaps.iterator(); changed && all.hasNext(); ) {
      Placed placed = all.next();
      if (archive.linkGaps.isAnyBefore(placed)) continue;
      addTip(placed);
      all.remove();
    }
    while (tips.size() >= Body.HomeReceipt.COUNT_MAX
        || (maySign && dueAt() <= clock.steadyMillis())) {
      issue();
      changed = true;
    }
    if (!changed) return;
    StringBuilder note = new StringBuilder();
    for (EventId tip : tips) note.append(tip);
    archive.store.putNote(NOTE, note.toString());
  }

  private void addTip(Placed placed) {
    tips.remove(placed.previous());
    tips.add(placed.id());
  }

  private void issue() {
    List<EventId> some =
        new ArrayList<>(tips).subList(0, Math.min(tips.size(), Body.HomeReceipt.COUNT_MAX));
    some.forEach(tips::remove);
    ration.spend(clock.steadyMillis());
    if (areSpent()) {
      warn("its badge has signed all that it may. Start it with a new home badge");
      return;
    }
    try {
      archive.timeCreditor.prepareFor(device, EventId.VENUE);
      Action action = new Action.Acknowledge(some);
      Event receipt = archive.history().compose(device, EventId.VENUE, action, clock.wallMillis());
      archive.add(new Arrival(receipt, null, false, false, 0));
    } catch (Refused refusal) {
      warn(String.valueOf(refusal.getMessage()));
    }
  }

  private void warn(String reason) {
    if (!warned) LOG.warn("The home server can give no more receipts: {}", reason);
    warned = true;
  }
}
