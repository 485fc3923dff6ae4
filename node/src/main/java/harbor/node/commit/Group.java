package harbor.node.commit;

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
public final class Group {
  public final List<Arrival> stored = new ArrayList<>();
  public final List<Arrival> orphans = new ArrayList<>();

  /** Stubs that have come again, and still without their orders. */
  public final List<Arrival> doubtedStubs = new ArrayList<>();

  public final List<Event> refused = new ArrayList<>();
  public final List<Event> evicted = new ArrayList<>();
  public final List<Placed> placed = new ArrayList<>();
  public final List<Change> changes = new ArrayList<>();
  public final List<EventId> resets = new ArrayList<>();
  public final List<EventId> erased = new ArrayList<>();
  public final List<Placed> filledIn = new ArrayList<>();
  public final List<OwnEvent> deliveries = new ArrayList<>();
  public final List<Runnable> answers = new ArrayList<>();

  /** An event was signed here, for the node's own user or for a guest. */
  public record Signed(DeviceId device, EventId room) {}

  public final List<Signed> signed = new ArrayList<>();

  /**
   * The placed events that raised a doubt about their room's clock: see {@link
   * Timekeeper#isInDoubtBy}.
   */
  public final List<Placed> doubtful = new ArrayList<>();

  /** The events that were held before, and have stopped being void. */
  public final Set<EventId> retained = new LinkedHashSet<>();

  /** The rooms whose {@code Gap} has opened, moved, closed or come some way. */
  public final Set<EventId> gaps = new LinkedHashSet<>();

  /** Those who have begun or ceased to follow a room. */
  public final Set<UserId> followers = new LinkedHashSet<>();

  /** Whether a badge went over its allowance, or over its budget for retention. */
  public boolean overdrawn;

  /** Whether it left held events for a later commit to place. */
  public boolean backlog;

  public boolean changesWhatIsVoid() {
    return overdrawn || !retained.isEmpty();
  }
}
