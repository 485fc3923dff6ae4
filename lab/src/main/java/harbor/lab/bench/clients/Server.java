package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.jspecify.annotations.Nullable;

/** A node in a process of its own, started as an operator would. */
final class Server implements AutoCloseable {
  private static final Pattern PEAK = Pattern.compile("VmHWM:\\s*(\\d+) kB");
  private static final Pattern API = Pattern.compile("https?://[^:]*:(\\d+)");
  private static final Pattern LINKS = Pattern.compile("TCP port (\\d+)");

  private final List<String> command;
  private final Map<String, String> environment;
  private final boolean isHome;
  private Process process;
  private int apiPort;
  private int linkPort;

  /**
   * @param launcher the command up to the role
   * @param options beyond those that every node needs
   * @param home null if it is to be that
   */
  Server(
      List<String> launcher,
      Map<String, String> environment,
      Premises premises,
      Path folder,
      List<String> options,
      @Nullable Server home)
      throws IOException {
    this.environment = environment;
    isHome = home == null;
    PrintedBadge badge = premises.issue(isHome ? Role.HOME : Role.GATEWAY);
    String data = folder.toString();
    Files.writeString(Path.of(data + ".badge"), badge.code());
    // The kernel kills the node if the benchmark dies, however it dies.
    command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    command.addAll(launcher);
    command.addAll(List.of(isHome ? "home" : "gateway", "--no-lan", "--data", data));
    command.addAll(List.of("--badge", data + ".badge", "--import", premises.events.toString()));
    if (home != null) command.addAll(List.of("--home", "127.0.0.1:" + home.linkPort));
    command.addAll(options);
    process = start();
  }

  private Process start() throws IOException {
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command));
    builder.command().addAll(List.of("--api-port", String.valueOf(apiPort)));
    if (isHome) builder.command().addAll(List.of("--listen", "127.0.0.1:" + linkPort));
    builder.environment().putAll(environment);
    Process started = builder.redirectError(Redirect.INHERIT).start();
    BufferedReader output = started.inputReader(UTF_8);
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      apiPort = numberIn(line, API);
      linkPort = numberIn(line, LINKS);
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
