package harbor.cli;

import static java.util.Objects.requireNonNull;

import harbor.cli.backup.BackupCommand;
import harbor.cli.backup.RestoreCommand;
import harbor.cli.export.ArchiveCommand;
import harbor.cli.export.ExportCommand;
import harbor.cli.role.GatewayCommand;
import harbor.cli.role.HomeCommand;
import harbor.cli.role.PhoneCommand;
import harbor.cli.role.Version;
import harbor.cli.venue.InstallFilesCommand;
import harbor.cli.venue.VenueCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The one command. Each thing that it can do is a subcommand in the list below. */
@Command(
    name = "harbor",
    description = "Keeps a conference talking when the venue's internet fails.",
    footer = "%nAs root, 'harbor install FOLDER' has systemd run a folder from 'venue make'.",
    versionProvider = Version.class,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      // One a line, in the order that the help shows them. Each inherits --help.
      VenueCommand.class,
      PhoneCommand.class,
      GatewayCommand.class,
      HomeCommand.class,
      ExportCommand.class,
      ArchiveCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      InstallFilesCommand.class,
    })
public final class Harbor implements Runnable {
  @Spec CommandSpec spec;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  @Override
  public void run() {
    throw new ParameterException(spec.commandLine(), "Missing command");
  }

  /** The command, with any more subcommands. Tests give it their own output streams. */
  public static CommandLine commandLine(Class<?>... more) {
    CommandLine harbor = new CommandLine(new Harbor());
    for (Class<?> subcommand : more) harbor.addSubcommand(subcommand);
    // What is given to a server's start script comes after the script's own options, and wins.
    for (String server : List.of("gateway", "home")) {
      requireNonNull(harbor.getSubcommands().get(server)).setOverwrittenOptionsAllowed(true);
    }
    return harbor
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A message may well begin with "@ana", which is not a file of arguments.
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Complaints::aboutUsage)
        .setExecutionExceptionHandler(Complaints::aboutFailure);
  }
}
