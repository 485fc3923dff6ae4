package harbor.sync;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/** One {@link Sync} on a virtual clock, with an owner that stores whatever comes. */
public final class Rig {
  public static final long PEER = 1;

  public final Shelf shelf;
  public final Sync sync;

  /** The owner finds every signature bad. */
  public boolean rejects;

  /** The owner finds the signatures of these bad. */
  public final Set<Event> forged = new HashSet<>();

  /** Whether it cannot even check those, since it does not know their devices. */
  public boolean orphansTheForged;

  private long nowMillis;

  public Rig(Device device, List<Event> held) {
    shelf = new Shelf(held);
    sync = new Sync(device, shelf, Notary.PLAIN, new Random(1), 0);
  }

  public Tap attach(Link.Medium medium, Link.Mode mode, int mtu) {
    return attach(new Tap(medium, mode, mtu));
  }

  public Tap attach(Tap tap) {
    sync.attach(tap);
    if (tap.mode() == Link.Mode.UNICAST) sync.peerCame(tap, PEER);
    return tap;
  }

  public void hear(Tap tap, Device sender, Item... items) {
    Frame frame = new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(items));
    sync.heard(tap, PEER, frame.encode());
  }

  public void place(Event event) {
    sync.placed(Objects.requireNonNull(shelf.placed(event.id())));
  }

  public void pass(long millis) {
    long end = nowMillis + millis;
    while (true) {
      store();
      long next = sync.advance();
      // What is salvaged from a parcel comes by an alarm, and has to be taken at once.
      if (next <= nowMillis && store()) next = sync.advance();
      if (next <= nowMillis) throw new AssertionError("sync would spin");
      if (nowMillis == end) return;
      nowMillis = Math.min(end, next);
      sync.at(nowMillis);
    }
  }

  /** Returns whether anything had come. */
  private boolean store() {
    List<Arrival> arrivals = sync.takeArrivals();
    for (Arrival each : arrivals)
      if (orphansTheForged && forged.contains(each.event())) sync.orphaned(each);
    sync.stored(
        arrivals.stream()
            .filter(each -> !rejects && !forged.contains(each.event()) && shelf.add(each.event()))
            .toList());
    return !arrivals.isEmpty();
  }
}
