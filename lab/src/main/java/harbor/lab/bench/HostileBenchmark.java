package harbor.lab.bench;

import harbor.lab.setup.CredulousNotary;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ten badges spend their allowances on a {@link HostileGraph}, against a node that holds a whole
 * conference. The node is a {@link BesiegedNode}, in a process of its own with a limited heap.
 */
public final class HostileBenchmark {
  private static final int BADGES = 10;
  private static final int EVENTS_PER_PERSON = 67;

  private final PrintStream out;
  private final int heapMiB;
  private final Past past;
  private final List<Device> badges;

  public HostileBenchmark(PrintStream out, int events, int heapMiB) {
    this.out = out;
    this.heapMiB = heapMiB;
    past = new Past(Math.max(100, events / EVENTS_PER_PERSON), events);
    badges = Stream.generate(past.conference::newDevice).limit(BADGES).toList();
  }

  public static List<String> knownGraphs() {
    return List.copyOf(HostileGraph.KNOWN.keySet());
  }

  /** Each graph is a known one's name, or a seed. */
  public void run(Path folder, List<String> graphs) throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch(folder)) {
      Path peaceful = scratch.newFile();
      try (Store store = Sqlite.open(peaceful, Sqlite.NO_QUOTA)) {
        History history =
            new History(
                Conference.VENUE, store.events(), new CredulousNotary(), new History.Observer() {});
        for (Event event : past.inOrder()) history.add(event);
        store.commit();
      }
      Path nothing = write(List.of(), scratch.newFile());
      out.println("In peace: " + runNode(scratch.copyOf(peaceful), nothing));
      for (String graph : graphs) {
        Path file = scratch.copyOf(peaceful);
        Path events = write(sign(graph), scratch.newFile());
        out.println(graph + ", under attack: " + runNode(file, events));
        out.println(graph + ", restarted: " + runNode(file, nothing));
        Files.delete(file);
        Files.delete(events);
      }
    }
  }

  private List<Event> sign(String graph) {
    EventId message = past.newestTalk(past.plenary(), 1).get(0);
    var victim = new HostileSigner.Victim(past.plenary(), past.people.get(0).user(), message);
    return HostileSigner.sign(
        HostileGraph.named(graph),
        badges,
        victim,
        HostileSigner.Form.PRESENT,
        Conference.START_MILLIS);
  }

  private static Path write(List<Event> events, Path file) throws IOException {
    try (var data = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      data.writeInt(events.size());
      for (Event event : events) {
        data.writeInt(event.bytes().length);
        data.write(event.bytes());
      }
    }
    return file;
  }

  private String runNode(Path store, Path events) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMiB + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                BesiegedNode.class.getName(),
                store.toString(),
                events.toString(),
                past.plenary().toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return (process.waitFor() == 0 ? "" : "FAILED: ") + said.strip();
  }
}
