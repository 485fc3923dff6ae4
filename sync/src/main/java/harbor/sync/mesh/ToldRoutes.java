package harbor.sync.mesh;

import harbor.sync.frame.Item;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The routes that one side of a connection has told the other, by ascending root. Each is one int,
 * as on the wire, since every change of a table goes through all of them for every peer.
 */
final class ToldRoutes {
  private static final int ROOT_SHIFT = 5;

  private int[] routes = {};
  private int size;

  int size() {
    return size;
  }

  Item.Route at(int index) {
    int route = routes[index];
    return new Item.Route(
        route >>> ROOT_SHIFT, route >>> 1 & Item.Route.UNREACHABLE, (route & 1) != 0);
  }

  Item.@Nullable Route to(int root) {
    int index = countBelow(root);
    return isAt(index, root) ? at(index) : null;
  }

  /** An unreachable one is forgotten. */
  void put(Item.Route route) {
    remove(route.root());
    if (route.distance() == Item.Route.UNREACHABLE) return;
    int index = countBelow(route.root());
    if (size == routes.length) routes = Arrays.copyOf(routes, size + 32);
    System.arraycopy(routes, index, routes, index + 1, size++ - index);
    routes[index] =
        route.root() << ROOT_SHIFT | route.distance() << 1 | (route.throughYou() ? 1 : 0);
  }

  void remove(int root) {
    int index = countBelow(root);
    if (isAt(index, root)) System.arraycopy(routes, index + 1, routes, index, --size - index);
  }

  void keepLowest(int count) {
    size = Math.min(size, count);
  }

  void clear() {
    size = 0;
  }

  private boolean isAt(int index, int root) {
    return index < size && routes[index] >>> ROOT_SHIFT == root;
  }

  private int countBelow(int root) {
    int index = Arrays.binarySearch(routes, 0, size, root << ROOT_SHIFT);
    return index >= 0 ? index : -1 - index;
  }
}
