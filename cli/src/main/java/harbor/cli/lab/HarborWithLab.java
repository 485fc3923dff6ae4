package harbor.cli.lab;

import harbor.cli.Failure;
import harbor.cli.Harbor;
import harbor.lab.json.BadFile;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;

/**
 * The command with the demo, the lab and the benchmarks. They and this package are in
 * harbor-lab.jar, which no node has on its class path.
 */
public final class HarborWithLab {
  private HarborWithLab() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** The command as {@link #main} runs it. Tests give it their own output streams. */
  public static CommandLine commandLine() {
    CommandLine harbor =
        Harbor.commandLine(DemoCommand.class, LabCommand.class, BenchCommand.class);
    IExecutionExceptionHandler complaints = harbor.getExecutionExceptionHandler();
    return harbor.setExecutionExceptionHandler(
        (failure, command, parsed) ->
            complaints.handleExecutionException(
                failure instanceof BadFile ? new Failure("" + failure.getMessage()) : failure,
                command,
                parsed));
  }
}
