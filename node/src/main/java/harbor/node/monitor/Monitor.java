package harbor.node.monitor;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.node.store.Space;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a running node from outside: it sends only {@link Reports}, and the protocol never reads
 * it. However often it is asked, it asks the node one question at a time and at most two a second.
 */
public final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
  private static final int LOGGED_REFUSALS_MAX = 1_024;
  private static final long FRESH_MILLIS = 500;

  private final Node node;
  private final Clock clock;
  private final Supplier<Space> space;
  private final ServerRoster serverRoster;
  private final Attendance attendance;
  private final Streams streams;
  private final Reports reports;
  private final MeteredInbox inbox;
  private final TimeSeries timeSeries = new TimeSeries();
  private final List<Supplier<Optional<Chore>>> checks = new CopyOnWriteArrayList<>();
  private final long startedAt;
  private volatile Supplier<Reading.Clients> clients = () -> new Reading.Clients(0, 0, 0, Map.of());

  private volatile @Nullable Function<Reading, String> report;
  private volatile boolean starting = true;
  private volatile boolean filling;

  /** On the node's thread. */
  private Waits waits = Waits.NONE;

  private final Set<DeviceId> refused = new HashSet<>();
  private boolean isServer;
  private List<UserId> unheard = List.of();

  private @Nullable CompletableFuture<Reading> latest;
  private long askedAt;
  private volatile @Nullable Status lastStatus;

  /** Call this once for a node, before its links start. */
  public Monitor(Node node, Clock clock, Supplier<Space> space) {
    this.node = node;
    this.clock = clock;
    this.space = space;
    serverRoster = new ServerRoster(clock);
    streams = new Streams(clock, serverRoster);
    reports = new Reports(clock);
    inbox = new MeteredInbox(node, streams, reports);
    startedAt = clock.wallMillis();
    attendance = new Attendance(clock);
    node.tell(this::load);
    node.tell(replica -> replica.listen(new Timekeeper()));
  }

  /** For the links that have been given a {@link #meter}. */
  public Inbox inbox() {
    return inbox;
  }

  /** Returns what is to be attached to the replica in the link's place. */
  public Link meter(Link link) {
    return inbox.meter(link);
  }

  public void countClients(Supplier<Reading.Clients> clients) {
    this.clients = clients;
  }

  /**
   * Reads from now on without being asked, which a phone's battery is spared.
   *
   * @param report what to tell the other servers of a reading
   */
  public void sample(Network network, Function<Reading, String> report) {
    this.report = report;
    // Twice a step, so that no step is missed.
    network.every(
        TimeSeries.Span.QUARTER_HOUR.stepMillis / 2,
        () -> {
          var unused = read();
        });
  }

  /** Each check is made whenever the findings are asked for, so it must be quick. */
  public void watch(Supplier<Optional<Chore>> check) {
    checks.add(check);
  }

  public List<Chore> chores() {
    List<Chore> chores = new ArrayList<>();
    for (Supplier<Optional<Chore>> check : checks) check.get().ifPresent(chores::add);
    return chores;
  }

  public Reports reports() {
    return reports;
  }

  public TimeSeries trail() {
    return timeSeries;
  }

  /** Unix time. */
  public long startedAt() {
    return startedAt;
  }

  /** It never completes if the node's thread is stuck. */
  public synchronized CompletableFuture<Reading> read() {
    if (latest == null || (latest.isDone() && clock.steadyMillis() - askedAt >= FRESH_MILLIS)) {
      askedAt = clock.steadyMillis();
      latest = node.ask(this::take);
    }
    return latest;
  }

  /** For how long the node's thread has owed a reading. It is asked for one if none is owed. */
  public synchronized long silentMillis() {
    return read().isDone() ? 0 : clock.steadyMillis() - askedAt;
  }

  /** As of the last reading, without waiting for another. Null before the first. */
  public @Nullable Status lastStatus() {
    return lastStatus;
  }

  /** {@link Replica#isStarting}, as of the last reading. */
  public boolean isStarting() {
    return starting;
  }

  /** {@link Replica#isFilling}, as of the last reading. */
  public boolean isFilling() {
    return filling;
  }

  private void load(Replica replica) {
    serverRoster.load(replica);
    isServer = ServerRoster.isServers(replica.device().enrolment());
    if (!isServer) return;
    replica
        .showings()
        .listGatewaysBy(
            () ->
                Stream.of(Role.GATEWAY, Role.HOME)
                    .flatMap(role -> serverRoster.servers(role, replica.history()).stream())
                    .collect(Collectors.toMap(Reading.Gateway::user, Reading.Gateway::name)));
    streams.resume(replica);
    for (UserId user : replica.history().users())
      if (!serverRoster.has(user) && !user.equals(replica.device().user())) attendance.enter(user);
    attendance.resume(replica.history(), replica.arrivals());
  }

  private Reading take(Replica replica) {
    starting = replica.isStarting();
    filling = replica.isFilling();
    logUnheard(replica.completeness().unheardGateways(), replica.history());
    List<Reading.Traffic> links = new ArrayList<>();
    for (MeteredLink link : inbox.links()) {
      Reading.Traffic traffic = link.traffic(replica.neighboursOn(link));
      // It follows the listener, and the two are one link to whoever watches.
      links.add(link.joinsHomes() ? links.remove(links.size() - 1).plus(traffic) : traffic);
    }
    streams.setAtSiblings(replica.siblings().gateways());
    Status status = replica.status();
    lastStatus = status;
    if (!status.online()) streams.countEarlier(replica.arrivals());
    if (status.role() == Role.GATEWAY)
      serverRoster.markOnly(replica.gatewaysNear(), replica.device().user());
    Reading reading =
        new Reading(
            clock.steadyMillis(),
            clock.wallMillis(),
            status,
            streams.changedAt(),
            links,
            serverRoster.servers(Role.GATEWAY, replica.history()),
            replica.underway(),
            status.online() ? 0 : streams.messagesSinceCut(),
            replica.unknownItems(),
            replica.readers().faultCount(),
            waits,
            space.get(),
            clients.get(),
            attendance.count(replica.history(), replica.arrivals()),
            replica.isTimeConfirmed(),
            outdatedNear(replica),
            missingHomes(replica));
    timeSeries.add(reading);
    Function<Reading, String> words = report;
    if (words != null)
      reports.offer(
          replica.device().user(), () -> words.apply(reading), Reports.rolesIn(replica.history()));
    if (reading.canStore()) serverRoster.save(replica);
    return reading;
  }

  private void logUnheard(List<UserId> gateways, History history) {
    if (gateways.equals(unheard)) return;
    unheard = gateways;
    if (gateways.isEmpty()) return;
    LOG.info(
        "Waiting for gateways that may hold what this server lacks: {}",
        gateways.stream().map(history::displayName).collect(Collectors.joining(", ")));
  }

  private Reading.MissingHomes missingHomes(Replica replica) {
    int count = replica.siblings().missingCount();
    if (count == 0) return Reading.MissingHomes.NONE;
    Set<UserId> connected = replica.siblings().connected();
    List<String> names = new ArrayList<>();
    for (Reading.Gateway each : serverRoster.servers(Role.HOME, replica.history())) {
      if (!connected.contains(each.user()) && !each.user().equals(replica.device().user()))
        names.add(each.name());
    }
    return new Reading.MissingHomes(
        Math.max(names.size(), count - serverRoster.revokedHomes(replica.history())), names);
  }

  /** By name if it is enrolled here. One that is not may be made up by anyone in range. */
  private List<String> outdatedNear(Replica replica) {
    List<String> names = new ArrayList<>();
    for (DeviceId device : replica.outdatedNeighbours()) {
      String name = replica.history().displayName(device.user());
      if (name != null) names.add(name);
      if (refused.size() < LOGGED_REFUSALS_MAX && refused.add(device))
        LOG.warn("Refusing {}, which runs Harbor 7a7a5428 or older: upgrade it", device);
    }
    return names;
  }

  private final class Timekeeper implements Listener {
    @Override
    public void stored(List<Arrival> arrivals, long tookMillis) {
      waits = waits.withCommit(tookMillis);
      for (Arrival arrival : arrivals) {
        Event event = arrival.event();
        if (event instanceof Enrolment enrolment) {
          streams.enrolled(enrolment);
          if (isServer) attendance.enter(enrolment.badge());
        }
        if (isServer) attendance.noteSanction(event);
        if (event.kind() != Kind.MESSAGE) continue;
        streams.messageStored();
        attendance.wrote(event);
        if (arrival.from() != null) waits = waits.withArrival(clock.wallMillis() - event.clock());
      }
    }
  }
}
