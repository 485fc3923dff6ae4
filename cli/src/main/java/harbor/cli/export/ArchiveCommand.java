package harbor.cli.export;

import harbor.cli.venue.NodeHistory;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.JoinRule;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "archive",
    description = "Write every public room as web pages, which need no server and no script.")
public final class ArchiveCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DATA",
      description = "The data folder of a gateway or a home server. It may be running.")
  Path data;

  @Parameters(index = "1", paramLabel = "FOLDER", description = "A new folder for the pages.")
  Path folder;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Such as Europe/Berlin. Default: this machine's.")
  ZoneId zone = ZoneId.systemDefault();

  /** The index is written last, so a folder that has one is whole. */
  @Override
  public Integer call() throws IOException {
    if (Files.exists(folder)) throw new IOException(folder + " already exists");
    Role role = DataFolder.deviceOf(data).enrolment().badge().role();
    if (role != Role.GATEWAY && role != Role.HOME)
      throw new IOException(data + " is a phone's, which holds only a part of the history");
    LagFile.Lag lag = LagFile.read(data);
    try (NodeHistory node = new NodeHistory(data, DataFolder.venueOf(data))) {
      History history = node.history();
      if (history.end() != null)
        throw new IOException(
            "the event was ended, so this node has deleted its history: restore a backup");
      List<String> warnings = ExportCommand.doubtsAbout(node, data, lag);
      ArchivePages pages =
          new ArchivePages(Files.createDirectories(folder), data.resolve(DataFolder.FILES), zone);
      String title = "Harbor";
      for (Placed creation : node.store().creations()) {
        Room room = history.room(creation.id());
        if (room == null || room.isSealed()) continue;
        List<Item> items = new Transcript(history, node.store(), room).items();
        if (room.joinRule() != JoinRule.PUBLIC) {
          // A desk's own room is such a one.
          if (items.isEmpty()) continue;
          spec.commandLine()
              .getErr()
              .printf(
                  "Warning: '%s' is left out, since it is not public now. To keep it, export %s.%n",
                  PlainText.nameOf(room), room.id());
          continue;
        }
        if (creation.roomEvent().sender().isVenue())
          title = Objects.requireNonNullElse(room.setting(Setting.EVENT), title);
        pages.add(room, history.isOfficial(room), items);
      }
      warnings.addAll(pages.warnings());
      spec.commandLine().getOut().println(pages.finish(title, warnings));
      warnings.forEach(warning -> spec.commandLine().getErr().println("Warning: " + warning));
    }
    return ExitCode.OK;
  }
}
