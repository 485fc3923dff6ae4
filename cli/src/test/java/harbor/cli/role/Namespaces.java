package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hosts on one bridge, each a network namespace. They lie in a user namespace, so no root is
 * needed, and each lasts only as long as a process that waits on this JVM.
 */
final class Namespaces implements AutoCloseable {
  /** A packet's kind is the first byte after the UDP header. */
  private static final String RULES =
      """
      add table inet test
      add chain inet test in { type filter hook input priority 0; }
      add rule inet test in iifname lo accept
      add rule inet test in numgen random mod 100 < %d counter drop comment "lost"
      %s
      add rule inet test in meta l4proto udp @th,64,8 0 counter comment "group frames"
      add rule inet test in meta l4proto udp @th,64,8 5 counter comment "peer frames"
      """;

  private final List<Process> holders = new ArrayList<>();
  private final Shell hub;
  private final int lossPercent;

  Namespaces(Path folder) throws Exception {
    this(folder, 10);
  }

  Namespaces(Path folder, int lossPercent) throws Exception {
    this.lossPercent = lossPercent;
    Shell.Outcome trial = new Shell(folder).attempt(script("unshare -Urn nft add table inet test"));
    assumeTrue(trial.exitCode() == 0, "no user namespaces with nftables here: " + trial.output());
    hub = hold(new Shell(folder), "-Urn");
    sh(hub, "ip link add name hall type bridge mcast_snooping 0 && ip link set hall up");
  }

  /** A host at 192.0.2.N that loses some of what comes in, and all that matches a filter. */
  Shell host(int number, String... blocked) throws Exception {
    Shell host = hold(hub, "-n");
    long pid = holders.get(holders.size() - 1).pid();
    sh(hub, "ip link add name port" + number + " type veth peer name wlan0 netns " + pid);
    sh(hub, "ip link set port" + number + " master hall up");
    sh(host, "ip address add 192.0.2." + number + "/24 broadcast + dev wlan0");
    sh(host, "ip link set lo up && ip link set wlan0 up");
    StringBuilder drops = new StringBuilder();
    for (String each : blocked) drops.append("add rule inet test in " + each + " drop\n");
    sh(host, "echo '" + RULES.formatted(lossPercent, drops) + "' | nft -f -");
    return host;
  }

  static int packetsCounted(Shell host, String comment) throws Exception {
    Matcher counter =
        Pattern.compile("packets (\\d+) .*\"" + comment).matcher(sh(host, "nft list ruleset"));
    assertThat(counter.find()).isTrue();
    return Integer.parseInt(counter.group(1));
  }

  private Shell hold(Shell parent, String namespaces) throws IOException {
    Process holder =
        parent.builder(List.of("unshare", namespaces, "sh", "-c", "echo && exec cat")).start();
    holders.add(holder);
    assertThat(holder.getInputStream().read()).isEqualTo('\n');
    return new Shell(
        parent.folder(),
        List.of("nsenter", "--preserve-credentials", "-U", "-n", "-t", "" + holder.pid()));
  }

  static String sh(Shell where, String script) throws Exception {
    return where.run(script(script).toArray(String[]::new));
  }

  /** Debian keeps nft off an ordinary user's path. */
  private static List<String> script(String script) {
    return List.of("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + script);
  }

  @Override
  public void close() {
    holders.forEach(Process::destroy);
  }
}
