package harbor.cli.venue;

import harbor.room.event.Revocation;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

@Command(
    name = "end",
    description = {
      "End the event: every node that hears of it deletes its history. This cannot be undone.",
      "It asks twice. Run 'harbor archive' first for what you want to keep."
    })
final class End extends Chore {
  @Override
  void run(PrintWriter out) throws IOException {
    try (VenueFolder venue = new VenueFolder(path)) {
      Confirmation.require(
          "Every server, phone and browser will delete all messages and names, and take no more.",
          "end the event",
          out);
      venue.dropCarried(event -> true);
      venue.add(Revocation.ending(venue.organiser(), System.currentTimeMillis()));
      venue.save();
      out.printf(
          "The event ends once a node imports %s. Leave the servers running, so that phones hear of it.%n"
              + "Names are still in this folder, and messages in backups and exports: delete those yourself.%n",
          venue.eventsFile());
    }
  }
}
