package harbor.cli.venue;

import static java.util.Objects.requireNonNull;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.plan.PosterPlan;
import harbor.node.poster.Lot;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Shares out the numbers for the poster: to each server, a lot for each of its witnesses. */
final class PosterLots {
  private static final int WITNESSES_MAX = 4;

  /** The others link through these. */
  private static final int CABLED_GATEWAYS = 2;

  /** Everyone may come to one server, which may reach only some witnesses, and be killed. */
  private static final int CAPS_A_SERVER = 2;

  private static final int SPARE_A_SERVER = 400;

  private PosterLots() {}

  /** Adds lots for new servers and a higher cap. None is ever taken back. */
  static void complete(Plan plan, VenueFolder venue, Allotment allotment) throws IOException {
    PosterPlan poster = requireNonNull(plan.poster());
    List<UserId> homes = serversOf(Role.HOME, plan, allotment);
    List<UserId> gateways = serversOf(Role.GATEWAY, plan, allotment);
    List<UserId> servers = new ArrayList<>(gateways);
    servers.addAll(homes);
    DeskRanges ranges = venue.desks();
    List<Shortfall> shortfalls = new ArrayList<>();
    int inService = 0;
    for (UserId issuer : servers) {
      List<UserId> witnesses = witnessesOf(issuer, homes, gateways, servers);
      int wanted = (CAPS_A_SERVER * poster.cap() + SPARE_A_SERVER) / witnesses.size();
      for (UserId witness : witnesses) {
        int held = sizeOf(ranges, issuer, witness);
        inService += held;
        if (held < wanted) shortfalls.add(new Shortfall(issuer, witness, held, wanted));
      }
    }
    // A third stays for later attendees, desks and servers.
    int free = ranges.lowest() - venue.register().entries().size();
    long budget = 2L * (free + inService) / 3;
    if (budget < poster.cap())
      throw poster
          .place()
          .mistake("the venue has numbers for only " + budget + " more people: lower poster-cap");
    double share =
        Math.min(
            1,
            budget / (double) (servers.size() * (CAPS_A_SERVER * poster.cap() + SPARE_A_SERVER)));
    for (Shortfall each : shortfalls) {
      int more = (int) (share * each.wanted()) - each.held();
      int fits = Math.min(more, (ranges.lowest() - venue.register().entries().size()) / 2);
      if (fits > 0) ranges.addLot(each.issuer(), each.witness(), fits);
    }
  }

  private record Shortfall(UserId issuer, UserId witness, int held, int wanted) {}

  static List<Lot> of(UserId server, VenueFolder venue) {
    List<Lot> lots = new ArrayList<>();
    for (DeskRanges.Entry each : venue.desks().entries()) {
      UserId witness = each.witness();
      if (witness != null && each.issuer().equals(server))
        lots.add(Lot.certify(venue.organiser(), server, witness, each.range()));
    }
    return lots;
  }

  private static List<UserId> serversOf(Role role, Plan plan, Allotment allotment) {
    List<Holder> holders = plan.holders();
    return holders.stream().filter(each -> each.role() == role).map(allotment::userOf).toList();
  }

  /** A home server, the gateways that all link through, and those that follow it in the list. */
  private static List<UserId> witnessesOf(
      UserId issuer, List<UserId> homes, List<UserId> gateways, List<UserId> servers) {
    List<UserId> candidates = new ArrayList<>(homes.subList(0, Math.min(1, homes.size())));
    candidates.addAll(gateways.subList(0, Math.min(CABLED_GATEWAYS, gateways.size())));
    int at = servers.indexOf(issuer);
    candidates.addAll(servers.subList(at, servers.size()));
    candidates.addAll(servers.subList(0, at));
    candidates.removeIf(issuer::equals);
    return candidates.stream().distinct().limit(WITNESSES_MAX).toList();
  }

  private static int sizeOf(DeskRanges ranges, UserId issuer, UserId witness) {
    return ranges.entries().stream()
        .filter(each -> each.issuer().equals(issuer) && witness.equals(each.witness()))
        .mapToInt(each -> each.range().size())
        .sum();
  }
}
