package harbor.cli.role;

import java.nio.file.Files;
import java.nio.file.Path;

/** A venue in the folder f, as venue make leaves it, with each attendee's link in NAME.badge. */
final class PrintedVenue {
  static final String FILES = "f venue.conf attendees.csv";

  final String room;

  /**
   * @param settings lines of the venue file
   */
  PrintedVenue(Path folder, String... settings) throws Exception {
    Path conf = folder.resolve("venue.conf");
    Path csv = folder.resolve("attendees.csv");
    String given = String.join("\n", settings);
    Files.writeString(
        conf, "name = Fest\n" + (given.contains("gateways =") ? "" : "gateways = Hall\n") + given);
    Files.writeString(csv, "name\nana\nben\n");
    String venue = folder.resolve("f").toString();
    SmallVenue.harbor("venue", "make", venue, conf.toString(), csv.toString());
    room = SmallVenue.harbor("venue", "room", venue, "Lobby");
    for (String row : Files.readAllLines(folder.resolve("f/badges.csv"))) {
      String[] cells = row.split(",", 5);
      Files.writeString(folder.resolve(cells[1] + ".badge"), cells[4]);
    }
  }
}
