package harbor.node.media;

import harbor.node.Replica;
import harbor.node.media.BlobStore.Pin;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares the folder of blobs with the history, both ways. The message is the durable record of a
 * file, so this mends whatever a kill, a failed write or a lost disk has done to the pins.
 */
final class BlobSweeper {
  private static final int PAGE_EVENTS = 256;
  private static final long PAGE_GAP_MILLIS = 25;

  /** {@link FileMessages} is bounded, so a server reads its history anew. */
  private static final long PASS_GAP_MILLIS = 6 * 3_600_000L;

  private static final long SWEEP_MILLIS = 60_000;
  private static final int SWEEP_PINS = 1_024;

  private final Replica replica;
  private final BlobStore store;
  private final Disk disk;
  private final Consumer<Placed> onEvent;
  private final Consumer<EventId> onErased;
  private final boolean isServer;
  private final Timers.Alarm page;
  private final Timers.Alarm sweep;
  private long arrival = ArrivalOrder.START;
  private boolean hasReadHistory;
  private boolean hasSkippedHistory;
  private int swept;

  BlobSweeper(
      Replica replica,
      BlobStore store,
      Disk disk,
      Consumer<Placed> onEvent,
      Consumer<EventId> onErased) {
    this.replica = replica;
    this.store = store;
    this.disk = disk;
    this.onEvent = onEvent;
    this.onErased = onErased;
    this.isServer = Keepers.isServer(replica.device().enrolment().badge().role());
    this.page = replica.sideChannel().timers.alarm(this::readPage);
    this.sweep = replica.sideChannel().timers.alarm(this::sweep);
    if (isServer || !store.isEmpty()) page.after(0);
    else hasSkippedHistory = true;
    if (!store.isEmpty()) stored();
  }

  /** Whether the first pass is under way. A phone with no files puts it off until it matters. */
  boolean isReadingHistory() {
    return !hasReadHistory && !hasSkippedHistory;
  }

  void readHistoryOnce() {
    if (hasSkippedHistory) page.after(0);
    hasSkippedHistory = false;
  }

  /** The store has a new blob. */
  void stored() {
    sweep.within(SWEEP_MILLIS);
  }

  private void readPage() {
    List<Placed> events = replica.arrivals().withFilesAfter(arrival, PAGE_EVENTS);
    events.forEach(onEvent);
    if (events.size() == PAGE_EVENTS) {
      arrival = replica.arrivals().arrivalOf(events.get(PAGE_EVENTS - 1).id());
      page.after(PAGE_GAP_MILLIS);
      return;
    }
    hasReadHistory = true;
    arrival = ArrivalOrder.START;
    if (isServer) page.after(PASS_GAP_MILLIS);
    // In turn, and so after the pins that this pass has called for.
    disk.write(store::releaseUnclaimed, () -> {});
  }

  /** Deletes the blobs of erased messages, and what has been in the cache for too long. */
  private void sweep() {
    List<Pin> pins = store.pins();
    for (int i = 0; i < Math.min(pins.size(), SWEEP_PINS); i++) {
      swept = (swept + 1) % pins.size();
      EventId message = pins.get(swept).message();
      if (BlobStandings.isErased(replica.history(), message)) onErased.accept(message);
    }
    disk.write(
        store::trimCache,
        () -> {
          if (!store.isEmpty()) stored();
        });
  }
}
