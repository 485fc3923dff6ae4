package harbor.matrix.session;

import harbor.node.Replica;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The posts of one sealed room that a reader's keys would open, though they were for a sign-in
 * whose device has been {@linkplain DeviceReuse taken over} since. On the node's thread.
 */
public final class ClosedTalk {
  private static final String NOTE = "taken-over/";

  /** Arrivals are exact, but only the time outlasts the store. */
  private record Bound(long arrival, long millis) {
    Bound orLater(Bound other) {
      return new Bound(Math.max(arrival, other.arrival), Math.max(millis, other.millis));
    }
  }

  private final Replica replica;
  private final Map<DeviceId, Bound> bounds = new HashMap<>();

  public ClosedTalk(Replica replica, DeviceId reader, EventId room) {
    this.replica = replica;
    String note = replica.note(Devices.noteOf(reader.user()));
    if (note == null || !note.contains(HostedDevice.TAKEN_OVER)) return;
    List<HostedDevice> all = HostedDevice.allIn(note);
    List<DeviceId> keys = Devices.withForebears(replica, reader);
    for (HostedDevice taken : all) {
      if (taken.takenOverAt() == 0 || !keys.contains(taken.id())) continue;
      Bound bound = boundOf(taken);
      // What was written to an invitee is for whichever of her devices accepts.
      if (DeviceReuse.entriesOf(reader.user(), room, replica.history())
          .noneMatch(entry -> covers(bound, entry))) continue;
      for (DeviceId key : Devices.withForebears(replica, taken.id()))
        bounds.merge(key, bound, Bound::orLater);
    }
  }

  /** To be written just after the device's line. */
  static void noteTakeover(Replica replica, DeviceId device) {
    replica.reviseNote(
        NOTE + device,
        last -> {
          HostedDevice taken =
              Devices.hosted(replica, device.user()).stream()
                  .filter(each -> each.id().equals(device))
                  .findAny()
                  .get();
          return taken.takenOverAt() + " " + replica.arrivals().latestArrival();
        },
        asTheLast -> {});
  }

  private Bound boundOf(HostedDevice taken) {
    String note = replica.note(NOTE + taken.id());
    String time = taken.takenOverAt() + " ";
    return note != null && note.startsWith(time)
        ? new Bound(Long.parseLong(note.substring(time.length())), -1)
        : new Bound(-1, taken.takenOverAt());
  }

  public boolean includes(Placed post, DeviceId key) {
    Bound bound = bounds.get(key);
    return bound != null && covers(bound, post);
  }

  private boolean covers(Bound bound, Placed event) {
    return replica.arrivals().arrivalOf(event.id()) <= bound.arrival()
        || Math.min(event.time(), event.event().clock()) <= bound.millis();
  }
}
