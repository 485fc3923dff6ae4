package harbor.sync;

import harbor.room.event.Device;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.AnswerBudgets;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Random;

/** What one part of sync needs around it, on a virtual clock. For a whole node, see {@link Rig}. */
public final class Bench {
  public final Timers timers = new Timers(0);
  public final Shelf shelf = new Shelf(List.of());
  public final SyncContext context;

  public Bench() {
    this(Samples.ANA);
  }

  public Bench(Device self) {
    this.context = new SyncContext(self, shelf, timers, new Random(1));
  }

  /** A name that no enrolment stands behind. */
  public static DeviceId device(int number) {
    return new DeviceId(new UserId(1_000 + number), number);
  }

  public Lane broadcastLane() {
    Link link = new Tap(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
    return lane(link, Link.EVERYONE, new SharedChannel(link.medium(), timers));
  }

  public Lane lane(Link link, long peer, SharedChannel channel) {
    return new Lane(link, peer, context, new AnswerBudgets(context, link.mode()).take(), channel);
  }

  /** Tells the lane of one frame, and returns its sender. */
  public Neighbour hear(Lane lane, DeviceId sender, Item... items) {
    Frame frame = new Frame(context.venueTag, sender, false, List.of(items));
    return lane.heard(frame, frame.encode().length).from();
  }

  public void pass(long millis) {
    long end = timers.now() + millis;
    for (long next = timers.ring(); timers.now() < end; next = timers.ring())
      timers.moveTo(Math.min(end, next));
  }
}
