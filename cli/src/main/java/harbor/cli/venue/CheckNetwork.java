package harbor.cli.venue;

import harbor.cli.venue.check.Finding;
import harbor.cli.venue.check.NetworkCheck;
import harbor.cli.venue.plan.Plan;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-network",
    description = {
      "Say what the venue's network blocks, and what to ask the venue for.",
      "Start the servers, join the attendees' Wi-Fi, and give the same files as to 'make'."
    })
final class CheckNetwork extends Chore {
  @Parameters(index = "1", paramLabel = "VENUE_FILE", description = "Like examples/venue.conf.")
  Path venueFile;

  @Parameters(index = "2", paramLabel = "CSV", description = "Like examples/attendees.csv.")
  Path csv;

  @Override
  void run(PrintWriter out) throws IOException {
    Plan plan = Plan.read(venueFile, csv, note -> {});
    if (plan.gatewayHosts().isEmpty())
      throw new IOException("give the gateways' addresses in " + venueFile + ": gateway-addresses");
    Venue venue;
    try (VenueFolder folder = new VenueFolder(path)) {
      venue = folder.venue();
    }
    List<Finding> findings = new NetworkCheck(plan, venue).run();
    for (Finding each : findings) out.printf("%-8s %s%n", each.verdict(), each.fact());
    List<String> requests =
        findings.stream().map(Finding::remedy).filter(each -> !each.isEmpty()).distinct().toList();
    out.println(requests.isEmpty() ? "\nThere is nothing to ask the venue for." : "\nWhat to do:");
    for (String each : requests) out.println("- " + each);
    out.flush();
    if (findings.stream().anyMatch(each -> each.verdict() == Finding.Verdict.BLOCKED))
      throw new IOException("something that Harbor needs is blocked here");
  }
}
