package harbor.assembly;

import harbor.assembly.monitor.Health;
import harbor.assembly.monitor.OverviewApi;
import harbor.matrix.MatrixServer;
import harbor.matrix.http.Routes;
import harbor.matrix.http.ServedCertificate;
import harbor.matrix.session.AccountData;
import harbor.matrix.session.DeviceLedger;
import harbor.matrix.session.Sessions;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.PooledNotary;
import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.node.link.SealedLinks;
import harbor.node.link.internet.HomeDialler;
import harbor.node.link.internet.HomeListener;
import harbor.node.link.internet.SiblingLink;
import harbor.node.link.lan.LocalNetwork;
import harbor.node.media.Media;
import harbor.node.monitor.Monitor;
import harbor.node.replication.Siblings;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.node.time.OrderMarks;
import harbor.room.event.Device;
import harbor.room.event.Notary;
import harbor.room.identity.Badge;
import harbor.room.identity.FrameKey;
import harbor.room.identity.Role;
import harbor.sync.link.Link;
import harbor.web.HomeGate;
import harbor.web.HostApi;
import harbor.web.Site;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node being put together, for any role and for the Android app alike: add its links, serve its
 * clients, and then start it. So every socket is bound before anything runs.
 */
public final class Assembly implements AutoCloseable {
  // "off" lets one user send as fast as the node can take it, where she would get one message a
  // second. It is not the default, since one attendee could then flood every room. Set it for load
  // tests and imports. See journal/spam-brake.md.
  private static final String RATE_LIMITS = "HARBOR_RATE_LIMITS";

  private static final int CLIENT_LOOPS_MAX = 8;

  private final Device device;
  private final StoreLease storeLease;
  private final Replica replica;
  private final Node node;
  private final Monitor monitor;
  private final Network network;
  private final @Nullable SealedLinks sealed;
  private final List<Runnable> starts = new ArrayList<>();
  private List<URI> otherHosts = List.of();
  private List<URI> homeHosts = List.of();
  private final List<Runnable> closes = new ArrayList<>();
  private @Nullable MatrixServer api;
  private @Nullable Media media;
  private DeviceLedger ledger = new DeviceLedger();

  /** For a node that is never started again: its order marks are kept in memory. */
  public Assembly(Device device, boolean hasRunBefore, StoreLease storeLease, Clock clock) {
    this(device, hasRunBefore, storeLease, new OrderMarks(), clock);
  }

  /**
   * @param hasRunBefore whether this device's key may have signed anything yet
   */
  public Assembly(
      Device device, boolean hasRunBefore, StoreLease storeLease, OrderMarks marks, Clock clock) {
    this.device = device;
    this.storeLease = storeLease;
    Notary notary = new PooledNotary();
    this.replica =
        new Replica(device, storeLease.store(), marks, notary, clock, new SecureRandom());
    replica.limitQueuesTo(Runtime.getRuntime().maxMemory() / 4);
    if (hasRunBefore) replica.hasRunBefore();
    if (storeLease.isUnbroken()) replica.takesOver();
    this.node = new Node(replica);
    this.monitor = new Monitor(node, clock, storeLease::space);
    FrameKey frameKey = device.frameKey();
    this.sealed = frameKey == null ? null : new SealedLinks(frameKey, monitor.inbox());
    this.network = new Network(storeLease::holds);
    Runnable settle =
        () -> {
          if (!replica.doubtsItsStore()) storeLease.settle();
        };
    replica.beforeAnswering(settle);
    node.watch(
        () -> {
          settle.run();
          return Long.MAX_VALUE;
        });
  }

  public Device device() {
    return device;
  }

  public Node node() {
    return node;
  }

  public Network network() {
    return network;
  }

  public Inbox inbox() {
    return sealed != null ? sealed : monitor.inbox();
  }

  public Monitor monitor() {
    return monitor;
  }

  public void add(List<Link> links, Runnable start) {
    for (Link link : links)
      replica.attach(monitor.meter(sealed != null ? sealed.over(link) : link));
    starts.add(start);
  }

  /** For a link that holds something outside the {@link #network}. */
  public void onClose(Runnable close) {
    closes.add(close);
  }

  public LocalNetwork joinLocalNetwork(LocalNetwork.Settings settings) throws IOException {
    LocalNetwork lan = new LocalNetwork(network, inbox(), device, settings);
    add(lan.links(), lan::start);
    return lan;
  }

  /**
   * @param homes the home server and any standby. An unresolved name is looked up at each attempt
   */
  public HomeDialler dial(List<InetSocketAddress> homes) {
    HomeDialler dialler = new HomeDialler(network, inbox(), device, homes);
    add(List.of(dialler), () -> {});
    return dialler;
  }

  /** To be said before {@link #serve}. Without it the node takes no pictures or files. */
  public void keepFilesIn(Path folder) throws IOException {
    media = Media.open(folder, node, replica, openWriter("harbor-files"));
  }

