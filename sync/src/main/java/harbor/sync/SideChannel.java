package harbor.sync;

import harbor.sync.frame.Item;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Datagrams that are no part of the history, such as files. They go behind all talk. */
public final class SideChannel {
  private static final int KIND = 64;

  /** The item's type, its kind and its length. */
  private static final int OVERHEAD_BYTES = 5;

  public final Timers timers;

  private final Ports ports;
  private BiConsumer<byte[], Neighbour> receiver = (datagram, from) -> {};

  SideChannel(Ports ports, Timers timers) {
    this.ports = ports;
    this.timers = timers;
  }

  public void receiveWith(BiConsumer<byte[], Neighbour> receiver) {
    this.receiver = receiver;
  }

  /** Those on which someone may answer, and would be heard. */
  public List<Lane> lanes() {
    List<Lane> lanes = new ArrayList<>();
    for (Port port : ports.all())
      for (LaneHandler handler : port.stations.values())
        if (!handler.isIgnored() && handler.lane.hasListeners()) lanes.add(handler.lane);
    return lanes;
  }

  public static int datagramBytesMax(Lane lane) {
    return lane.room() - OVERHEAD_BYTES;
  }

  public static int queuedBytes(Lane lane) {
    return lane.queuedBytes(Priority.BULK);
  }

  public static void send(Lane lane, byte[] datagram) {
    if (lane.isOpen()) lane.send(Priority.BULK, new Item.Extension(KIND, datagram));
  }

  /** Returns whether the item is one of these. */
  boolean take(Item.Extension item, Neighbour from) {
    if (item.kind() == KIND) receiver.accept(item.body(), from);
    return item.kind() == KIND;
  }
}
