package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.Bundle;
import harbor.node.link.badge.BadgeLink;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The organiser's files in one folder, and the commands that work on them, run in this process. */
public record Organiser(Path folder) {
  public Path fest() {
    return folder.resolve("fest");
  }

  public Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  public String make(int exitCode, String venueFile, Path list) throws IOException {
    return venue(exitCode, "make", write("venue.conf", venueFile).toString(), list.toString());
  }

  public String venue(int exitCode, String chore, String... arguments) {
    List<String> command = new ArrayList<>(List.of("venue", chore, fest().toString()));
    command.addAll(List.of(arguments));
    return harbor(exitCode, command.toArray(String[]::new));
  }

  public static String harbor(int exitCode, String... command) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    int exited = Harbor.commandLine().setOut(out).setErr(out).execute(command);
    assertThat(exited).as(said.toString()).isEqualTo(exitCode);
    return said.toString().strip();
  }

  /** In the order of the list. */
  public List<PrintedBadge> badges() throws IOException {
    return Files.readAllLines(fest().resolve("badges.csv")).stream()
        .skip(1)
        .map(row -> requireNonNull(BadgeLink.find(row)).printed())
        .toList();
  }

  /** What a node holds that has imported the venue's events. */
  public History node() throws IOException {
    Bundle bundle = Bundle.read(fest().resolve("venue.events"));
    History node =
        new History(
            bundle.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    bundle.events().forEach(node::add);
    return node;
  }

  /** By name, as that node has them. */
  public Map<String, Room> rooms() throws IOException {
    History node = node();
    Map<String, Room> rooms = new LinkedHashMap<>();
    for (Event each : Bundle.read(fest().resolve("venue.events")).events()) {
      Room room = each.kind() == Kind.CREATE ? node.room(each.id()) : null;
      if (room != null) assertThat(rooms.put(requireNonNull(room.setting("name")), room)).isNull();
    }
    return rooms;
  }
}
