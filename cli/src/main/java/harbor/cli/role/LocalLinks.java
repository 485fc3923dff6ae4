package harbor.cli.role;

import harbor.assembly.Assembly;
import harbor.cli.bluez.BluezLinks;
import harbor.node.link.lan.LocalNetwork;
import harbor.node.link.lan.Subnet;
import harbor.node.link.radio.EmulatedLinks;
import harbor.node.link.radio.RadioSpec;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options for reaching the nodes nearby. */
final class LocalLinks {
  // Keeps the rooms from whoever is on the machine's other networks. It is off because only the
  // operator knows which interface is the venue's. Give it on a machine that also has an uplink.
  // There is no figure for the gain. See journal/bugs/x4-lan-confines-nothing.md.
  @Option(
      names = "--lan",
      paramLabel = "INTERFACE",
      description = "Use only this network interface for the local network. May be repeated.")
  List<String> interfaces = new ArrayList<>();

  // Lets in phones that have public addresses on another subnet. It is off because anyone in that
  // subnet can then read every room. Give it only if the venue's Wi-Fi hands out such addresses.
  // There is no figure for the gain. See journal/bugs/x4-lan-confines-nothing.md.
  @Option(
      names = "--lan-allow",
      paramLabel = "ADDRESS/BITS",
      converter = Values.Ipv4Subnet.class,
      description =
          "Count this subnet as local, though it is routed and not private. Anyone in it can read"
              + " every room. May be repeated.")
  List<Subnet> allowed = new ArrayList<>();

  // Opens no port to the local network, so nobody there can read the rooms. It is off because
  // phones find a node by that network. Turn it on for a home server in a data centre, or a node
  // that is to use one other link alone. Its gain was not measured. See
  // journal/bugs/x4-lan-confines-nothing.md, on who can read.
  @Option(
      names = "--no-lan",
      description = "Stay off the local network, and off Bluetooth unless --bluetooth is given.")
  boolean noLan;

  @Option(
      names = "--lan-port",
      paramLabel = "PORT",
      converter = Values.Port.class,
      description =
          "The UDP port that others give in --peer. Default: 8429 for a gateway, or else any that is free.")
  int port;

  // Finds a node that multicast cannot. It is off because nodes find each other unaided, and a
  // badge can hold the gateways' addresses. Give it where multicast is blocked and the badge has
  // none. Its gain was not measured. See journal/bugs/k8-neighbours-are-forgotten.md.
  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      converter = Values.Address.class,
      description = "A node to ask, where multicast and broadcast are blocked. May be repeated.")
  List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--bluetooth",
      paramLabel = "ADAPTER",
      description = "The Bluetooth adapter, such as hci1, or 'off'. Default: any that is on.")
  @Nullable String adapter;

  @Option(
      names = "--radio",
      paramLabel = "KIND:MODE:MTU@HOST:PORT",
      converter = Values.Radio.class,
      description =
          "A radio that the lab emulates, such as bluetooth:broadcast:244@127.0.0.1:9000.")
  List<RadioSpec> radios = new ArrayList<>();

  @Option(
      names = "--station",
      paramLabel = "N",
      description = "The node's number in the lab's air.")
  int station = -1;

  /** As on the badge. They are asked as the peers are. */
  List<InetSocketAddress> gateways = List.of();

  /** Badges name no port, so a gateway takes the usual one, unless another here has it. */
  void preferGatewayPort() {
    if (port != 0 || noLan) return;
    try (DatagramSocket trial = new DatagramSocket(LocalNetwork.GATEWAY_PORT)) {
      port = trial.getLocalPort();
    } catch (SocketException taken) {
      LoggerFactory.getLogger(LocalLinks.class)
          .warn("UDP port {} is taken: badges do not lead here", LocalNetwork.GATEWAY_PORT);
    }
  }

  /** Returns what is wrong with the options together, or "". */
  String mistake() {
    if (noLan && mentionsLan()) return "--no-lan rules out --lan, --lan-port and --peer";
    if (!radios.isEmpty() && station < 0) return "--radio needs a --station of 0 or more";
    if (!radios.isEmpty() && adapter != null) return "--radio rules out --bluetooth";
    if (radios.stream().map(RadioSpec::medium).distinct().count() < radios.size()) {
      return "a node has one radio of each kind";
    }
    return "";
  }

  void open(Assembly assembly, boolean byDefault, Consumer<String> mention) throws IOException {
    for (RadioSpec spec : radios) {
      EmulatedLinks radio =
          new EmulatedLinks(
              assembly.network(),
              assembly.node(),
              assembly.inbox(),
              assembly.device(),
              spec,
              station);
      assembly.add(radio.links(), radio::start);
    }
    if (adapter == null ? byDefault && !noLan && radios.isEmpty() : !adapter.equals("off")) {
      BluezLinks bluetooth = new BluezLinks(assembly, adapter);
      assembly.onClose(bluetooth::close);
    }
    if (noLan || !(byDefault || mentionsLan())) return;
    for (String name : interfaces) {
      if (NetworkInterface.getByName(name) == null) {
        throw new IOException("there is no network interface " + name + ", or it has no address");
      }
    }

    LocalNetwork lan =
        assembly.joinLocalNetwork(new LocalNetwork.Settings(interfaces, port, peers, gateways));
    lan.allow(allowed);
    mention.accept("local network on UDP port " + lan.port());
  }

  private boolean mentionsLan() {
    return !interfaces.isEmpty() || port != 0 || !peers.isEmpty();
  }
}
