package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A network namespace whose loopback is one Wi-Fi channel. All that phones and gateways send each
 * other shares its rate, by any protocol and in both directions. Browsers, the line to the home
 * server and what gateways send each other pass unshaped.
 */
final class ShapedWifi implements AutoCloseable {
  /** The address from which browsers must call. */
  static final String BROWSERS = "127.0.0.2";

  private static final int BUFFER_MILLIS = 500;
  private static final int BUFFER_BYTES_MIN = 8_000;
  private static final String RULES =
      """
      table ip wifi {
        counter carried {}
        %4$s
        chain out {
          type filter hook output priority 0;
          ip saddr %1$s accept
          ip daddr %1$s accept
          tcp sport %2$d accept
          tcp dport %2$d accept
          th sport { %3$s } th dport { %3$s } accept
          meta mark set 1 meta priority set 1:1
        }
        chain in {
          type filter hook input priority 0;
          meta mark != 1 accept
          counter name carried
          %5$s
          numgen random mod 10000 offset 1 <= %6$d drop
        }
      }
      """;

  /** Keeps the namespace alive until its input ends, as it does however this process ends. */
  private final Process holder;

  /**
   * @param loss the share of packets that are dropped, after they have taken their time on the air
   */
  ShapedWifi(int kbit, double loss, int homePort, List<Integer> gatewayPorts)
      throws IOException, InterruptedException {
    holder =
        new ProcessBuilder("unshare", "--map-root-user", "--net", "sh", "-c", "echo up; exec cat")
            .redirectErrorStream(true)
            .start();
    String answer = holder.inputReader(UTF_8).readLine();
    if (!"up".equals(answer)) throw new IOException("cannot make a network namespace: " + answer);

    // With offloading, TCP's segments would be queued and lost 64 KiB at a time.
    run("", "ip link set lo up mtu 1500 gso_max_segs 1");
    run("", "tc qdisc add dev lo root handle 1: htb direct_qlen 100000");
    run("", "tc class add dev lo parent 1: classid 1:1 htb quantum 1514 rate " + kbit + "kbit");
    long buffer = Math.max(BUFFER_BYTES_MIN, (long) kbit * BUFFER_MILLIS / Byte.SIZE);
    run("", "tc qdisc add dev lo parent 1:1 bfifo limit " + buffer);
    run(
        RULES.formatted(
            BROWSERS,
            homePort,
            each(gatewayPorts, "#", ", "),
            each(gatewayPorts, "counter from# {}", "\n"),
            each(gatewayPorts, "th sport # counter name from#", "\n"),
            Math.round(loss * 10_000)),
        "nft -f -");
  }

  private static String each(List<Integer> ports, String form, String separator) {
    return ports.stream()
        .map(port -> form.replace("#", port.toString()))
        .collect(Collectors.joining(separator));
  }

  /** The words that run a command in the namespace. The kernel ends it if this process dies. */
  List<String> inside(List<String> command) {
    List<String> words = new ArrayList<>();
    words.addAll(List.of("nsenter", "--user", "--net", "--preserve-credentials"));
    words.addAll(List.of("--target", String.valueOf(holder.pid())));
    words.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    words.addAll(command);
    return words;
  }

  long bytesCarried() throws IOException, InterruptedException {
    return counter("carried");
  }

  long bytesFrom(int gatewayPort) throws IOException, InterruptedException {
    return counter("from" + gatewayPort);
  }

  private long counter(String name) throws IOException, InterruptedException {
    JsonNode listing = new ObjectMapper().readTree(run("", "nft -j list counter ip wifi " + name));
    return listing.findPath("bytes").asLong();
  }

  private String run(String input, String command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(inside(List.of(command.split(" ", -1))));
    builder.environment().merge("PATH", ":/usr/sbin", String::concat);
    Process process = builder.redirectErrorStream(true).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) throw new IOException(command + ": " + output.strip());
    return output;
  }

  @Override
  public void close() {
    holder.destroyForcibly();
  }
}
