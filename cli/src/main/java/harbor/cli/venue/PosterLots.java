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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Shares out the numbers for the poster: to each server, a lot for each of its witnesses. */
final class PosterLots {
  private static final int WITNESSES_MAX = 4;

  /** The others link through these. */
  private static final int CABLED_GATEWAYS = 2;

  /** Everyone may come to one server, which may reach only some witnesses, and be killed. */
  private static final int CAPS_A_SERVER = 2;

  private static final int SPARE_A_SERVER = 400;

  /** A lot that is split among witnesses is of no use below this. */
  private static final int LOT_MIN = 16;

  private PosterLots() {}

  /**
   * Adds lots for new servers and a higher cap. None is ever taken back, so all that were ever
   * given count against the budget.
   */
  static void complete(Plan plan, VenueFolder venue, Allotment allotment, Consumer<String> notes)
      throws IOException {
    PosterPlan poster = requireNonNull(plan.poster());
    List<UserId> homes = serversOf(Role.HOME, plan, allotment);
    List<UserId> gateways = serversOf(Role.GATEWAY, plan, allotment);
    List<UserId> servers = new ArrayList<>(gateways);
    servers.addAll(homes);
    DeskRanges ranges = venue.desks();
    int given = sizeOf(ranges, lot -> true);
    // A third stays for later attendees, desks and servers.
    int budget = 2 * (ranges.lowest() - venue.register().entries().size() + given) / 3;
    if (Math.max(given, budget) < poster.cap())
      throw poster
          .place()
          .mistake("the venue has numbers for only " + budget + " more people: lower poster-cap");
    int wanted = CAPS_A_SERVER * poster.cap() + SPARE_A_SERVER;
    ToIntFunction<UserId> held =
        issuer ->
            sizeOf(ranges, lot -> lot.issuer().equals(issuer) && servers.contains(lot.witness()));
    // Until a round adds nothing, so that the next run finds nothing to add either.
    for (int before = -1; before < given; given = sizeOf(ranges, lot -> true)) {
      before = given;
      List<Shortfall> lacking = new ArrayList<>();
      for (UserId issuer : servers) {
        List<UserId> witnesses = witnessesOf(issuer, homes, gateways, servers);
        int even = (wanted - held.applyAsInt(issuer)) / witnesses.size();
        for (UserId witness : witnesses) {
          // It may be the only witness that the server reaches.
          int own =
              wanted / (2 * WITNESSES_MAX)
                  - sizeOf(
                      ranges, lot -> lot.issuer().equals(issuer) && witness.equals(lot.witness()));
          lacking.add(new Shortfall(issuer, witness, Math.max(0, Math.max(even, own))));
        }
      }
      int total = lacking.stream().mapToInt(Shortfall::numbers).sum();
      double share = Math.min(1, Math.max(0, budget - given) / (double) Math.max(1, total));
      for (Shortfall each : lacking) {
        int size = (int) (share * each.numbers());
        if (size >= LOT_MIN) ranges.addLot(each.issuer(), each.witness(), size);
      }
    }
    for (Holder server : plan.holders()) {
      int numbers = server.isPerson() ? wanted : held.applyAsInt(allotment.userOf(server));
      if (numbers < poster.cap())
        notes.accept(
            "By the poster, %s can admit only %d people, since the venue has few badge numbers left."
                .formatted(server.name(), numbers));
    }
  }

  private record Shortfall(UserId issuer, UserId witness, int numbers) {}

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

  private static int sizeOf(DeskRanges ranges, Predicate<DeskRanges.Entry> isCounted) {
    return ranges.entries().stream()
        .filter(each -> each.witness() != null && isCounted.test(each))
        .mapToInt(each -> each.range().size())
        .sum();
  }
}
