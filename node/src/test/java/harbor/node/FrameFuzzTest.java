package harbor.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.RandomItems;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A fuzzer of well-formed hostile frames, for a whole node: its sync, its history and an SQLite
 * store, on a virtual clock. For each kind of item, a crowd of peers comes and sends frames full of
 * it, and then leaves. If the node keeps events in memory for them, a larger crowd follows. Work is
 * counted in reads of the store and in bytes allocated, and includes what the frame leaves to
 * timers. Memory is the heap after a collection.
 */
class FrameFuzzTest implements Clock {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int EVENTS = 8_000;
  private static final long QUEUE_BYTES_MAX = 4 << 20;

  private static final long READS_PER_FRAME_MAX = 20_000;
  private static final long ALLOCATED_PER_FRAME_MAX = 200 << 20;

  /** The tables that the whole node has one of, all full. */
  private static final long TABLE_BYTES_MAX = 5 << 20;

  private static final long BYTES_PER_PEER_MAX = 100 << 10;
  private static final long TURNS_IN_AN_IDLE_MINUTE_MAX = 1_000;

  private record Peer(Link link, long number, DeviceId name) {}

  @TempDir Path folder;
  private final Random random = new Random(SEED);
  private final SigningKey organiser = SigningKey.generate(random);
  private final Device gateway = enrol(1, Role.GATEWAY);
  private final Device author = enrol(2, Role.ORGANISER);
  private final List<Event> events = new ArrayList<>();
  private final List<Link> links =
      List.of(
          new Sink(Link.Medium.WIFI, Link.Mode.BROADCAST, 1_400),
          new Sink(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 1_400),
          new Sink(Link.Medium.WIFI, Link.Mode.UNICAST, 1_400),
          new Sink(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 1_400),
          new Sink(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU));
  private @Nullable Replica replica;
  private final ArrayList<WeakReference<Event>> eventsRead = new ArrayList<>();
  private long heapAtFirst;
  private long nowMillis;
  private long reads;
  private long turns;
  private long lastPeer;

  @Test
  void framesCostLittleEachAndInSumAndNothingOnceTheirSendersHaveGone() throws Refused {
    try (Store store = Sqlite.open(folder.resolve("store.db"), Sqlite.NO_QUOTA)) {
      EventId room = start(store);
      RandomItems source = new RandomItems(random, events, gateway.id());
      List<Item> items = Stream.generate(source::next).limit(8_000).toList();
      Map<String, List<Item>> byKind =
          items.stream().collect(groupingBy(FrameFuzzTest::kindOf, TreeMap::new, toList()));
      heapAtFirst = heapBytes();

      for (List<Item> ofKind : byKind.values()) {
        boolean keepsEvents = attack(items, ofKind, 24, 3) > 1_000;
        if (keepsEvents) attack(items, ofKind, 100, 10);
      }

      pass(600_000);
      turns = 0;
      pass(60_000);
      assertThat(turns).as("turns when all is over").isLessThan(TURNS_IN_AN_IDLE_MINUTE_MAX);
      assertThat(heapBytes() - heapAtFirst).as("memory left").isLessThan(TABLE_BYTES_MAX);
      CompletableFuture<RoomEvent> joined = new CompletableFuture<>();
      node().submit(new Request(gateway, room, new Action.Join(), null), Answer.completing(joined));
      pass(0);
      assertThat(joined).isCompleted();
    }
  }

  /** Returns how many of the events that it had read were still in memory before the crowd left. */
  private long attack(List<Item> items, List<Item> ofKind, int peers, int frames) {
    eventsRead.clear();
    List<Peer> crowd = Stream.generate(this::come).limit(peers).toList();
    // A mixed frame first, since what a peer has claimed decides how it is served.
    for (Peer peer : crowd) hear(peer, some(items, 20));
    for (Peer peer : crowd) hear(peer, some(ofKind, 1));
    for (int i = 0; i < frames; i++) for (Peer peer : crowd) hear(peer, some(ofKind, 100));
    System.gc();
    long kept = eventsRead.stream().filter(event -> event.get() != null).count();
    eventsRead.clear();
    eventsRead.trimToSize();
    assertThat(heapBytes() - heapAtFirst)
        .as("memory held for %s", kindOf(ofKind.get(0)))
        .isLessThan(TABLE_BYTES_MAX + QUEUE_BYTES_MAX + peers * BYTES_PER_PEER_MAX);
    for (Peer peer : crowd) node().peerLeft(peer.link(), peer.number());
    return kept;
  }

