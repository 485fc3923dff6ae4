package harbor.lab.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The harbor command, as the lab runs it for each node.
 *
 * @param options the file from scripts/tune-nodes. Without it nodes are larger, and slower to start
 */
public record Program(Path jar, @Nullable Path options) {

  /** What a killed JVM leaves behind goes into the scratch folder. */
  ProcessBuilder with(List<String> arguments, Path scratch) {
    // The kernel kills the node if the lab dies, however it dies. Ctrl-C stops only the lab.
    List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    command.addAll(List.of("env", "--ignore-signal=INT"));
    // Real air does not wait for a processor. Linux weighs niceness only within a session, so the
    // nodes must not have sessions of their own.
    command.addAll(List.of("nice", "-n", "10"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (options != null)
      command.add("@" + options + (arguments.get(0).equals("phone") ? "" : ".server"));
    command.addAll(List.of("-Djava.io.tmpdir=" + scratch, "-jar", jar.toString()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("MALLOC_ARENA_MAX", "1");
    // A scenario's people may talk faster than anyone types.
    builder.environment().put("HARBOR_RATE_LIMITS", "off");
    return builder;
  }
}
