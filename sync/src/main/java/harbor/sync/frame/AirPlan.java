package harbor.sync.frame;

import java.util.List;

/**
 * Which talk goes by Bluetooth broadcast. A root decides, and its tree passes that on.
 *
 * @param rooms those that are broadcast in the mode {@link Mode#BUSY_ROOMS}
 */
public record AirPlan(Mode mode, List<Integer> rooms) {
  public static final int ROOMS_MAX = 4;
  public static final AirPlan LISTENERS_FEED = new AirPlan(Mode.LISTENERS_FEED, List.of());
  public static final AirPlan ALL_ROOMS = new AirPlan(Mode.ALL_ROOMS, List.of());
  public static final AirPlan SILENT = new AirPlan(Mode.BUSY_ROOMS, List.of());

  public enum Mode {
    /** All talk is broadcast, and whoever hears that is a well. */
    LISTENERS_FEED,
    /** All talk is broadcast, and listeners are in the tree too: it is their way to history. */
    ALL_ROOMS,
    /** Talk takes the tree, but for a few rooms that many read. */
    BUSY_ROOMS
  }

  /** Whether everyone is in the tree, listener or not. */
  public boolean spansAll() {
    return mode != Mode.LISTENERS_FEED;
  }

  public boolean isSelective() {
    return mode == Mode.BUSY_ROOMS;
  }

  public boolean airs(int room) {
    return !isSelective() || rooms.contains(room);
  }
}
