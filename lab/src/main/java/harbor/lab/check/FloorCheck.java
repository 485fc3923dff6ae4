package harbor.lab.check;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.FloorSpec;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Step;
import harbor.sync.link.Link.Medium;
import java.util.List;

/**
 * Guards against a lab that flatters: where one floor is the only way between nodes, a message
 * takes two hops to someone beyond the fringe.
 */
record FloorCheck(Evidence run, Findings findings) {
  /** Two hops take a round trip, less 10% at best. */
  private static final double TWO_HOPS_SECONDS_PER_RTT_MILLI = 0.0009;

  private static final double SLACK_METRES = 0.1;

  void check() {
    List<CellSpec> radios =
        run.scenario().cells().stream().filter(cell -> cell.medium() != Medium.INTERNET).toList();
    if (radios.size() != 1 || !run.scenario().steps(Step.Tune.class).isEmpty()) return;
    CellSpec cell = radios.get(0);
    FloorSpec floor = cell.floor();
    if (floor == null || nodesEverOnline(cell) > 1) return;
    double twoHops = cell.conditions().rttMillis() * TWO_HOPS_SECONDS_PER_RTT_MILLI;
    run.deliveries(0, run.end)
        .filter(pair -> pair.shownAt() - pair.sentAt() < twoHops)
        .filter(pair -> stayedApart(pair, floor.fringeMetres() + SLACK_METRES))
        .forEach(
            pair ->
                findings.broken(
                    Promise.LINKS_SHAPED, pair.id(), "reached", pair.reader(), "in one hop"));
  }

  private long nodesEverOnline(CellSpec floor) {
    return run.world.during(Double.NEGATIVE_INFINITY, run.end).stream()
        .flatMap(epoch -> epoch.outside(floor.id()))
        .distinct()
        .count();
  }

  private boolean stayedApart(Delivery pair, double metres) {
    Places places = run.world.places;
    if (!places.has(pair.sender()) || !places.has(pair.reader())) return false;
    double last = Math.ceil(Math.max(pair.sentAt(), pair.shownAt()));
    for (double t = Math.floor(pair.sentAt()); t <= last; t++) {
      if (places.of(pair.sender(), t).metresTo(places.of(pair.reader(), t)) <= metres) return false;
    }
    return true;
  }
}
