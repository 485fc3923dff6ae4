package harbor.cli.venue;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "room",
    description = {
      "Create a room, and print its id.",
      "Organisers have every right in it. For --kind invite, issue their badges first."
    })
final class CreateRoom extends Chore {
  @Parameters(index = "1", paramLabel = "NAME", description = "The room's name.")
  String name;

  @Option(names = "--topic", paramLabel = "TEXT", description = "The room's topic.")
  @Nullable String topic;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "public (the default), invite, or announcements: all join, organisers post.")
  RoomKind kind = RoomKind.PUBLIC;

  @Option(
      names = "--invite",
      paramLabel = "BADGE",
      converter = BadgeNumber.class,
      description = "Invite this badge, such as u17. May be repeated.")
  List<UserId> guests = new ArrayList<>();

  @Override
  void run(PrintWriter out) throws IOException, Refused {
    try (VenueFolder venue = new VenueFolder(path)) {
      EventId room = kind.create(venue, name, List.of());
      if (topic != null) venue.act(room, new Action.Configure(Setting.TOPIC, topic));
      Set<UserId> invited = new TreeSet<>(guests);
      if (kind == RoomKind.INVITE) invited.addAll(venue.organisers());
      for (UserId guest : invited) {
        venue.requireIssued(guest);
        venue.act(room, new Action.Invite(guest));
      }
      venue.save();
      out.println(room);
    }
  }
}
