package harbor.lab.scenario;

import harbor.sync.link.Link;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One channel, and who stands in it at first. An internet cell is unicast, with the MTU of a
 * stream.
 *
 * @param pairs who is in range of whom; null if everyone in the cell is
 * @param floor null unless range follows from distance. The mode of a floor is broadcast, even
 *     where its radios can connect too
 */
public record CellSpec(
    String id,
    Link.Medium medium,
    Link.Mode mode,
    int mtu,
    List<String> nodes,
    @Nullable List<Pair> pairs,
    Conditions conditions,
    @Nullable FloorSpec floor) {

  public record Pair(String one, String other) {}

  public CellSpec {
    nodes = List.copyOf(nodes);
    pairs = pairs == null ? null : List.copyOf(pairs);
  }

  /** One that is no floor. */
  public CellSpec(
      String id,
      Link.Medium medium,
      Link.Mode mode,
      int mtu,
      List<String> nodes,
      @Nullable List<Pair> pairs,
      Conditions conditions) {
    this(id, medium, mode, mtu, nodes, pairs, conditions, null);
  }

  /** Whether its mode is {@code both}. */
  public boolean connects() {
    return floor != null && floor.connects();
  }
}
