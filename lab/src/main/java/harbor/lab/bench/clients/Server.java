package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.DataFolder;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node in a process of its own, started as an operator would. */
final class Server implements AutoCloseable {
  private static final Pattern PEAK = Pattern.compile("VmHWM:\\s*(\\d+) kB");
  private static final Pattern API = Pattern.compile("https?://[^:]*:(\\d+)");

  private final List<String> command;
  private final Map<String, String> environment;
  private final Path folder;
  private Process process;
  private int apiPort;

  /**
   * @param launcher the command up to the role
   * @param options beyond those that every node needs
   */
  Server(
      List<String> launcher,
      Map<String, String> environment,
      Premises premises,
      Path folder,
      List<String> options,
      Role role)
      throws IOException {
    this.environment = environment;
    this.folder = folder;
    PrintedBadge badge = premises.issue(role);
    String data = folder.toString();
    Files.writeString(Path.of(data + ".badge"), badge.code());
    // The kernel kills the node if the benchmark dies, however it dies.
    command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    command.addAll(launcher);
    command.addAll(List.of(role == Role.HOME ? "home" : "gateway", "--no-lan", "--data", data));
    command.addAll(List.of("--badge", data + ".badge", "--import", premises.events.toString()));

    command.addAll(options);
    process = start();
  }

  private Process start() throws IOException {
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command));
    builder.command().addAll(List.of("--api-port", String.valueOf(apiPort)));

    builder.environment().put("HARBOR_RATE_LIMITS", "off");
    builder.environment().putAll(environment);
    Process started = builder.redirectError(Redirect.INHERIT).start();
    BufferedReader output = started.inputReader(UTF_8);
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      apiPort = numberIn(line, API);

      if (apiPort > 0) return started;
    }
    throw new IOException("a node did not start");
  }

  private static int numberIn(String text, Pattern pattern) {
    Matcher found = pattern.matcher(text);
    return found.find() ? Integer.parseInt(found.group(1)) : 0;
  }

  InetSocketAddress api() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), apiPort);
  }

  void restart() throws IOException {
    close();
    process = start();
  }

  /** While it is off. */
  void loseDisk() throws IOException {
    Files.move(folder.resolve(DataFolder.STORE), folder.resolve("lost"));
  }

  /** By SIGTERM. */
  void stop() throws IOException, InterruptedException {
    signal("TERM");
    process.waitFor();
  }

  void signal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("kill", "-" + name, String.valueOf(process.pid())).start().waitFor();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  double cpuSeconds() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  int peakMebibytes() throws IOException {
    Path status = Path.of("/proc/" + process.pid(), "status");
    return isAlive() ? numberIn(Files.readString(status), PEAK) >> 10 : 0;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
