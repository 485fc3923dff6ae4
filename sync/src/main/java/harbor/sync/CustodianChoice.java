package harbor.sync;

import harbor.sync.held.Local;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.List;

/** Whom to ask for a receipt: one neighbour on each link. */
final class CustodianChoice {
  private final Local local;
  private final Ports ports;

  CustodianChoice(Local local, Ports ports) {
    this.local = local;
    this.ports = ports;
  }

  /** The hub first, since it must have the event to repair it; later anyone, as it may be lying. */
  List<Neighbour> choose(int tries) {
    List<Neighbour> chosen = new ArrayList<>();
    for (Port port : ports.all()) {
      List<Station> stations = new ArrayList<>(port.stations.values());
      stations.removeIf(station -> station.isIgnored() || (tries < 2 && station.isIdle()));
      if (stations.isEmpty()) continue;
      Station station = stations.get(local.random.nextInt(stations.size()));
      // Any other peer would have to fetch the event, on air that is short.
      if (tries < 4)
        station = stations.stream().filter(Station::isFeeder).findFirst().orElse(station);
      Neighbour custodian = station.hub();
      // In a quiet room a false hub is also the one heard last, so it takes a name that is real.
      if (custodian != null && tries >= 4 && tries % 2 == 0)
        custodian = station.lane.crowd.anyDependable(local.random);
      else if (custodian != null && tries > 0) custodian = enrolledInPlaceOf(custodian);
      if (custodian == null) custodian = station.lane.crowd.someone(local.random);
      if (custodian != null) chosen.add(custodian);
    }
    return chosen;
  }

  /** A name that is not enrolled is made up, or else its enrolment has yet to come. */
  private Neighbour enrolledInPlaceOf(Neighbour hub) {
    if (!local.holdings.trustedEnrolments(hub.device).isEmpty()) return hub;
    Neighbour other = hub.lane.crowd.anyDependable(local.random);
    return other != null ? other : hub;
  }
}
