package harbor.cli.backup;

import harbor.cli.role.BackupFailure;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "backup", description = "Copy a node's keys and history into one private file.")
public final class BackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DATA",
      description = "A node's data folder. It may be running.")
  Path data;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A new file, or a folder in which to make one that is named by the time.")
  Path target;

  @Option(
      names = "--rotate",
      description =
          "For a timer. Deletes the folder's backups after a day, or sooner to leave the node"
              + " room, and has the status page show a failure.")
  boolean rotates;

  @Override
  public Integer call() throws IOException {
    if (rotates && !Files.isDirectory(target))
      throw new ParameterException(spec.commandLine(), "--rotate needs a folder that exists");
    Path file = Files.isDirectory(target) ? target.resolve(datedName()) : target;
    if (Files.exists(file)) throw new FileAlreadyExistsException(file.toString());
    LagFile.Lag lag = LagFile.read(data);
    int events = rotates ? rotateIn(file) : Backup.make(data, file);
    spec.commandLine().getOut().printf("Saved %d events and the keys in %s.%n", events, file);
    if (lag == LagFile.Lag.BEHIND) {
      spec.commandLine().getErr().println("Warning: the node was still catching up.");
    } else if (lag == LagFile.Lag.STOPPED && DataFolder.databaseUrl(data) != null) {
      String doubt =
          "this folder's server is not in charge, and cannot tell if events are missing.";
      spec.commandLine().getErr().println("Warning: " + doubt);
    }
    return ExitCode.OK;
  }

  private int rotateIn(Path file) throws IOException {
    Backup.requireSqlite(data);
    BackupFailure failure = new BackupFailure(data);
    try {
      failure.begin();
      Rotation rotation = Rotation.of(target, data);
      rotation.makeRoomFor(Backup.bytesNeededFor(data));
      int events = Backup.make(data, file);
      rotation.dropOlderThanADay(Instant.now());
      failure.succeed();
      return events;
    } catch (IOException | RuntimeException e) {
      failure.fail(e);
      throw e;
    }
  }

  private static String datedName() {
    String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    return "harbor-" + now.replace(":", "") + ".zip";
  }
}
