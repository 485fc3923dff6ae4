package harbor.node;

import harbor.node.commit.Group;
import harbor.node.delivery.MarkLimit;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.StorageException;
import harbor.room.Change;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code that only reads a node: its listeners and watchers, the tasks and timers of its
 * services, and whoever waits for an answer. Such code sees whatever any badge has signed, and
 * cannot damage the history. So its faults are logged and counted, and the node goes on. A failure
 * of the store is passed on.
 */
public final class Readers {
  private static final Logger LOG = LoggerFactory.getLogger(Readers.class);
  private static final int FAULTS_ALL_LOGGED = 16;

  private final List<Listener> listeners = new ArrayList<>();
  private final List<MarkLimit> markLimits = new ArrayList<>();
  private long faultCount;

  Readers() {}

  /** Returns false if the reader failed. On the node's thread. */
  public boolean run(Runnable reader) {
    try {
      reader.run();
      return true;
    } catch (StorageException failure) {
      throw failure;
    } catch (RuntimeException | StackOverflowError fault) {
      // Whoever can cause one fault can cause many, and must not fill the disk with the log.
      if (++faultCount <= FAULTS_ALL_LOGGED || Long.bitCount(faultCount) == 1)
        LOG.error("A reader failed, and the node goes on (fault {})", faultCount, fault);
      return false;
    }
  }

  /** Since the start. Each is a bug. */
  public long faultCount() {
    return faultCount;
  }

  public void limitMarksBy(MarkLimit limit) {
    markLimits.add(limit);
  }

  /** With the mark that readers are to see. */
  OwnEvent shown(OwnEvent own) {
    OwnEvent shown = own;
    for (MarkLimit each : markLimits) shown = each.limit(shown);
    return shown;
  }

  List<Placed> withFileOnlyHere() {
    List<Placed> messages = new ArrayList<>();
    for (MarkLimit each : markLimits) messages.addAll(each.withFileOnlyHere());
    return messages;
  }

  /** Tells the listeners of a mark whose limit has moved. */
  public void announceMark(OwnEvent own) {
    for (Listener listener : listeners) {
      tellMark(listener, own);
      run(listener::settled);
    }
  }

  private void tellMark(Listener listener, OwnEvent own) {
    Delivery delivery = shown(own).delivery();
    if (delivery != Delivery.ONLY_ON_THIS_DEVICE) run(() -> listener.delivered(own.id(), delivery));
  }

  void add(Listener listener) {
    listeners.add(listener);
  }

  /** Tells the listeners of a group that is committed. */
  void announce(Group group, long tookMillis) {
    if (!group.stored.isEmpty())
      listeners.forEach(each -> run(() -> each.stored(group.stored, tookMillis)));
    if (group.stored.stream().anyMatch(each -> each.event().kind() == Kind.REVOCATION))
      listeners.forEach(each -> run(each::revoked));
    for (Placed whole : group.filledIn) listeners.forEach(each -> run(() -> each.filledIn(whole)));
    for (EventId id : group.erased) listeners.forEach(each -> run(() -> each.erased(id)));
    if (group.placed.isEmpty()
        && group.deliveries.isEmpty()
        && group.gaps.isEmpty()
        && group.followers.isEmpty()
        && group.resets.isEmpty()
        && !group.changesWhatIsVoid()) return;
    listeners.forEach(listener -> tell(listener, group));
  }

  /** Each call stands alone, so that one bad event does not hide the rest of its group. */
  private void tell(Listener listener, Group group) {
    group.placed.forEach(placed -> run(() -> listener.placed(placed)));
    group.changes.forEach(change -> tell(listener, change));
    group.resets.forEach(room -> run(() -> listener.reset(room)));
    group.gaps.forEach(room -> run(() -> listener.gapChanged(room)));
    group.followers.forEach(user -> run(() -> listener.followed(user)));
    group.deliveries.forEach(own -> tellMark(listener, own));
    run(listener::settled);
  }

  /** A listener that has missed a change may hold something stale, so it reads the room again. */
  private void tell(Listener listener, Change change) {
    EventId room = change.placed().room();
    if (!run(() -> listener.changed(change)) && !room.equals(EventId.VENUE))
      run(() -> listener.reset(room));
  }
}
