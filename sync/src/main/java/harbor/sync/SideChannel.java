package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Datagrams that are no part of the history, such as files. */
public final class SideChannel {
  /** What datagrams are about. Each travels as an extension of its own kind. */
  public enum Topic {
    /** These go behind all talk. */
    FILES(64, Priority.BULK),
    /** What each person has read, blocked and muted. */
    ACCOUNTS(70, Priority.BULK),
    /** What the servers hold that a cut must keep. */
    TIPS(65, Priority.CONTROL),
    /** Whether a home server is level itself. */
    STANDING(66, Priority.CONTROL),
    /** A gateway and a home server read each other's logs. */
    LOGS(67, Priority.CONTROL),
    /** Whether a stream takes full packets. */
    PROBE(68, Priority.LIVE),
    /** Which gateway's stream carries the venue's events. */
    CARRIER(69, Priority.CONTROL),
    /** Whether this gateway's does. */
    STANDBY(72, Priority.CONTROL),
    /** A server asks another for what new talk rests on. */
    NEEDS(71, Priority.CONTROL),

    /** On how many pages and phones an urgent announcement was shown. */
    SHOWINGS(80, Priority.CONTROL);

    private final int kind;
    private final Priority priority;

    Topic(int kind, Priority priority) {
      this.kind = kind;
      this.priority = priority;
    }
  }

  /** The item's type, its kind and its length. */
  private static final int OVERHEAD_BYTES = 5;

  public final Timers timers;

  private final Ports ports;
  private final Map<Topic, BiConsumer<byte[], Neighbour>> receivers = new EnumMap<>(Topic.class);

  SideChannel(Ports ports, Timers timers) {
    this.ports = ports;
    this.timers = timers;
  }

  /** For {@link Topic#FILES}. */
  public void receiveWith(BiConsumer<byte[], Neighbour> receiver) {
    receiveWith(Topic.FILES, receiver);
  }

  public void receiveWith(Topic topic, BiConsumer<byte[], Neighbour> receiver) {
    receivers.put(topic, receiver);
  }

  /** Those that are near, once for each of the {@link #lanes} on which they are. */
  public List<Neighbour> neighbours() {
    List<Neighbour> near = new ArrayList<>();
    for (Lane lane : lanes()) near.addAll(NeighbourCounter.nearOn(lane));
    return near;
  }

  /** Whether or not anything has been heard on them. */
  public List<Lane> streams() {
    return ports.lanes(handler -> handler.lane.isStream());
  }

  /** Those on which someone may answer, and would be heard. */
  public List<Lane> lanes() {
    return ports.lanes(handler -> !handler.isIgnored() && handler.lane.hasListeners());
  }

  public static int datagramBytesMax(Lane lane) {
    return lane.room() - OVERHEAD_BYTES;
  }

  /** For {@link Topic#FILES}, which must not hold up talk on a thin line. */
  public static int bulkDatagramBytesMax(Lane lane) {
    return lane.bulkItemBytesMax() - OVERHEAD_BYTES;
  }

  public static int queuedBytes(Lane lane) {
    return lane.queuedBytes(Priority.BULK);
  }

  /** For {@link Topic#FILES}. */
  public static void send(Lane lane, byte[] datagram) {
    send(Topic.FILES, lane, datagram);
  }

  public static void send(Topic topic, Lane lane, byte[] datagram) {
    if (lane.isOpen()) lane.send(topic.priority, new Item.Extension(topic.kind, datagram));
  }

  /** Returns whether the item is one of these. */
  boolean take(Item.Extension item, Neighbour from) {
    for (Topic topic : Topic.values()) {
      if (item.kind() != topic.kind) continue;
      receivers.getOrDefault(topic, (datagram, sender) -> {}).accept(item.body(), from);
      return true;
    }
    return false;
  }
}
