package harbor.cli.role;

import static java.util.stream.Collectors.joining;

import harbor.assembly.Assembly;
import harbor.node.link.Network;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option for reaching the home server. */
final class Uplink {
  @Option(
      names = "--home",
      paramLabel = "HOST:PORT[,...]",
      converter = Values.NameList.class,
      description = {
        "Dial the home server whenever there is internet, and carry for those nearby.",
        "If it has a standby, give both. Default: as on the badge."
      })
  Values.@Nullable Names home;

  void open(Assembly assembly, List<InetSocketAddress> onTheBadge, Consumer<String> mention) {
    List<InetSocketAddress> homes = home == null ? onTheBadge : home.all();
    if (homes.isEmpty()) return;
    assembly.dial(homes);
    mention.accept("dialling " + homes.stream().map(Network::name).collect(joining(" and ")));
  }
}
