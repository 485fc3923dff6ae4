package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.session.AccountData;
import harbor.matrix.session.DeviceLedger;
import harbor.matrix.view.Ids;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.store.Delivery;
import harbor.node.store.MemoryStore;
import harbor.node.store.OwnEvent;
import harbor.node.time.Clock;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A real node with its client API on loopback, and a simulated disk. */
final class Phone implements AutoCloseable {
  static final String PASSWORD = "correct horse battery";

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Device device;
  private final long slowMillis;
  private final AtomicLong agoMillis = new AtomicLong();
  private MemoryStore disk = new MemoryStore();
  private DeviceLedger ledger = new DeviceLedger();
  private String password = PASSWORD;
  private @Nullable Clock limitsClock;
  private Notary notary = Notary.PLAIN;
  private Replica replica;
  private Node node;
  private MatrixServer server;

  Phone(int number, String name) {
    this(Badges.device(number, name));
  }

  Phone(Device device) {
    this(device, 0);
  }

  /** With a wall clock that is so slow. */
  Phone(Device device, long slowMillis) {
    this.slowMillis = slowMillis;
    this.device = device;
    start();
  }

  static Phone gateway(int number) {
    return new Phone(Badges.device(number, Role.GATEWAY, "Gateway"));
  }

  static Phone organiser(int number) {
    return new Phone(Badges.device(number, Role.ORGANISER, "Olga"));
  }

  void restartWith(Notary other) {
    notary = other;
    restart();
  }

  private void start() {
    // A node that has just started holds its sends, so this one is told that it started long ago.
    agoMillis.set(60_000);
    Clock clock = Clocks.behindBy(agoMillis::get, slowMillis);
    replica = new Replica(device, disk, notary, clock, new Random(user().number()));
    node = new Node(replica);
    agoMillis.set(0);
    try {
      InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      server =
          MatrixServer.start(
              loopback,
              null,
              node,
              null,
              password,
              ledger,
              limitsClock,
              clock,
              (routes, sessions) -> {},
              loops);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    node.start();
  }

  private void stop() {
    server.close();
    node.close();
    disk.close();
    assertThat(replica.readers().faultCount()).as("faults of readers").isZero();
  }

  void restart() {
    stop();
    start();
  }

  /** Most tests send in floods, so a node here begins without its limits. */
  void restartWithRateLimits(Clock clock) {
    limitsClock = clock;
    restart();
  }

  void restartWithAnotherPassword() {
    password += "!";
    restart();
  }

  /** As after an upgrade, or in a folder that a backup has filled. */
  void restartWithoutItsLedger() {
    restartWith(new DeviceLedger());
  }

  void restartWith(DeviceLedger next) {
    ledger = next;
    restart();
  }

  /** With a store and a ledger that are both as some fault has left them. */
  void restartWith(MemoryStore store, DeviceLedger next) {
    ledger = next;
    restore(store);
  }

  /** As {@code harbor restore} does, with a note of an earlier store. */
  void restoreNote(String name, String versions) {
    server.sessions().restore(name, versions).join();
  }

  void wipe() {
    stop();
    disk = new MemoryStore();
    start();
  }

  /** As if all its own events had reached the home server just before a restart. */
  void restartWithAllDelivered() {
    stop();
    for (OwnEvent own : disk.ownUnderway())
      disk.putOwn(new OwnEvent(own.id(), own.transaction(), Delivery.REACHED_HOME));
    disk.commit();
    start();
  }

  MemoryStore backUp() {
    return node.ask(replica -> disk.copy()).join();
  }

  void restore(MemoryStore backup) {
    stop();
    disk = backup.copy();
    start();
  }

  void setDiskFull(boolean full) {
    node.ask(
            replica -> {
              disk.setFull(full);
              return full;
            })
        .join();
  }

  void fillTheDiskAfterTheNextEvents() {
    Listener filler =
        new Listener() {
          @Override
          public void settled() {
            disk.setFull(true);
          }
        };
    node.ask(
            replica -> {
              replica.listen(filler);
              return true;
            })
        .join();
  }

  Node node() {
    return node;
  }

  AccountData accountData() {
    return server.accountData();
  }

  UserId user() {
    return device.user();
  }

  String id() {
    return Ids.user(user());
  }

  InetSocketAddress address() {
    return server.address();
  }

  Client client(@Nullable String token) {
    return new Client(this::address, token);
  }

  Client owner() {
    return client(password);
  }

  /** Returns once all of them are durable, and have taken effect. */
  void receive(List<Event> events) {
    List<CompletableFuture<@Nullable Refused>> results = new ArrayList<>();
    for (Event event : events) {
      CompletableFuture<@Nullable Refused> result = new CompletableFuture<>();
      node.tell(replica -> replica.publish(event, result::complete));
      results.add(result);
    }
    for (var result : results) assertThat(result.join()).isNull();
    // The node confirms first, and then tells its listeners.
    node.ask(replica -> true).join();
  }

  /** The room's events, after the enrolments that they rely on. */
  List<Event> eventsIn(String room) {
    return node.ask(
            replica -> {
              List<Event> events = new ArrayList<>();
              Room opened = requireNonNull(replica.room(Ids.parseRoom(room)));
              for (Entry entry : opened.pageAfter(null, 100_000)) {
                events.addAll(replica.history().enrolments(entry.placed().roomEvent().device()));
                events.add(entry.placed().event());
              }
              return events;
            })
        .join();
  }

  @Override
  public void close() {
    stop();
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
