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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The home server's word on what has reached it. A receipt is an event, so it finds its way like
 * any other, even by being carried. It also costs every phone air and disk, so receipts are
 * rationed: a few may follow at once on a quiet day, and in a busy hour each covers many messages.
 */
final class HomeReceipts {
  private static final String NOTE = "home.unacknowledged";
  private static final double RATION_MAX = 3;
  private static final double MILLIS_PER_RECEIPT = 45_000;
  private static final double EVENTS_PER_RECEIPT = 30;
  private static final long GAP_MILLIS = 2_000;

  private final Archive archive;
  private final Device device;
  private final Clock clock;

  /** Only the last event of each chain: it stands for those before. */
  private final Set<EventId> tips = new LinkedHashSet<>();

  private double ration = RATION_MAX;
  private long issuedAt;

  HomeReceipts(Archive archive, Device device, Clock clock) {
    this.archive = archive;
    this.device = device;
    this.clock = clock;
    this.issuedAt = clock.steadyMillis();
    reload();
  }

  /** After a start, or a failed write. */
  void reload() {
    tips.clear();
    String note = archive.store.note(NOTE);
    for (int at = 0; note != null && at < note.length(); at += 2 * EventId.BYTES) {
      tips.add(EventId.parse(note.substring(at, at + 2 * EventId.BYTES)));
    }
  }

  long dueAt() {
    if (tips.isEmpty()) return Timers.NEVER;
    return issuedAt + Math.max(GAP_MILLIS, (long) Math.ceil((1 - ration) * MILLIS_PER_RECEIPT));
  }

  /** Adds what is due to the group. Call it once all of the group's other events are added. */
  void write(boolean maySign) {
    boolean changed = false;
    for (Placed placed : archive.group().placed) {
      if (placed.event() instanceof RoomEvent event
          && event.kind() != Kind.HOME_RECEIPT
          && !event.device().equals(device.id())) {
        tips.remove(placed.previous());
        tips.add(placed.id());
        ration += 1 / EVENTS_PER_RECEIPT;
        changed = true;
      }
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

  private void issue() {
    List<EventId> some =
        new ArrayList<>(tips).subList(0, Math.min(tips.size(), Body.HomeReceipt.COUNT_MAX));
    some.forEach(tips::remove);
    long now = clock.steadyMillis();
    ration = Math.max(0, Math.min(RATION_MAX, ration + (now - issuedAt) / MILLIS_PER_RECEIPT) - 1);
    issuedAt = now;
    try {
      archive.timeCreditor.prepareFor(device, EventId.VENUE);
      Action action = new Action.Acknowledge(some);
      Event receipt = archive.history().compose(device, EventId.VENUE, action, clock.wallMillis());
      archive.add(new Arrival(receipt, null, false, false, 0));
    } catch (Refused revoked) {
      // A revoked home server's word is worth nothing, so there is nothing to say.
    }
  }
}
