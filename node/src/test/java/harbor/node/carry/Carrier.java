package harbor.node.carry;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.store.Failures;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.SignedIds;
import harbor.sync.link.Link;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** A phone on a real database that can be made to fail, with one link that the test speaks on. */
final class Carrier implements Clock, Link, AutoCloseable {
  final Device device;
  final List<Item> said = new ArrayList<>();

  /** What it has put a receipt for on the air. */
  final Set<EventId> receipted = new HashSet<>();

  int failures;

  private final Crowd crowd;
  private final Path file;
  private final CarryingSpace space;
  private final Map<Integer, EventId> claims = new HashMap<>();
  private Store store;
  private Replica replica;
  private int operationsUntilFailure;
  private int heardUpTo;

  /**
   * @param inherits whether its store is from an earlier release, and has all events so far
   */
  Carrier(Crowd crowd, Path folder, CarryingSpace space, boolean inherits) {
    this.crowd = crowd;
    this.space = space;
    device = crowd.enrol(Role.ATTENDEE);
    file = folder.resolve("store.db");
    try (Store old = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      History history =
          new History(device.venue(), old.events(), Crowd.TRUSTING, new History.Observer() {});
      for (; inherits && heardUpTo < crowd.events.size(); heardUpTo++)
        history.add(crowd.events.get(heardUpTo));
      old.commit();
    }
    start();
  }

  private void start() {
    store = Failures.openWith(this::failIfDue, file);
    replica = new Replica(device, store, Crowd.TRUSTING, this, new Random(crowd.random.nextLong()));
    replica.limitCarryingTo(space);
    replica.attach(this);
  }

  private void failIfDue() {
    if (operationsUntilFailure == 0 || --operationsUntilFailure > 0) return;
    failures++;
    throw new StorageException(StorageException.Reason.FAILED, "injected", null);
  }

  /** The operation on the database that comes so many from now fails. With 0, none does. */
  void failAfter(int operations) {
    operationsUntilFailure = operations;
  }

  void restart() {
    close();
    start();
  }

  Replica replica() {
    return replica;
  }

  /** It hears all that the crowd has said since the last time. */
  void listen() {
    hear(crowd.events.subList(heardUpTo, crowd.events.size()));
    heardUpTo = crowd.events.size();
  }

  void miss() {
    heardUpTo = crowd.events.size();
  }

  Set<EventId> storedPledges() {
    return new Pledges(store(), new Past(store.events(), replica::history), space).ids();
  }

  void hear(List<? extends Event> events) {
    for (int i = 0; i < events.size(); i++) {
      hear(crowd.gateway, new Item.Slice(null, events.get(i).bytes(), false, false, 1));
      if (i % 32 == 31) pass(20);
    }
    pass(20);
  }

  void claim(Device author, Event event) {
    claims.put(event.id().hint(), event.id());
    hear(author, new Item.Claim(device.id(), event.id().hint()));
    pass(20);
  }

  void hearReceipts(Device signer, Collection<EventId> named) {
    List<EventId> ids = named.stream().sorted().toList();
    for (int at = 0; at < ids.size(); at += SignedIds.COUNT_MAX) {
      List<EventId> some = ids.subList(at, Math.min(ids.size(), at + SignedIds.COUNT_MAX));
      hear(signer, new Item.ServerReceipt(new SignedIds(signer, some)));
    }
    pass(20);
  }

  void hear(Device sender, Item item) {
    byte[] frame =
        new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(item)).encode();
    try {
      replica.heard(this, EVERYONE, frame);
    } catch (StorageException stopsTheNode) {
      restart();
    }
  }

  void pass(long millis) {
    for (long end = crowd.nowMillis + millis, turns = 0; crowd.nowMillis < end; ) {
      assertThat(turns++).as("turns of a node that spins").isLessThan(100_000 + millis);
      try {
        crowd.nowMillis = Math.max(crowd.nowMillis, Math.min(end, replica.advance()));
      } catch (StorageException stopsTheNode) {
        assertThat(stopsTheNode).hasMessage("injected");
        restart();
      }
    }
  }

  Store store() {
    failAfter(0);
    return store;
  }

  Set<EventId> held() {
    Set<EventId> ids = new HashSet<>();
    store().events().forEachHeld((clock, id) -> ids.add(id));
    return ids;
  }

  /** Of all but these. */
  long sizeWithout(Set<EventId> own) {
    long[] size = {0};
    store()
        .events()
        .forEachEvent(
            event -> size[0] += own.contains(event.id()) ? 0 : CarryingSpace.sizeOf(event));
    return size[0];
  }

  @Override
  public void send(long peer, byte[] frame) {
    for (Item item : Frame.decode(frame).items()) {
      said.add(item);
      if (item instanceof Item.Receipt receipt) receipted.add(claims.get(receipt.hint()));
    }
  }

  @Override
  public Medium medium() {
    return Medium.WIFI;
  }

  @Override
  public Mode mode() {
    return Mode.BROADCAST;
  }

  @Override
  public int mtu() {
    return STREAM_MTU;
  }

  @Override
  public long steadyMillis() {
    return crowd.nowMillis;
  }

  @Override
  public long wallMillis() {
    return crowd.nowMillis;
  }

  @Override
  public void close() {
    store().close();
  }
}
