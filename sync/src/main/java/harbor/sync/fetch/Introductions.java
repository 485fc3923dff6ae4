package harbor.sync.fetch;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.NameTopics;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;

/** What a crowd is sent that asks who some devices are or, naming none, who is there. */
final class Introductions {
  /** A crowd that keeps growing is told of each member again so often. */
  private static final long REPEAT_MILLIS = 120_000;

  private final Lane lane;
  private final SyncContext context;
  private long listedAt = Timers.LONG_AGO;

  Introductions(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
  }

  List<Event> answerTo(Item.WhoIs question) {
    boolean isOfAll = question.devices().isEmpty();
    List<Event> events = isOfAll ? ofTheCrowd() : new ArrayList<>();
    for (DeviceId device : question.devices()) events.addAll(context.enrolments(device));
    long lately = isOfAll ? REPEAT_MILLIS : 2L * lane.roundTripMillis();
    events.removeIf(event -> lane.hintLog.wasParcelledWithin(lately, event.id().hint()));
    return events;
  }

  /** With as many of the staff's newest rooms at most, since it may all join one at once. */
  private List<Event> ofTheCrowd() {
    List<Event> events = new ArrayList<>();
    if (context.timers.since(listedAt) < 2L * lane.bulkRoundTripMillis()) return events;
    listedAt = context.timers.now();
    int size = lane.neighbourTable.size();
    List<EventId> rooms = context.holdings.rooms();
    for (int i = rooms.size() - 1; i >= 0 && events.size() < size; i--)
      if (isByStaff(rooms.get(i))) events.addAll(context.withHint(rooms.get(i).hint()));
    events.add(context.device.enrolment());
    for (Neighbour each : lane.neighbourTable.latest(size, any -> true))
      events.addAll(context.enrolments(each.device));
    return events;
  }

  private boolean isByStaff(EventId room) {
    return !context.holdings.enrolmentsOf(room.author()).stream().allMatch(NameTopics::isPersonal);
  }
}
