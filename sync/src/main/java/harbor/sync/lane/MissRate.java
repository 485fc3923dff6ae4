package harbor.sync.lane;

/** How much of a broadcast lane's talk does not reach this node at the first attempt. */
public final class MissRate {
  private static final double OUT_OF_RANGE_SHARE = 0.5;
  private static final double SECOND_HAND_SHARE_MAX = 0.33;

  private final Lane lane;
  private double share = 0.12;
  private double secondHandShare = share;

  MissRate(Lane lane) {
    this.lane = lane;
  }

  public double share() {
    return share;
  }

  /** No radio loses so many: this node does not hear the authors. */
  public boolean isOutOfRange() {
    return share > OUT_OF_RANGE_SHARE;
  }

  /** Whether much of the talk reaches this node only by way of its parent. */
  public boolean missesAuthors() {
    return !lane.isHurried() && secondHandShare > SECOND_HAND_SHARE_MAX;
  }

  public void note(Arrival arrival, boolean fromParent) {
    if (lane.isCongested()) return;
    boolean missed = arrival.repaired();
    boolean secondHand = missed || (fromParent && arrival.hops() > 1);
    secondHandShare +=
        ((secondHand ? 1 : 0) - secondHandShare) / Math.max(32, lane.traffic.count());
    // Repairs come in runs, so in a rush the memory must be longer than one of those.
    share += ((missed ? 1 : 0) - share) / Math.max(48, lane.traffic.count());
  }
}
