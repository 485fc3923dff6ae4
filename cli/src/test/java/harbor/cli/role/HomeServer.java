package harbor.cli.role;

import harbor.lab.process.ReservedPorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One of a venue's home servers: fixed ports, and a path of its own to the database. */
final class HomeServer implements AutoCloseable {
  final String name;
  final int apiPort = ReservedPorts.next();
  final int nodePort = ReservedPorts.next();
  final StallingProxy pathToDatabase;
  private final SmallVenue venue;
  private final ScratchDatabase database;
  private final List<RunningNode> runs = new ArrayList<>();

  HomeServer(String name, SmallVenue venue, ScratchDatabase database) throws IOException {
    this.name = name;
    this.venue = venue;
    this.database = database;
    this.pathToDatabase = new StallingProxy(database.port);
  }

  RunningNode start(String options) throws Exception {
    String arguments =
        "home --data %s --api-port %d --listen 127.0.0.1:%d --database %s%s"
            .formatted(
                name,
                apiPort,
                nodePort,
                ScratchDatabase.urlOf(pathToDatabase.port(), "postgres"),
                options);
    runs.add(venue.start(database.shell, arguments));
    return process();
  }

  RunningNode process() {
    return runs.get(runs.size() - 1);
  }

  void signal(String name) throws Exception {
    venue.shell.run("kill", "-" + name, "" + process().pid());
  }

  String allOutput() throws Exception {
    StringBuilder all = new StringBuilder();
    for (RunningNode run : runs) all.append(run.output());
    return all.toString();
  }

  @Override
  public void close() throws IOException {
    pathToDatabase.close();
  }
}
