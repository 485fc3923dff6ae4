package harbor.lab.share;

import harbor.lab.json.BadFile;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One machine's part in a run. The nodes are dealt out in blocks, in the order of the file, so that
 * a hall tends to stay on few machines.
 */
public final class Share {
  final Scenario scenario;
  final int index;
  final List<InetSocketAddress> hosts;
  private final long zeroMillis;
  private final Map<String, Integer> owners = new HashMap<>();
  private final boolean resumes;
  private int homeOwner;

  /**
   * @param hosts where each machine's lab listens. The home server takes the next port on its own
   * @param zeroMillis the Unix time at which the scenario's clock reads zero
   * @param resumes the run is under way, and this machine has been down
   */
  public Share(
      Scenario scenario,
      int index,
      List<InetSocketAddress> hosts,
      long zeroMillis,
      boolean resumes) {
    this.resumes = resumes;
    this.scenario = scenario;
    this.index = Objects.checkIndex(index, hosts.size());
    this.hosts = List.copyOf(hosts);
    this.zeroMillis = zeroMillis;
    for (NodeSpec node : scenario.nodes()) {
      int owner = ownerAt(owners.size(), scenario, hosts.size());
      owners.put(node.id(), owner);
      if (node.role() == NodeSpec.Role.HOME) homeOwner = owner;
    }
    if (resumes
        && (hasNodesThatStartOff() || scenario.steps().stream().anyMatch(this::befallsOurs))) {
      throw new BadFile("a share cannot resume if the scenario itself stops or starts its nodes");
    }
  }

  /** All the nodes, from now, on ports that the system chooses. */
  public static Share whole(Scenario scenario) {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new Share(scenario, 0, List.of(anyPort), System.currentTimeMillis(), false);
  }

  public long zeroMillis() {
    return zeroMillis;
  }

  public boolean resumes() {
    return resumes;
  }

  public boolean has(String node) {
    return ownerOf(node) == index;
  }

  /** Where the home server's process is reached. The port is 0 if the system chooses it. */
  public InetSocketAddress home() {
    InetSocketAddress lab = hosts.get(homeOwner);
    return new InetSocketAddress(lab.getAddress(), lab.getPort() == 0 ? 0 : lab.getPort() + 1);
  }

  /** What to bind, to be reached at an address. A machine may not have the one that others use. */
  public static InetSocketAddress toBind(InetSocketAddress address) {
    return address.getAddress().isLoopbackAddress()
        ? address
        : new InetSocketAddress("0.0.0.0", address.getPort());
  }

  static List<String> nodesOf(int machine, Scenario scenario, int machines) {
    return IntStream.range(0, scenario.nodes().size())
        .filter(place -> ownerAt(place, scenario, machines) == machine)
        .mapToObj(place -> scenario.nodes().get(place).id())
        .toList();
  }

  private boolean hasNodesThatStartOff() {
    return scenario.nodes().stream().anyMatch(node -> node.startsOff() && has(node.id()));
  }

  private boolean befallsOurs(Step step) {
    if (step instanceof Step.Fault fault) return fault.nodes().stream().anyMatch(this::has);
    if (step instanceof Step.Attack attack) return has(attack.node());
    return step instanceof Step.Chat chat
        && has(chat.node())
        && chat.deed() instanceof Deed.Send send
        && send.destroyOnLeft();
  }

  private static int ownerAt(int place, Scenario scenario, int machines) {
    return place * machines / scenario.nodes().size();
  }

  /** Two others, far apart in the list, keep a copy of a machine's journal. */
  Set<Integer> keepersOf(int machine) {
    Set<Integer> keepers = new TreeSet<>();
    for (int third = 1; third <= 2; third++) {
      keepers.add((machine + third * hosts.size() / 3) % hosts.size());
    }
    keepers.remove(machine);
    return keepers;
  }

  int ownerOf(String node) {
    return Objects.requireNonNull(owners.get(node), node);
  }

  /** Tells apart the machines of this run from those that were given other arguments. */
  int fingerprint() {
    return Objects.hash(scenario.toString(), hosts.size(), zeroMillis);
  }
}
