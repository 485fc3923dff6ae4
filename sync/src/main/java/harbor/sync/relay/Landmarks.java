package harbor.sync.relay;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.frame.SplitMix;
import harbor.sync.link.Link;

/**
 * A <i>landmark</i> is a three-byte name for something that events must be carried to: a hub on the
 * link where it is spoken of, or a whole network on a faster medium.
 */
public final class Landmarks {
  private static final int NETWORK = 1 << 23;

  /** Wi-Fi peers that have not agreed on a name. Two networks that both have it need not touch. */
  public static final int UNNAMED_NETWORK = NETWORK;

  private Landmarks() {}

  static int ofHub(DeviceId hub, Link.Medium medium) {
    return (int) SplitMix.of(SplitMix.of(hub) + medium.ordinal()) & (NETWORK - 1);
  }

  /** The landmark of a Wi-Fi network, from the name that its nodes have agreed on. */
  public static int ofNetwork(int name) {
    return NETWORK | name;
  }

  static boolean isNetwork(int landmark) {
    return (landmark & NETWORK) != 0 || landmark == Item.Presence.INTERNET;
  }

  /** Breaks ties between nodes, the same way everywhere. */
  static boolean outranks(DeviceId one, DeviceId other) {
    return SplitMix.of(one) > SplitMix.of(other);
  }
}
