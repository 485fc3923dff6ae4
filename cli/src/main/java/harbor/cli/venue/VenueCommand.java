package harbor.cli.venue;

import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "venue",
    synopsisSubcommandLabel = "COMMAND",
    description = "Make a venue, its badges and its rooms.",
    footer = {
      "",
      "'make' does all that most venues need: see docs/organiser.md.",
      "Rooms and revocations are written to FOLDER/venue.events. Start any one node with",
      "--import on that file, or on a copy, and they spread from there."
    },
    subcommands = {
      Make.class,
      CheckNetwork.class,
      Init.class,
      IssueBadges.class,
      CreateRoom.class,
      Revoke.class,
      End.class,
      ListAll.class
    })
public final class VenueCommand implements Runnable {
  @Spec CommandSpec spec;

  @Override
  public void run() {
    throw new ParameterException(spec.commandLine(), "Missing command");
  }
}
