package harbor.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.cli.venue.NodeHistory;
import harbor.matrix.view.Ids;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write a room's history to a file, in the one true order.")
public final class ExportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DATA",
      description = "A node's data folder. It may be running.")
  Path data;

  @Parameters(index = "1", paramLabel = "ROOM", description = "The room's name, or its id.")
  String wanted;

  @Parameters(
      index = "2",
      paramLabel = "FILE",
      description = "A new file: JSON lines if its name ends in .jsonl, or else readable text.")
  Path file;

  @Override
  public Integer call() throws IOException {
    // Read before the copy is made: a catch-up that ends meanwhile must not vouch for the copy.
    LagFile.Lag lag = LagFile.read(data);
    try (NodeHistory node = new NodeHistory(data, DataFolder.venueOf(data))) {
      History history = node.history();
      Room room =
          find(
              node.store().creations().stream()
                  .map(each -> history.room(each.id()))
                  .filter(Objects::nonNull)
                  .toList());
      if (room.isSealed())
        throw new IOException("that room is end-to-end encrypted, so only its members can read it");
      List<String> warnings = doubtsAbout(node, data, lag);
      List<Item> items = new Transcript(history, node.store(), room).items();
      Format format = file.toString().endsWith(".jsonl") ? new JsonLines() : new PlainText();
      try (Writer out = Files.newBufferedWriter(file, UTF_8, StandardOpenOption.CREATE_NEW)) {
        out.write(format.heading(room, warnings) + "\n");
        for (Item item : items) out.write(format.line(item) + "\n");
      }
      PrintWriter out = spec.commandLine().getOut();
      out.printf(
          "Wrote %d messages to %s.%n", items.stream().filter(Item::isMessage).count(), file);
      warnings.forEach(warning -> spec.commandLine().getErr().println("Warning: " + warning));
    }
    return ExitCode.OK;
  }

  /** Why the history may be incomplete. */
  static List<String> doubtsAbout(NodeHistory node, Path data, LagFile.Lag lag) throws IOException {
    List<String> warnings = new ArrayList<>();
    boolean isStopped = lag == LagFile.Lag.STOPPED;
    if (lag == LagFile.Lag.BEHIND || (isStopped && node.wasRecovering())) {
      warnings.add("This node is still catching up, so messages may be missing.");
    } else if (isStopped && DataFolder.databaseUrl(data) != null) {
      warnings.add(
          "This folder's server is not in charge of the database, so it cannot tell whether messages are missing.");
    }
    int waiting = node.waitingCount();
    if (waiting > 0) {
      warnings.add(waiting + " events, of any room, wait for others that this node lacks.");
    }
    return warnings;
  }

  /** Anyone can make a room of any name, so an id comes first, and a name must be unique. */
  private Room find(List<Room> rooms) throws IOException {
    for (Room room : rooms) {
      if (wanted.equals(room.id().toString()) || wanted.equals(Ids.room(room.id()))) return room;
    }
    List<Room> named =
        rooms.stream().filter(each -> wanted.equalsIgnoreCase(each.setting(Setting.NAME))).toList();
    if (named.size() == 1) return named.get(0);
    throw new IOException(
        named.isEmpty()
            ? "this node knows no room '" + wanted + "', only: " + list(rooms)
            : "several rooms have that name, so give an id: " + list(named));
  }

  private static String list(List<Room> rooms) {
    return rooms.stream()
        .map(
            each ->
                "%s (%s, by %s)"
                    .formatted(
                        PlainText.nameOf(each), each.id(), each.creation().roomEvent().sender()))
        .collect(Collectors.joining(", "));
  }
}
