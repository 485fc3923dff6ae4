package harbor.lab.fuzz;

import java.util.List;

/**
 * A cell as it is when nothing is wrong with it.
 *
 * @param nodes who stands in it
 * @param ranges sets of nodes that all reach each other in it
 * @param channelKbit infinite on the internet
 */
record Area(
    String id,
    String kind,
    List<String> nodes,
    List<List<String>> ranges,
    Figures figures,
    double channelKbit) {
  boolean isRadio() {
    return !kind.equals("internet");
  }
}
