package harbor.lab.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Groups of nodes that reach each other, over any number of hops: a union-find. */
final class Islands {
  private static final class Place {
    private Place parent = this;

    Place root() {
      Place place = this;
      while (place.parent != place) {
        place.parent = place.parent.parent;
        place = place.parent;
      }
      return place;
    }
  }

  private final Map<String, Place> places = new HashMap<>();

  void join(Collection<String> nodes) {
    Place root = null;
    for (String node : nodes) {
      if (root == null) root = place(node).root();
      else place(node).root().parent = root;
    }
  }

  boolean together(String one, String other) {
    Place here = places.get(one);
    Place there = places.get(other);
    return here != null && there != null && here.root() == there.root();
  }

  private Place place(String node) {
    return places.computeIfAbsent(node, unused -> new Place());
  }
}
