package harbor.cli.venue;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For the commands that can replace a badge. See {@link Handover}. */
final class HandoverOptions {
  // Shows what was done in the app where no node on this machine uses the venue's folder. It is off
  // because only the organiser knows where a node's data is. Give it when the command's note asks
  // for it. There is no figure for the gain. See journal/venue-folder-and-the-app.md.
  @Option(
      names = "--history",
      paramLabel = "DATA",
      description = {
        "A server's data folder, from which a replacement badge gets its bans and levels.",
        "Default: that of a node which runs in FOLDER, imports from it, or was named before."
      })
  @Nullable Path data;

  // Replaces a badge by a history that is out of date, or by the file alone. It is off because that
  // can lift a ban or undo a demotion. Turn it on before the doors open, or if the badge cannot
  // wait. There is no figure for the gain. See journal/venue-folder-and-the-app.md.
  @Option(
      names = "--force",
      description = "Replace badges even if the latest bans and demotions may not be known.")
  boolean force;
}
