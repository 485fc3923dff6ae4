package harbor.cli.lab;

import picocli.CommandLine.Command;

@Command(
    name = "lab",
    description = "Put Harbor through a scenario.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LabRunCommand.class,
      LabShareCommand.class,
      LabMergeCommand.class,
      LabCheckCommand.class,
      LabFuzzCommand.class
    })
final class LabCommand {}
