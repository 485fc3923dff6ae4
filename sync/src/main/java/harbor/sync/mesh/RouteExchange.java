package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Priority;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this node and one peer have told each other of their routes. Only changes are sent.
 *
 * <p>A backlog of them goes at one frame a round trip, the lowest names first. When a crowd meets,
 * most roots are soon unseated by lower ones, and so need never be told.
 *
 * <p>Links may flap, and a stranger may lie. Routes that are half told are worse than none, so one
 * who has too many changes to tell takes back everything, and is an orphan until things are calm.
 */
final class RouteExchange {
  private static final int CHANGES_MAX = 6 * RouteTable.ROOTS_MAX;
  private static final long CHANGES_SPAN_MILLIS = 300_000;

  private final MeshPeer meshPeer;
  private final Lane lane;
  private final SyncContext context;
  private final RouteTable table;
  private final ToldRoutes heard = new ToldRoutes();
  private final ToldRoutes told = new ToldRoutes();
  private final DecayingCounter changesTold;
  private final DecayingCounter changesHeard;
  private final Timers.Alarm tell;
  private final Runnable onChange;
  private boolean open;
  private boolean hushed;
  private long calmAt;
  private long nextFrameAt = Timers.LONG_AGO;

  RouteExchange(MeshPeer meshPeer, SyncContext context, RouteTable table, Runnable onChange) {
    this.meshPeer = meshPeer;
    this.lane = meshPeer.lane;
    this.context = context;
    this.table = table;
    this.changesTold = new DecayingCounter(context.timers, CHANGES_SPAN_MILLIS);
    this.changesHeard = new DecayingCounter(context.timers, CHANGES_SPAN_MILLIS);
    this.onChange = onChange;
    this.tell = context.timers.alarm(this::tell);
  }

  /** Either side may open it, and then both tell. */
  void open() {
    open = true;
  }

  boolean isOpen() {
    return open;
  }

  /**
   * None if it could not be told of the choice, or if it has said more than an honest peer would.
   */
  ToldRoutes offers() {
    boolean raving = changesHeard.count() > 1.5 * CHANGES_MAX;
    return hushed || raving ? new ToldRoutes() : heard;
  }

  Item.@Nullable Route heard(int root) {
    return heard.to(root);
  }

  void take(Item.Routes routes) {
    open = true;
    changesHeard.add(routes.routes().size());
    if (routes.routes().isEmpty()) heard.clear();
    for (Item.Route route : routes.routes()) {
      heard.put(route);
      heard.keepLowest(2 * RouteTable.ROOTS_MAX);
    }
  }

  /** Routes are worth another try only if there is talk to send along them. */
  void noteTalk() {
    if (!hushed || context.timers.now() < calmAt) return;
    hushed = false;
    onChange.run();
  }

  void startOver() {
    heard.clear();
    told.clear();
  }

  /** The peer does not act on what it was told of this root, and may never have heard it. */
  void repeat(int root) {
    told.remove(root);
  }

  /**
   * A new parent or a lost route is told at once, and a mere change of distance can wait for
   * company.
   */
  void tableChanged() {
    if (!open || hushed) return;
    List<Integer> untold = untold();
    if (untold.isEmpty()) return;
    long roundTrip = lane.repeatRoundTripMillis();
    long wait =
        untold.stream().anyMatch(this::isPressing)
            ? roundTrip / 8
            : context.about(10.0 * roundTrip);
    tell.within(Math.max(wait, nextFrameAt - context.timers.now()));
  }

  private void tell() {
    if (!lane.isOpen()) return;
    // They would be stale by the time that they left.
    if (lane.channel.isCongested() && lane.queuedBytes(Priority.LIVE) > 0) {
      tell.after(lane.roundTripMillis() / 2);
      return;
    }
    int perItem = Math.min(255, (lane.room() - 3) / Item.Route.BYTES);
    List<Integer> untold = untold();
    if (untold.isEmpty()) return;
    List<Integer> roots = List.copyOf(untold.subList(0, Math.min(untold.size(), perItem)));
    changesTold.add(roots.size());
    if (changesTold.count() > CHANGES_MAX) {
      told.clear();
      hushed = true;
      calmAt = context.timers.now() + context.about(2.0 * CHANGES_SPAN_MILLIS);
      lane.send(Priority.LIVE, tellOf(List.of()));
      onChange.run();
      return;
    }
    lane.send(Priority.LIVE, tellOf(roots));
    if (untold.size() > perItem) nextFrameAt = context.timers.now() + lane.repeatRoundTripMillis();
    tableChanged();
  }

  private Item tellOf(List<Integer> roots) {
    List<Item.Route> routes = new ArrayList<>();
    for (int root : roots) {
      Item.Route route = current(root);
      told.put(route);
      routes.add(route);
    }
    return new Item.Routes(routes);
  }

  /** Ascending. */
  private List<Integer> untold() {
    List<Integer> roots = new ArrayList<>();
    int next = 0;
    for (RouteTable.Route route : table.ascending()) {
      while (next < told.size() && told.at(next).root() < route.root())
        roots.add(told.at(next++).root());
      boolean wasTold = next < told.size() && told.at(next).root() == route.root();
      if (!wasTold || !told.at(next++).equals(toTell(route))) roots.add(route.root());
    }
    while (next < told.size()) roots.add(told.at(next++).root());
    return roots;
  }

  private boolean isPressing(int root) {
    Item.Route before = told.to(root);
    return before == null
        || table.to(root) == null
        || before.throughYou() != current(root).throughYou();
  }

  private Item.Route current(int root) {
    RouteTable.Route route = table.to(root);
    return route == null ? new Item.Route(root, Item.Route.UNREACHABLE, false) : toTell(route);
  }

  private Item.Route toTell(RouteTable.Route route) {
    return new Item.Route(route.root(), route.distance(), route.parent() == meshPeer);
  }
}
