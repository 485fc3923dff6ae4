package harbor.cli.venue;

import harbor.cli.venue.plan.Plan;
import harbor.room.Refused;
import harbor.room.event.Event;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "make",
    description = {
      "Make the rooms, the badges and each server's set-up, from two files.",
      "Run it again when they change: it adds only what is new."
    })
final class Make extends Chore {
  @Parameters(index = "1", paramLabel = "VENUE_FILE", description = "Like examples/venue.conf.")
  Path venueFile;

  @Parameters(index = "2", paramLabel = "CSV", description = "Like examples/attendees.csv.")
  Path csv;

  // Lets the file's topic replace one from the app where no server runs from the venue's folder. It
  // is off because only the organiser knows where a node's data is. Give it when the command's
  // note asks for it. There is no figure for the gain. See
  // journal/bug-n92-venue-make-loses-to-the-app.md.
  @Option(
      names = "--history",
      paramLabel = "DATA",
      description = {
        "A gateway's data folder, so that a changed topic replaces one that was set in the app.",
        "Default: those of the servers that were started in FOLDER/setup."
      })
  @Nullable Path data;

  /** What is handed out follows from what was saved before it, so a kill anywhere is harmless. */
  @Override
  void run(PrintWriter out) throws IOException, Refused {
    List<String> notes = new ArrayList<>();
    Plan plan = Plan.read(venueFile, csv, notes::add);
    if (!VenueFolder.exists(path)) VenueFolder.create(path, VenueFolder.USUAL_FOUNDER_NAME);
    try (VenueFolder venue = new VenueFolder(path)) {
      Allotment allotment = Allotment.of(plan.holders(), venue, notes::add);
      venue.enter(allotment.fresh());
      Set<Event> earlier = Set.copyOf(venue.events());
      int newRooms = new RoomKeeper(venue, allotment, notes::add).follow(plan);
      new OverruledSettings(venue, earlier, notes::add).repeatAll(path, data);
      GatewayRoll.complete(venue, allotment.badges().values());
      venue.save();
      out.printf(
          "%s: %d rooms (%d new), %d badges (%d new).%n",
          plan.name(),
          plan.rooms().size(),
          newRooms,
          plan.holders().size(),
          allotment.fresh().size());
      new Handouts(path, plan, venue, allotment).write(out);
      if (venue.organisers().isEmpty()) {
        notes.add("Nobody can post announcements: give someone the role organiser in " + csv + ".");
      }
      notes.forEach(note -> out.println("Note: " + note));
      out.println("Keep " + path + " secret, and back it up: it can issue any badge.");
    }
  }
}