  /** Only after {@link #keepFilesIn}. */
  public Media media() {
    return Objects.requireNonNull(media);
  }

  /** To be said before {@link #serve}. Without it a lost store takes its guests' keys along. */
  public void keepHostedDevicesIn(Path file) throws IOException {
    ledger = new DeviceLedger(file, openWriter("harbor-devices"));
  }

  /** Only after {@link #serve}. */
  public Sessions sessions() {
    return Objects.requireNonNull(api).sessions();
  }

  /** Only after {@link #serve}. */
  public AccountData accountData() {
    return Objects.requireNonNull(api).accountData();
  }

  private EventExecutor openWriter(String name) {
    EventExecutor writer = new DefaultEventExecutor(new DefaultThreadFactory(name, true));
    onClose(() -> writer.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly());
    return writer;
  }

  /**
   * Listens for other nodes, as a home server.
   *
   * @param homes all the venue's home servers with this one, or none if it is alone
   * @return the port
   */
  public int listen(InetSocketAddress address, List<InetSocketAddress> homes) throws IOException {
    HomeListener listener = new HomeListener(network, inbox(), device, address);
    SiblingLink siblings = new SiblingLink(network, inbox(), node, device, homes);
    listener.handHomesTo(siblings);
    add(List.of(listener), listener::start);
    add(List.of(siblings), siblings::start);
    return listener.port();
  }

  /** No client is served until it has caught up with them. To be said before {@link #serve}. */
  public void expectSiblings(int count) {
    replica.siblings().expect(count);
  }

  /**
   * Where the app goes on if this node fails. To be said before {@link #serve}.
   *
   * @param homes of the active home servers, if this is one
   */
  public void setOtherHosts(List<URI> hosts, List<URI> homes) {
    Set<URI> all = new LinkedHashSet<>(hosts);
    all.addAll(homes);
    otherHosts = List.copyOf(all);
    homeHosts = List.copyOf(homes);
  }

  /**
   * Serves the client API, the web app and the status page. Call it once.
   *
   * @param https null for plain HTTP
   * @param password as for {@link MatrixServer#start}
   * @param morePages adds what only this role serves
   * @return the address, with the port that was chosen if 0 was asked for
   */
  public InetSocketAddress serve(
      InetSocketAddress address,
      @Nullable ServedCertificate https,
      String password,
      Consumer<Routes> morePages)
      throws IOException {
    Clock limitsClock = limitsRates(System.getenv(RATE_LIMITS)) ? Clock.SYSTEM : null;
    Badge badge = device.enrolment().badge();
    boolean isServer = badge.role() == Role.GATEWAY || badge.role() == Role.HOME;
    BiConsumer<Routes, Sessions> pages =
        (routes, sessions) -> {
          new Health(monitor).addTo(routes);
          new OverviewApi(device, monitor, sessions).addTo(routes);
          morePages.accept(routes);
          if (isServer) {
            Siblings siblings = replica.siblings();
            new HostApi(badge.name(), otherHosts, homeHosts, sessions, monitor, siblings)
                .addTo(routes);
            routes.guardWith(new HomeGate(siblings::state)::admit);
            Site.addRoamingTo(routes, otherHosts);
          } else {
            Site.addTo(routes);
          }
          routes.answerOnlyWhile(storeLease::holds);
        };
    try {
      EventLoopGroup loops = isServer ? openClientLoops() : network.loop();
      api =
          MatrixServer.start(
              address,
              https,
              node,
              media,
              password,
              ledger,
              limitsClock,
              Clock.SYSTEM,
              pages,
              loops);
    } catch (IOException e) {
      throw Network.cannotListen(address, e);
    }
    monitor.countClients(api::clients);
    return api.address();
  }

  private static boolean limitsRates(@Nullable String asked) throws IOException {
    if (asked == null || asked.isEmpty() || asked.equals("on")) return true;
    if (asked.equals("off")) return false;
    throw new IOException(RATE_LIMITS + " must be on or off, and not '" + asked + "'");
  }

  /** A crowd's sockets get all the cores but two, which are left to the node and its links. */
  private EventLoopGroup openClientLoops() {
    int count =
        Math.max(1, Math.min(CLIENT_LOOPS_MAX, Runtime.getRuntime().availableProcessors() - 2));
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("harbor-clients", true), NioIoHandler.newFactory());
    onClose(() -> loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly());
    return loops;
  }

  public void start() {
    node.start();
    storeLease.keepOnlyWhile(() -> monitor.silentMillis() < Health.STUCK_MILLIS);
    starts.forEach(Runnable::run);
  }

  /** The network last: nothing must send into one that has gone. The tenure stays open. */
  @Override
  public void close() {
    if (api != null) api.close();
    node.close();
    closes.forEach(Runnable::run);
    network.close();
  }
}
