package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.cli.venue.plan.CertificateFolder;
import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.HostNames;
import harbor.cli.venue.plan.Plan;
import harbor.node.folder.PrivateFiles;
import harbor.node.poster.PosterRules;
import harbor.room.Refused;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "make",
    description = {
      "Make the rooms, the badges and each server's set-up, from two files.",
      "Run it again when they change: it adds only what is new."
    })
final class Make extends Chore {
  private static final int NOTES_SHOWN = 50;

  @Parameters(index = "1", paramLabel = "VENUE_FILE", description = "Like examples/venue.conf.")
  Path venueFile;

  @Parameters(
      index = "2",
      paramLabel = "CSV",
      description = "Like examples/attendees.csv, or a ticket shop's export as CSV or XLSX.")
  Path csv;

  @Mixin HandoverOptions handover = new HandoverOptions();

  /** What is handed out follows from what was saved before it, so a kill anywhere is harmless. */
  @Override
  void run(PrintWriter out) throws IOException, Refused {
    List<String> notes = new ArrayList<>();
    Plan plan = Plan.read(venueFile, csv, notes::add);
    CertificateFolder certificate = plan.certificate();
    if (certificate != null) certificate.check(new HostNames(plan).certificateNames(), notes::add);
    out.printf(
        "Read %d people and %d rooms.%n",
        plan.holders().stream().filter(Holder::isPerson).count(), plan.rooms().size());
    out.flush();
    if (!VenueFolder.exists(path)) VenueFolder.create(path, VenueFolder.USUAL_FOUNDER_NAME);
    try (VenueFolder venue = new VenueFolder(path);
        LiveVenue live = LiveVenue.open(path, venue, handover.data, notes::add)) {
      venue.requireNotEnded();
      if (live.data() == null && !venue.desks().desks().isEmpty())
        notes.add(
            "No server's history is at hand. If a desk has issued badges, run this again with --history.");
      Allotment allotment = Allotment.of(plan, venue, live.history(), notes::add);
      venue.enter(allotment.fresh());
      RoomKeeper keeper = new RoomKeeper(venue, live, allotment, notes::add);
      int newRooms = keeper.follow(plan);
      if (handover.data != null) keeper.noteWhatStays();
      new Handover(venue, live, new Confirmation(out), notes::add)
          .toAll(List.copyOf(allotment.replacements().values()), handover.force);
      GatewayRoll.complete(venue, allotment.badges().values());
      for (Holder each : plan.holders())
        if (plan.desks().contains(each.key())) venue.desks().add(allotment.userOf(each));
      if (plan.poster() != null) PosterLots.complete(plan, venue, allotment, notes::add);
      venue.dropCarried(live::isErased);
      venue.save();
      out.printf(
          "%s: %d rooms (%d new), %d badges (%d new).%n",
          plan.name(),
          plan.rooms().size(),
          newRooms,
          plan.holders().size(),
          allotment.fresh().size());
      new Handouts(path, plan, venue, allotment, PosterRules.in(live.history())).write(out);
      if (venue.organisers().isEmpty()) {
        notes.add(
            "Nobody can post announcements: write organisers = NAME OR EMAIL in "
                + venueFile
                + ".");
      }
      show(notes, out);
      out.println("Keep " + path + " secret, and back it up: it can issue any badge.");
    }
  }

  /** The last are about the venue, and those before them about single rows. */
  private void show(List<String> notes, PrintWriter out) throws IOException {
    Path file = path.resolve("notes.txt");
    int hidden = Math.max(0, notes.size() - NOTES_SHOWN);
    notes.subList(hidden, notes.size()).forEach(note -> out.println("Note: " + note));
    if (hidden == 0) {
      Files.deleteIfExists(file);
      return;
    }
    PrivateFiles.write(file, (String.join("\n", notes) + "\n").getBytes(UTF_8));
    out.printf("Note: There are %d more notes. %s has them all.%n", hidden, file);
  }
}
