package harbor.sync.roster;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.held.NameTopics;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.parcel.FecBlock;
import harbor.sync.parcel.FecSender;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Makes a hub's own blocks: of those who apply to it or, on a server, of all whom it hears. */
final class BlockCutter {
  private static final int APPLICANTS_MAX = 1_024;

  private final Lane lane;
  private final SyncContext context;
  private final Blocks blocks;
  private final Map<DeviceId, Boolean> applicants = new BoundedMap<>(APPLICANTS_MAX);
  private long cutAt = Timers.LONG_AGO;

  BlockCutter(Lane lane, SyncContext context, Blocks blocks) {
    this.lane = lane;
    this.context = context;
    this.blocks = blocks;
  }

  void noteApplicant(DeviceId device) {
    applicants.put(device, true);
  }

  /** The more blocks there are, the more it waits for, so that a trickle does not fill the list. */
  List<RosterBlock> cut() {
    if (context.timers.since(cutAt) < 2L * lane.bulkRoundTripMillis()) return List.of();
    cutAt = context.timers.now();
    List<Event> due = unlisted();
    if (due.size() < (blocks.count() + 1) / 2 - Blocks.COUNT_MAX / 8) return List.of();
    int capacity = RosterBlock.SIZE_MAX * (RosterBlock.shareBytes(lane) - FecBlock.POINTER_BYTES);
    due.removeIf(event -> FecSender.bytesOf(event) > capacity);
    List<RosterBlock> cut = new ArrayList<>();
    while (!due.isEmpty()) {
      int count = 0;
      for (int room = capacity; count < due.size() && FecSender.bytesOf(due.get(count)) <= room; )
        room -= FecSender.bytesOf(due.get(count++));
      List<Event> some = due.subList(0, count);
      int label = RosterBlock.labelOf(some, RosterBlock.encode(some, lane));
      cut.add(RosterBlock.of(label, some, cutAt));
      some.clear();
    }
    return cut;
  }

  /** With as many of the staff's newest rooms at most, since the crowd may all join one at once. */
  private List<Event> unlisted() {
    List<Event> events = new ArrayList<>();
    int size = lane.neighbourTable.size();
    List<EventId> rooms = context.holdings.rooms();
    for (int i = rooms.size() - 1; i >= 0 && events.size() < size; i--)
      if (isByStaff(rooms.get(i))) events.addAll(context.withHint(rooms.get(i).hint()));
    for (Neighbour each : lane.neighbourTable.latest(size, this::isOwnToList))
      context.enrolments(each.device).stream().limit(1).forEach(events::add);
    events.removeIf(event -> blocks.lists(event) || !RosterBlock.mayHold(event));
    Event own = context.device.enrolment();
    if (!events.isEmpty() && !blocks.lists(own) && context.holdings.holds(own.id()))
      events.add(own);
    return events;
  }

  /** Two hubs that hear the same phone must not both list it. */
  private boolean isOwnToList(Neighbour neighbour) {
    return context.isServer || applicants.containsKey(neighbour.device);
  }

  private boolean isByStaff(EventId room) {
    return !context.holdings.enrolmentsOf(room.author()).stream().allMatch(NameTopics::isPersonal);
  }
}
