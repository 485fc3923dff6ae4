package harbor.node.link.bluetooth;

import harbor.node.link.LinkListener;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bluetooth LE, as two links: unicast over a few connections, and broadcast by extended
 * advertising, which is silent where the radio has none or the battery is low.
 *
 * <p>All but the links and {@link #neighbours} belongs to the {@link Radio}'s thread.
 */
public final class Bluetooth {
  public static final long TICK_MILLIS = 250;

  /** All that ends when the radio goes off. */
  private record On(
      Neighbourhood neighbourhood, ScanDuty duty, Broadcaster broadcaster, boolean broadcasts) {}

  private final Radio radio;
  private final LinkListener inbox;
  private final PresenceCodec codec;
  private final Executor radioThread;
  private final Clock clock;
  private final Random random;
  private final Link unicast = new BluetoothLink(Link.Mode.UNICAST);
  private final Link broadcast = new BluetoothLink(Link.Mode.BROADCAST);
  private final Map<Long, Integer> queuedBytes = new ConcurrentHashMap<>();
  private @Nullable On on;
  private Power power = Power.SCREEN_ON;
  private OptionalInt partition = OptionalInt.empty();
  private OptionalInt depth = OptionalInt.empty();
  private Rooms rooms = Rooms.NONE;
  private long peersNumbered;

  /** Null while the radio is off. */
  private volatile @Nullable Map<Integer, Long> holders;

  private volatile Link.Reliance reliance = Link.Reliance.USUAL;
  private volatile Surroundings surroundings = Surroundings.CALM;
  private volatile int neighbours;
  private volatile int radiosInRange;
  private volatile int broadcastBytesPerSecond = Integer.MAX_VALUE;

  public Bluetooth(
      Radio radio,
      LinkListener inbox,
      Device device,
      Executor radioThread,
      Clock clock,
      Random random) {
    this.radio = radio;
    this.inbox = inbox;
    this.codec = new PresenceCodec(device);
    this.radioThread = radioThread;
    this.clock = clock;
    this.random = random;
  }

  public List<Link> links() {
    return List.of(broadcast, unicast);
  }

  /** Call this once the links are attached to their replica. */
  public void start() {
    radio.start(new Reports());
  }

  /** Ends every connection. It may be started again. */
  public void stop() {
    ifOn(it -> it.neighbourhood.end(now()));
    on = null;
    holders = null;
    surroundings = Surroundings.CALM;
  }

  /** Call this every {@link #TICK_MILLIS}. */
  public void tick() {
    if (on == null) return;
    on.neighbourhood.setPartition(partition);
    on.neighbourhood.setDepth(depth);
    on.neighbourhood.setOffersRooms(power != Power.BATTERY_LOW);
    on.neighbourhood.setReliesOnTree(
        reliance == Link.Reliance.TREE && !depth.isPresent() && !on.broadcasts);
    boolean listens = on.broadcasts && power.listens() && reliance != Link.Reliance.TREE_ONLY;
    on.neighbourhood.tick(listens && reliance != Link.Reliance.TREE, neighboursWanted(on), now());
    radiosInRange = on.neighbourhood.sightedLately();
    surroundings = on.neighbourhood.surroundings();
    boolean looks = power.listens() && on.neighbourhood.needsToLook(now());
    on.duty.tick(on.neighbourhood, listens || looks, power, now());
    on.broadcaster.tick(now());
    broadcastBytesPerSecond = on.broadcaster.bytesPerSecondMax();
  }

  public void setPower(Power power) {
    this.power = power;
  }

  /** How many phones are connected. */
  public int neighbours() {
    return neighbours;
  }

  /**
   * How many connections to keep where a listener is near. A dial takes 5 to 10 s, so a phone keeps
   * one ready for when its screen goes off, and then a second for when the first breaks.
   */
  private int neighboursWanted(On it) {
    if (reliance == Link.Reliance.MORE_CONNECTIONS) return 4;
    if (!power.listens()) return 2;
    if (!it.broadcasts) return 3;
    return power == Power.MAINS ? 0 : 1;
  }

  private boolean isBroadcasting() {
    return on != null && on.broadcasts && power != Power.BATTERY_LOW;
  }

  private void ifOn(Consumer<On> action) {
    if (on != null) action.accept(on);
  }

  private long now() {
    return clock.steadyMillis();
  }

  private final class BluetoothLink implements Link {
    private final Mode mode;

    BluetoothLink(Mode mode) {
      this.mode = mode;
    }

    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return mode;
    }

    @Override
    public int mtu() {
      return mode == Mode.UNICAST ? Framer.FRAME_MAX : radio.broadcastMax();
    }

    @Override
    public void send(long peer, byte[] frame) {
      radioThread.execute(() -> ifOn(it -> transmit(it, peer, frame)));
    }

    @Override
    public int queuedBytes(long peer) {
      return queuedBytes.getOrDefault(peer, 0);
    }

    @Override
    public int radiosInRange() {
      return radiosInRange;
    }

    @Override
    public void setReliance(Reliance now) {
      reliance = now;
    }

    @Override
    public void setInTree(long peer, boolean inTree) {
      radioThread.execute(() -> ifOn(it -> it.neighbourhood.setInTree(peer, inTree)));
    }

    @Override
    public void setRooms(Rooms now) {
      radioThread.execute(
          () -> {
            rooms = now;
            ifOn(it -> it.neighbourhood.setRooms(rooms, now()));
          });
    }

    @Override
    public Surroundings surroundings() {
      return surroundings;
    }

    @Override
    public long holderOf(int room) {
      Map<Integer, Long> found = holders;
      return found == null ? NO_HOLDER : found.getOrDefault(room, HOLDER_EXPECTED);
    }

    @Override
    public void rejectHolder(long peer, int room) {
      radioThread.execute(() -> ifOn(it -> it.neighbourhood.rejectHolder(peer, room, now())));
    }

    @Override
    public boolean isLossless() {
      return mode == Mode.UNICAST;
    }

    @Override
    public int bytesPerSecondMax() {
      return mode == Mode.BROADCAST ? broadcastBytesPerSecond : Integer.MAX_VALUE;
    }

    @Override
    public void setPartition(OptionalInt name) {
      radioThread.execute(() -> partition = name);
    }

    @Override
    public void setDepth(OptionalInt now) {
      radioThread.execute(() -> depth = now);
    }

    @Override
    public void setProved(long peer, boolean proved) {
      if (!proved) radioThread.execute(() -> ifOn(it -> it.neighbourhood.expel(peer, now())));
    }

    private void transmit(On it, long peer, byte[] frame) {
      if (mode == Mode.UNICAST) it.neighbourhood.send(peer, frame, now());
      else if (isBroadcasting()) it.broadcaster.send(frame, now());
    }
  }

  private final class Reporter implements Neighbourhood.Observer {
    @Override
    public void came(long peer) {
      count();
      inbox.peerCame(unicast, peer);
    }

    @Override
    public void left(long peer) {
      count();
      queuedBytes.remove(peer);
      inbox.peerLeft(unicast, peer);
    }

    @Override
    public void heard(long peer, byte[] frame) {
      inbox.heard(unicast, peer, frame);
    }

    @Override
    public void queued(long peer, int bytes) {
      queuedBytes.put(peer, bytes);
    }

    @Override
    public void sightedOtherPartition() {
      inbox.sightedOtherPartition(broadcast);
    }

    @Override
    public void foundHolders(Map<Integer, Long> byRoom) {
      holders = byRoom;
    }

    private void count() {
      ifOn(it -> neighbours = it.neighbourhood.size());
    }
  }

  private final class Reports implements Radio.Listener {
    @Override
    public void switchedOn(boolean broadcasts) {
      switchedOff();
      Neighbourhood neighbourhood =
          new Neighbourhood(radio, codec, new Reporter(), () -> peersNumbered++, random, now());
      neighbourhood.setRooms(rooms, now());
      on = new On(neighbourhood, new ScanDuty(radio, now()), new Broadcaster(radio), broadcasts);
    }

    @Override
    public void switchedOff() {
      stop();
    }

    @Override
    public void sighted(Radio.Address address, byte[] presence, int signalDbm) {
      ifOn(it -> it.neighbourhood.sighted(address, presence, signalDbm, now()));
    }

    @Override
    public void overheard(byte[] frame) {
      if (isBroadcasting() && frame.length <= radio.broadcastMax())
        inbox.heard(broadcast, Link.EVERYONE, frame);
    }

    @Override
    public void broadcastDone() {
      ifOn(it -> it.broadcaster.done(now()));
    }

    @Override
    public void opened(Radio.Connection connection) {
      if (on == null) connection.close();
      else on.neighbourhood.opened(connection, now());
    }

    @Override
    public void received(Radio.Connection connection, byte[] bytes) {
      ifOn(it -> it.neighbourhood.received(connection, bytes, now()));
    }

    @Override
    public void written(Radio.Connection connection) {
      ifOn(it -> it.neighbourhood.written(connection, now()));
    }

    @Override
    public void closed(Radio.Connection connection) {
      ifOn(it -> it.neighbourhood.closed(connection, now()));
    }
  }
}
