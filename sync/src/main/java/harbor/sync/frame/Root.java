package harbor.sync.frame;

/**
 * What a tree of connections hangs from.
 *
 * @param name three bytes. All the wells of one network or partition share it
 */
public record Root(Rank rank, int name) {
  public static final Root NONE = new Root(Rank.NONE, 0);

  /** From the worst to the best. */
  public enum Rank {
    NONE,
    PHONE,
    GATEWAY,
    /** A node that has a source other than its connections. */
    WELL
  }

  public static Root well(int name) {
    return new Root(Rank.WELL, name);
  }

  public boolean isWell() {
    return rank == Rank.WELL;
  }

  public boolean leadsToServer() {
    return rank == Rank.GATEWAY || (isWell() && Item.Partition.isOfNetwork(name));
  }

  /** A Wi-Fi's wells go by an odd name on Bluetooth if their tree there hangs from a gateway. */
  public static int nameOfWifi(int name, boolean hasGateway) {
    return name & ~1 | (hasGateway ? 1 : 0);
  }

  public boolean isGatewaysWifi() {
    return isWell() && Item.Partition.isOfNetwork(name) && (name & 1) != 0;
  }

  /** Whether its wells have a stream, and no Wi-Fi. */
  public boolean isInternet() {
    return isWell() && name == Item.Partition.ofNetwork(Item.Presence.INTERNET).name();
  }

  /** Greater for the better root. All wells are equal, so that each node takes the nearest. */
  public int merit() {
    return rank.ordinal() << 24 | (isWell() ? 0 : name);
  }
}
