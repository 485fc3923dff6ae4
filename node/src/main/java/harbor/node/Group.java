package harbor.node;

import harbor.node.store.OwnEvent;
import harbor.node.time.Timekeeper;
import harbor.room.Change;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one commit brings about. None of it is told to anyone before that commit has returned. */
final class Group {
  final List<Arrival> stored = new ArrayList<>();
  final List<Arrival> orphans = new ArrayList<>();

  /** Stubs that have come again, and still without their orders. */
  final List<Arrival> doubtedStubs = new ArrayList<>();

  final List<Event> refused = new ArrayList<>();
  final List<Event> evicted = new ArrayList<>();
  final List<Placed> placed = new ArrayList<>();
  final List<Change> changes = new ArrayList<>();
  final List<EventId> resets = new ArrayList<>();
  final List<EventId> erased = new ArrayList<>();
  final List<Placed> filledIn = new ArrayList<>();
  final List<OwnEvent> deliveries = new ArrayList<>();
  final List<Runnable> answers = new ArrayList<>();

  /** An event was signed here, for the node's own user or for a guest. */
  record Signed(DeviceId device, EventId room) {}

  final List<Signed> signed = new ArrayList<>();

  /**
   * The placed events that raised a doubt about their room's clock: see {@link
   * Timekeeper#isInDoubtBy}.
   */
  final List<Placed> doubtful = new ArrayList<>();

  /** The events that were held before, and have stopped being void. */
  final Set<EventId> retained = new LinkedHashSet<>();

  /** The rooms whose {@link Gap} has opened, moved, closed or come some way. */
  final Set<EventId> gaps = new LinkedHashSet<>();

  /** Those who have begun or ceased to follow a room. */
  final Set<UserId> followers = new LinkedHashSet<>();

  /** Whether a badge went over its allowance, or over its budget for retention. */
  boolean overdrawn;

  /** Whether it left held events for a later commit to place. */
  boolean backlog;

  boolean changesWhatIsVoid() {
    return overdrawn || !retained.isEmpty();
  }
}
