package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.carry.CarryingSpace;
import harbor.node.commit.Request;
import harbor.node.erasure.StoreWiper;
import harbor.node.link.bluetooth.Radio;
import harbor.node.store.Delivery;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.node.time.OrderMarks;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One device: a replica, its disk and its radio. */
final class Peer implements Clock {
  private static final class Marks extends OrderMarks {
    final Map<EventId, Long> written = new HashMap<>();
    boolean isCopy;

    @Override
    public boolean isCopy() {
      return isCopy;
    }

    @Override
    public void put(EventId key, long value) {
      super.put(key, value);
      written.put(key, value);
    }

    boolean callTheStoreOld() {
      return get(HELD_COUNT) == Long.MAX_VALUE;
    }
  }

  Device device;
  final Air.Radio radio;
  MemoryStore disk = new MemoryStore();

  /** From its next start on. */
  CarryingSpace space = CarryingSpace.USUAL;

  /** How far its wall clock is ahead. */
  long skewMillis;

  private final Conference conference;
  private final List<Link> links = new ArrayList<>();
  private final @Nullable KeysFolder folder;
  private Marks marks = new Marks();
  private @Nullable Replica replica;
  private long wakeAt;
  private int starts;
  private int boots = 1;
  private long sleptMillis;

  Peer(Conference conference, Device device) {
    this(conference, device, 0);
  }

  Peer(Conference conference, Device device, long skewMillis) {
    this(conference, device, skewMillis, null);
  }

  /** Its marks are in that folder, so the methods here that change them do not reach them. */
  Peer(Conference conference, Device device, KeysFolder folder) {
    this(conference, device, 0, folder);
  }

  private Peer(Conference conference, Device device, long skewMillis, @Nullable KeysFolder folder) {
    this.folder = folder;
    this.skewMillis = skewMillis;
    this.conference = conference;
    this.device = device;
    this.radio = conference.air.new Radio(this);
    links.add(radio);
    if (device.enrolment().badge().role() == Role.HOME) conference.homes.add(this);
    restart();
    publish(conference.organiser.enrolment());
    publish(conference.creation);
  }

  /** The process ends and starts again. Whatever was not committed is lost. */
  void restart() {
    start(disk.copy(), false);
  }

  /** As {@link #restart}, but the steady clock cannot tell how long it was off. */
  void reboot() {
    restartWith(disk.copy());
  }

  /** As {@link #restart}, and the store is replaced meanwhile. */
  void restartProcessWith(MemoryStore otherDisk) {
    start(otherDisk, false);
  }

  void restartInACopyOfItsFolder() {
    marks.isCopy = true;
    restart();
    marks.isCopy = false;
  }

  /** Returns what rolls the whole data folder back to this moment, and restarts the process. */
  Runnable snapshot() {
    MemoryStore oldDisk = disk.copy();
    Map<EventId, Long> oldMarks = Map.copyOf(marks.written);
    return () -> {
      marks = new Marks();
      oldMarks.forEach(marks::put);
      restartProcessWith(oldDisk);
    };
  }

  /** It hears nothing for so long, and its steady clock stands still. */
  void sleepFor(long millis) {
    sleptMillis += millis;
    boots++;
    freezeFor(millis);
  }

  /** As a standby does, which is told whether its predecessor had settled in the store. */
  void takeOver(boolean settled) {
    start(disk.copy(), settled);
  }

  /** As when only the keys are saved from a device: what lay beside them is gone too. */
  void loseOrderMarks() {
    marks = new Marks();
  }

  /** The whole data folder is lost, and it is set up again from its badge. */
  void replace(PrintedBadge badge) {
    device = Device.enrol(badge, SigningKey.generate(conference.random));
    starts = 0;
    loseOrderMarks();
    restartWith(new MemoryStore());
  }

  /** As {@code harbor restore} into an empty folder. */
  void restore(MemoryStore backup) {
    MemoryStore restored = backup.copy();
    Replica.noteRestore(restored);
    loseOrderMarks();
    restartWith(restored);
  }

  void restartWith(MemoryStore otherDisk) {
    boots++;
    start(otherDisk, false);
  }

