package harbor.lab.scenario;

/**
 * What makes a Bluetooth cell a floor, on which range follows from distance.
 *
 * @param rangeMetres up to here the cell's loss applies
 * @param fringeMetres from the range to here, the loss rises in a straight line to 1
 * @param connects whether radios can dial connections as well as broadcast: the mode {@code both}
 * @param broadcastKbit what one node may broadcast; infinite if only its link limits that
 * @param broadcastMillis the least time from one broadcast of a node to its next
 */
public record FloorSpec(
    double rangeMetres,
    double fringeMetres,
    boolean connects,
    double broadcastKbit,
    double broadcastMillis) {}
