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

  /** Greater for the better root. All wells are equal, so that each node takes the nearest. */
  public int merit() {
    return rank.ordinal() << 24 | (isWell() ? 0 : name);
  }
}
