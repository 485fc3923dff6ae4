package harbor.sync.relay;

import harbor.room.event.Event;
import harbor.sync.coding.WindowDecoder;
import harbor.sync.fetch.RepairReceiver;
import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Events that were on the air and that no speaker has named. A hub names all that it gets, so it
 * has missed these, and nobody is repairing them. Their author sends them again. In case it has
 * gone, the others offer them later.
 */
final class UnacknowledgedEvents {
  private static final int HEARD_MAX = 2_048;
  private static final int OWN_MAX = 64;
  private static final int COPIES_MAX = 3;

  /** Among so few there is air to spare, and hardly anyone else to offer an event. */
  private static final int FEW_OTHERS = 3;

  private static final long LONG_ROUND_TRIP_MILLIS = 1_000;
  private static final double DUE_ROUND_TRIPS = 1.3;

  /** The round trip is slow to show a queue, in which the event and its name both stand. */
  private static final long QUEUED_MILLIS = 2_000;

  private record Heard(int hint, long atMillis) {}

  private record Sent(Event event, boolean claimed, long atMillis, int copies) {}

  private final Lane lane;
  private final RepairReceiver repairReceiver;
  private final Timers timers;
  private final ArrayDeque<Heard> heard = new ArrayDeque<>();
  private final ArrayDeque<Sent> own = new ArrayDeque<>(0);
  private final Timers.Alarm check;
  private @Nullable Neighbour hub;

  UnacknowledgedEvents(Lane lane, RepairReceiver repairReceiver, Timers timers) {
    this.repairReceiver = repairReceiver;
    this.lane = lane;
    this.timers = timers;
    this.check = timers.alarm(this::repeatWhatIsOwed);
  }

  void heard(Event event) {
    if (heard.size() < HEARD_MAX) heard.add(new Heard(event.id().hint(), timers.now()));
  }

  void send(Event event, boolean claimed) {
    lane.ownTalk.add(
        () -> {
          lane.sendEvent(event, false, claimed, 0);
          if (own.size() < OWN_MAX) own.add(new Sent(event, claimed, timers.now(), 0));
        });
  }

  void review(@Nullable Neighbour hub, long patienceMillis) {
    long wait = 3L * lane.roundTripMillis() + patienceMillis + (lane.isCongested() ? 20_000 : 0);
    while (!heard.isEmpty() && timers.since(heard.element().atMillis()) > wait) {
      int hint = heard.remove().hint();
      if (!lane.hintLog.wasSpokenOf(hint)) lane.offers.add(hint, Item.Tone.LIVE, 0);
    }
    this.hub = hub;
    if (hub == null) own.clear();
    repeatWhatIsOwed();
  }

  /** The parent has named its latest events. They are on its transcript once the frame is read. */
  void heardIndex() {
    if (!own.isEmpty()) check.within(0);
  }

  private void repeatWhatIsOwed() {
    if (hub == null || own.isEmpty()) return;
    WindowDecoder windowDecoder = repairReceiver.transcriptOf(hub);
    if (windowDecoder != null && !windowDecoder.isAllNamed()) return;
    // Only a frame that the hub sent after the event had reached it shows that it has not.
    double due =
        lane.roundTripMillis() * DUE_ROUND_TRIPS + (lane.isCongested() ? QUEUED_MILLIS : 0);
    while (!own.isEmpty() && timers.since(own.element().atMillis()) - hub.silentMillis() > due) {
      Sent sent = own.remove();
      if (isOwed(sent)) lane.ownTalk.addUrgent(() -> repeat(sent));
    }
  }

  private boolean isOwed(Sent sent) {
    return !lane.hintLog.wasSpokenOf(sent.event().id().hint()) && sent.copies() < COPIES_MAX;
  }

  /** Each further try costs over a round trip. */
  private boolean isWorthAPair() {
    return lane.neighbourTable.size() <= FEW_OTHERS
        && lane.roundTripMillis() >= LONG_ROUND_TRIP_MILLIS;
  }

  private void repeat(Sent sent) {
    int hint = sent.event().id().hint();
    if (!isOwed(sent)) return;
    own.add(new Sent(sent.event(), sent.claimed(), timers.now(), sent.copies() + 1));
    if (!lane.hintLog.mayServe(hint, lane.roundTripMillis())) return;
    if (lane.fitsWhole(sent.event())) {
      lane.hintLog.served(hint);
      Runnable send =
          () -> lane.sendEvent(sent.event(), false, sent.claimed(), Item.Slice.HOPS_MAX);
      send.run();
      if (sent.copies() == 1 && isWorthAPair()) lane.doAgain(send);
    } else if (sent.copies() > 0) {
      // The hub has most likely heard some of it, and is asking for the rest.
      lane.mentionWithin(0, Item.Tone.LIVE, hint);
    }
  }
}
