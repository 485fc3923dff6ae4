package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.lab.bench.ChatText;
import harbor.node.link.internet.HomeDialler;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of one run, and the loops that carry them. */
final class Crowd implements AutoCloseable {
  /** A hall may be behind one address. */
  private static final int HALL = 750;

  private static final int ARRIVING_AT_ONCE = 256;
  private static final long POLL_MILLIS = 50;
  private static final int LOOPS = Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 4);
  private static final long ANNOUNCEMENT_GAP_NANOS = 5_000_000_000L;

  final Ledger ledger = new Ledger();

  /** On the server under test. */
  final List<Guest> here = new ArrayList<>();

  private final List<Guest> elsewhere = new ArrayList<>();
  private final List<Guest> bystanders = new ArrayList<>();
  final Guest organiser;
  private final Guest rogue;
  private final Workload workload;
  private final String keynote;
  private final @Nullable SslContext tls;
  private final Random random;
  private final List<CompletableFuture<?>> sends = new ArrayList<>();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(LOOPS + 1, NioIoHandler.newFactory());
  private final EventLoop troubleLoop = loops.next();
  private volatile Tally tally = new Tally();

  Crowd(Workload workload, Premises premises, List<Server> servers, List<Server> others)
      throws IOException {
    this.workload = workload;
    this.random = new Random(workload.seed());
    this.keynote = premises.keynote;
    this.tls = workload.tls() ? premises.trust() : null;
    for (int i = 0; i < workload.clients(); i++) {
      here.add(attendee(premises, 1 + i / HALL, servers, i < workload.talkers(), true));
    }
    for (Server other : others) {
      for (int i = 0; i < workload.clientsOnEachOther(); i++) {
        elsewhere.add(attendee(premises, 1, List.of(other), true, false));
      }
    }
    int seconds = workload.warmUpSeconds() + workload.rates().size() * workload.stageSeconds();
    for (int i = 0; i <= seconds / Troublemakers.BAN_GAP_SECONDS; i++) {
      bystanders.add(attendee(premises, 0, servers, false, false));
    }
    List<String> rooms = List.of(premises.announcements);
    organiser =
        new Guest(
            callers(0, servers, 1),
            premises.organiser,
            servers.size() > 1 ? Guest.Style.APP : Guest.Style.STOCK,
            rooms,
            ledger,
            () -> tally,
            false);
    Caller apart = new Caller(troubleLoop, address(255), servers.get(0).api(), tls, 2);
    rogue =
        new Guest(
            List.of(apart),
            premises.issue(Role.ATTENDEE),
            Guest.Style.STOCK,
            rooms,
            ledger,
            () -> tally,
            false);
  }

  private Guest attendee(
      Premises premises, int hall, List<Server> servers, boolean talks, boolean timed)
      throws IOException {
    List<String> rooms = List.of(premises.announcements, premises.drawSession());
    Guest.Style style =
        switch (workload.form()) {
          case COMPACT -> Guest.Style.APP;
          case LINES -> Guest.Style.LINES;
          case POLLS -> Guest.Style.EXTENDED;
        };
    if (random.nextDouble() < workload.stockShare()) style = Guest.Style.STOCK;
    PrintedBadge badge = premises.issue(Role.ATTENDEE);
    List<Server> hosts = HomeDialler.inOrderFor(badge.badge().user().number(), servers);
    boolean isApp = style == Guest.Style.APP || style == Guest.Style.LINES;
    List<Caller> callers =
        callers(hall, isApp ? hosts : hosts.subList(0, 1), (talks ? 1 : 0) + (isApp ? 0 : 1));
    return new Guest(callers, badge, style, rooms, ledger, () -> tally, timed);
  }

  private List<Caller> callers(int hall, List<Server> servers, int idleMax) throws IOException {
    EventLoop next = loops.next();
    EventLoop loop = next.equals(troubleLoop) ? loops.next() : next;
    InetAddress from = address(hall);
    return servers.stream().map(each -> new Caller(loop, from, each.api(), tls, idleMax)).toList();
  }

  private static InetAddress address(int hall) throws IOException {
    return InetAddress.getByAddress(new byte[] {127, 1, (byte) hall, 1});
  }

  void signIn() {
    inTurns(guest -> guest.signIn(guest.roaming.current()));
  }

  void signInAtSpares() {
    inTurns(guest -> guest.roaming.signInAtSpare());
  }

  void awaitService(Server server) throws IOException, InterruptedException {
    Caller caller = screenAt(server);
    while (server.isAlive() && !caller.call("GET", "/versions", "", "").join().isOk())
      Thread.sleep(POLL_MILLIS);
  }

  /** A connection that is nobody's. */
  Caller screenAt(Server server) throws IOException {
    return new Caller(troubleLoop, address(254), server.api(), tls, 1);
  }

  /** Those who would move if the server failed. */
  List<Guest> roamersAt(Server server) {
    return here.stream()
        .filter(
            each ->
                each.roaming.canMove() && each.roaming.current().caller.server.equals(server.api()))
        .toList();
  }

  /** As pages do within minutes, all go back to the servers that they prefer. */
  void spread() {
    inTurns(guest -> guest.roaming.goHome());
  }

  void joinRooms() {
    inTurns(guest -> guest.join(guest.rooms));
  }

  /** Returns at once. The joins are due evenly over that time. */
  void joinKeynote(int joins, int seconds) {
    for (int i = 0; i < joins; i++) {
      Executor later =
          CompletableFuture.delayedExecutor(
              1_000L * seconds * i / joins, MILLISECONDS, here.get(i).loop);
      sends.add(
          CompletableFuture.supplyAsync(() -> List.of(keynote), later)
              .thenCompose(here.get(i)::join));
    }
  }

  /** For the nth of those who come later. */
  Caller callerAt(Server server, int number) throws IOException {
    return callers(1 + number / HALL, List.of(server), 1).get(0);
  }

  /**
   * Someone new signs in, opens her stream, joins the last of these rooms and says hello there. She
   * is owed nothing that was said before, so her own reading is checked but not timed.
   */
  CompletableFuture<?> welcome(Caller caller, PrintedBadge badge, List<String> rooms) {
    Guest guest =
        new Guest(List.of(caller), badge, Guest.Style.APP, rooms, ledger, () -> tally, false);
    String room = rooms.get(rooms.size() - 1);
    CompletableFuture<Integer> synced = guest.nextFirstSync();
    return guest
        .signIn(guest.roaming.current())
        .thenRun(() -> guest.follow(true))
        .thenCompose(following -> guest.join(List.of(room)))
        .thenCompose(joined -> synced)
        .thenCompose(
            bytes -> guest.say(ledger.enter(room, "Hello", System.nanoTime(), tally.talk), tally));
  }

  private void inTurns(Function<Guest, CompletableFuture<?>> step) {
    List<Guest> all = new ArrayList<>(List.of(organiser, rogue));
    Stream.of(elsewhere, bystanders, here).forEach(all::addAll);
    inTurns(all, step);
  }

  static void inTurns(Collection<Guest> all, Function<Guest, CompletableFuture<?>> step) {
    Semaphore door = new Semaphore(ARRIVING_AT_ONCE);
    List<CompletableFuture<?>> arrivals = new ArrayList<>();
    for (Guest guest : all) {
      door.acquireUninterruptibly();
      arrivals.add(step.apply(guest).whenComplete((done, failure) -> door.release()));
    }
    arrivals.forEach(CompletableFuture::join);
  }

  void follow() {
    for (Guest guest : readers()) guest.follow(workload.lazy());
    // Only its stream tells a client that its server is frozen.
    if (organiser.roaming.canMove()) organiser.follow(true);
  }

  void makeTrouble() {
    new Troublemakers(rogue, organiser).start(workload.troubles(), bystanders);
  }

  /**
   * An open loop: messages are due at random moments, whatever the server does, and are timed from
   * then. Half are sent through the other nodes, if there are any. A few people talk most.
   */
  Tally talk(int rate, int seconds) {
    return talk(rate, seconds, () -> false);
  }

  /** For longer, if it is to go on. */
  Tally talk(int rate, int seconds, BooleanSupplier goesOn) {
    Tally stage = new Tally();
    tally = stage;
    long start = System.nanoTime();
    long announceAt = start;
    for (long due = start;
        due - start < seconds * 1_000_000_000L || goesOn.getAsBoolean();
        due += gapNanos(rate)) {
      while (due - System.nanoTime() > 0) LockSupport.parkNanos(due - System.nanoTime());
      stage.lateness.addSince(due);
      boolean announces = due - announceAt >= 0;
      if (announces) announceAt += ANNOUNCEMENT_GAP_NANOS;
      List<Guest> side =
          elsewhere.isEmpty() || random.nextBoolean()
              ? here.subList(0, workload.talkers())
              : elsewhere;
      Guest sender =
          announces
              ? organiser
              : side.get((int) (side.size() * Math.pow(random.nextDouble(), 1.5)));
      String room = sender.rooms.get(announces ? 0 : 1);
      Latencies latencies = announces ? stage.announcements : stage.talk;
      sends.add(sender.say(ledger.enter(room, text(), due, latencies), stage));
    }
    return stage;
  }

  private String text() {
    int bytes = workload.textBytes();
    return bytes == 0 ? ChatText.next(random) : ChatText.ofSize(bytes, random);
  }

  private long gapNanos(int rate) {
    return (long) (-Math.log(1 - random.nextDouble()) * 1e9 / rate);
  }

  /** Sends without an answer, and messages that a reader has yet to get. */
  int countOutstanding() {
    sends.removeIf(CompletableFuture::isDone);
    Map<String, BitSet> owed = ledger.owed();
    return sends.size() + readers().stream().mapToInt(guest -> guest.countMissing(owed)).sum();
  }

  private List<Guest> readers() {
    return Stream.concat(here.stream(), elsewhere.stream()).toList();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }
}