  private void start(MemoryStore otherDisk, boolean takesOver) {
    boolean hasRunBefore = starts++ > 0;
    disk = otherDisk;
    OrderMarks kept = folder == null ? marks : folder.open();
    replica =
        new Replica(
            device, disk, kept, Notary.PLAIN, this, new Random(conference.random.nextLong()));
    replica.limitCarryingTo(space);
    if (hasRunBefore) replica.hasRunBefore();
    if (takesOver) replica.takesOver();
    tell(each -> links.forEach(each::attach));
    if (conference.homes.contains(this)) importAll(conference.roll);
  }

  /** As {@code --import} does, at each start and when its file grows. */
  void importAll(List<Event> events) {
    for (Event event : events) tell(each -> each.importEvent(event, refusal -> {}));
  }

  void switchOff() {
    replica = null;
  }

  /** It hears nothing and runs no timer for so long, and then goes on where it was. */
  void freezeFor(long millis) {
    Replica frozen = replica;
    replica = null;
    conference.pass(millis);
    replica = frozen;
    tell(each -> {});
  }

  void plugIn(Link link) {
    links.add(link);
    tell(each -> each.attach(link));
  }

  void publish(Event event) {
    tell(each -> each.publish(event, refusal -> assertThat(refusal).isNull()));
  }

  void overhear(Device speaker, Item item) {
    Frame frame = new Frame(Frame.tagOf(speaker.venue()), speaker.id(), false, List.of(item));
    tell(each -> each.heard(radio, Link.EVERYONE, frame.encode()));
  }

  RoomEvent post(String text) {
    return act(new Action.Post(text, null));
  }

  RoomEvent act(Action action) {
    return ask(action, null).event();
  }

  RoomEvent actIn(EventId room, Action action) {
    return ask(new Request(device, room, action, null)).event();
  }

  Reply ask(Action action, @Nullable String transaction) {
    return ask(request(action, transaction));
  }

  /** For a guest whose key it keeps. */
  Reply askAs(Device guest, Action action) {
    return ask(new Request(guest, conference.creation.id(), action, null));
  }

  private Reply ask(Request request) {
    Reply reply = new Reply();
    tell(each -> each.submit(request, reply));
    conference.within(10_000, reply::hasCome);
    return reply;
  }

  Request request(Action action, @Nullable String transaction) {
    return new Request(device, conference.creation.id(), action, transaction);
  }

  Delivery deliveryOf(Event event) {
    return requireNonNull(replica().own(event.id())).delivery();
  }

  boolean takesItsStoreForOld() {
    return marks.callTheStoreOld();
  }

  boolean holds(Event event) {
    return disk.events().holds(event.id());
  }

  boolean shows(Event event) {
    return timeline().contains(event);
  }

  Set<EventId> held() {
    Set<EventId> ids = new HashSet<>();
    disk.events().forEachHeld((clock, id) -> ids.add(id));
    return ids;
  }

  List<Event> timeline() {
    Room room = replica().room(conference.creation.id());
    if (room == null) return List.of();
    return room.pageAfter(null, Integer.MAX_VALUE).stream()
        .filter(entry -> entry.verdict().isAccepted() && entry.placed().kind() == Kind.MESSAGE)
        .map(entry -> entry.placed().event())
        .toList();
  }

  Replica replica() {
    return requireNonNull(replica, "it is switched off");
  }

  /** Gives the replica an input, and lets it act. */
  void tell(Consumer<Replica> input) {
    if (replica == null) return;
    input.accept(replica);
    long next;
    try {
      next = replica.advance();
    } catch (StoreWiper.StoreEmptied e) {
      restart();
      return;
    }
    assertThat(replica.readers().faultCount()).as("faults of readers").isZero();
    if (next == wakeAt || next == Timers.NEVER) return;
    wakeAt = next;
    conference.after(Math.max(0, next - steadyMillis()), () -> wake(next));
  }

  void requireNothingUnsynced() {
    assertThat(disk.hasUncommittedWrites()).as("a frame left before the commit").isFalse();
  }

  private void wake(long atMillis) {
    if (atMillis != wakeAt) return;
    wakeAt = Timers.NEVER;
    tell(each -> {});
  }

  @Override
  public long steadyMillis() {
    return conference.steadyMillis() - sleptMillis;
  }

  @Override
  public long steadyEpoch() {
    return boots;
  }

  @Override
  public long wallMillis() {
    return conference.wallMillis() + skewMillis;
  }

  @Override
  public String toString() {
    return device.enrolment().badge().name();
  }
}