  private EventId start(Store store) throws Refused {
    replica = new Replica(gateway, counting(store), Notary.PLAIN, this, random);
    replica.limitQueuesTo(QUEUE_BYTES_MAX);
    History history =
        new History(
            author.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    history.add(author.enrolment());
    events.add(author.enrolment());
    EventId room = EventId.VENUE;
    Action action = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    for (int i = 0; i < EVENTS; i++) {
      Event event = history.compose(author, room, action, wallMillis() - EVENTS + i);
      history.add(event);
      events.add(event);
      if (i == 0) room = event.id();
      action = new Action.Post("x".repeat(random.nextInt(i % 100 == 0 ? 8_000 : 200)), null);
    }
    for (Event event : events) replica.publish(event, refusal -> assertThat(refusal).isNull());
    links.forEach(replica::attach);
    pass(60_000);
    return room;
  }

  private static String kindOf(Item item) {
    return item.getClass().getSimpleName();
  }

  private List<Item> some(List<Item> items, int count) {
    return random.ints(count, 0, items.size()).mapToObj(items::get).toList();
  }

  /** Half of them take the name of a device that the node knows. */
  private Peer come() {
    Link link = links.get(random.nextInt(links.size()));
    DeviceId madeUp = new DeviceId(new UserId(random.nextInt(3_000)), random.nextInt(1 << 24));
    Peer peer = new Peer(link, ++lastPeer, random.nextBoolean() ? author.id() : madeUp);
    if (link.mode() == Link.Mode.UNICAST) node().peerCame(link, peer.number());
    return peer;
  }

  /** One frame, filled with these items in turn. */
  private void hear(Peer peer, List<Item> choice) {
    List<Item> items = new ArrayList<>();
    for (int room = peer.link().mtu() - 20; ; ) {
      Item item = choice.get(items.size() % choice.size());
      room -= Frame.encode(item).length;
      if (room < 0) break;
      items.add(item);
    }
    byte[] frame = new Frame(Frame.tagOf(gateway.venue()), peer.name(), false, items).encode();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = threads.getCurrentThreadAllocatedBytes();
    reads = 0;

    node().heard(peer.link(), peer.number(), frame);
    pass(random.nextInt(50));

    String kind = kindOf(choice.get(0));
    assertThat(reads).as("reads for %s", kind).isLessThan(READS_PER_FRAME_MAX);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocated)
        .as("bytes allocated for %s", kind)
        .isLessThan(ALLOCATED_PER_FRAME_MAX);
  }

  private void pass(long millis) {
    long end = nowMillis + millis;
    for (int atOnce = 0; ; turns++) {
      long next = node().advance();
      atOnce = next <= nowMillis ? atOnce + 1 : 0;
      if (atOnce > 100) throw new AssertionError("the node spins");
      nowMillis = Math.max(nowMillis, Math.min(end, next));
      if (next > end) return;
    }
  }

  /** A read is a call of the store, or a row that one returns. */
  private Store counting(Store store) {
    EventStore counted =
        proxy(
            EventStore.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(store.events(), arguments);
              List<?> rows = result instanceof List<?> list ? list : List.of();
              reads += Math.max(1, rows.size());
              for (Object row : rows)
                if (row instanceof Event event) eventsRead.add(new WeakReference<>(event));
              return result;
            });
    return proxy(
        Store.class,
        (proxy, method, arguments) ->
            method.getName().equals("events") ? counted : method.invoke(store, arguments));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private Replica node() {
    return requireNonNull(replica);
  }

  private Device enrol(int user, Role role) {
    PrintedBadge badge = PrintedBadge.issue(organiser, new UserId(user), role, "Guest", random);
    return Device.enrol(badge, SigningKey.generate(random));
  }

  @Override
  public long steadyMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return 1_800_000_000_000L + nowMillis;
  }

  /** Nothing that is sent is ever acknowledged. */
  private record Sink(Link.Medium medium, Link.Mode mode, int mtu) implements Link {
    @Override
    public void send(long peer, byte[] frame) {}
  }
}
