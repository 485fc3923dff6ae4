package harbor.sync;

import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.List;

/** Whom to ask for a receipt: one neighbour on each link. */
final class CustodianChoice {
  private final SyncContext context;
  private final Ports ports;

  CustodianChoice(SyncContext context, Ports ports) {
    this.context = context;
    this.ports = ports;
  }

  /** The hub first, since it must have the event to repair it; later anyone, as it may be lying. */
  List<Neighbour> choose(int tries) {
    List<Neighbour> chosen = new ArrayList<>();
    for (Port port : ports.all()) {
      List<LaneHandler> stations = new ArrayList<>(port.stations.values());
      stations.removeIf(handler -> handler.isIgnored() || (tries < 2 && handler.isIdle()));
      stations.removeIf(CustodianChoice::standsBy);
      if (stations.isEmpty()) continue;
      LaneHandler handler = stations.get(context.random.nextInt(stations.size()));
      // Any other peer would have to fetch the event, on air that is short.
      if (tries < 4)
        handler = stations.stream().filter(this::getsTheEventAnyway).findFirst().orElse(handler);
      Neighbour custodian = handler.hub();
      // In a quiet room a false hub is also the one heard last, so it takes a name that is real.
      if (custodian != null && tries >= 4 && tries % 2 == 0)
        custodian = handler.lane.neighbourTable.anyDependable(context.random);
      else if (custodian != null && tries > 0) custodian = enrolledInPlaceOf(custodian);
      if (custodian == null) custodian = handler.lane.neighbourTable.someone(context.random);
      if (custodian != null) chosen.add(custodian);
    }
    return chosen;
  }

  private boolean getsTheEventAnyway(LaneHandler handler) {
    Lane lane = handler.lane;
    return handler.isFeeder() || (lane.isStream() && ports.isOnTrunk(lane.link, lane.peer));
  }

  private static boolean standsBy(LaneHandler handler) {
    Neighbour peer = handler.lane.neighbourTable.lastHeard();
    return peer != null && peer.isStandby();
  }

  /** A name that is not enrolled is made up, or else its enrolment has yet to come. */
  private Neighbour enrolledInPlaceOf(Neighbour hub) {
    if (!context.holdings.trustedEnrolments(hub.device).isEmpty()) return hub;
    Neighbour other = hub.lane.neighbourTable.anyDependable(context.random);
    return other != null ? other : hub;
  }
}
