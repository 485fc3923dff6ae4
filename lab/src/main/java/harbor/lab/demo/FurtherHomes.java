package harbor.lab.demo;

import harbor.lab.process.Fleet;
import harbor.lab.process.Loner;
import harbor.lab.process.Program;
import harbor.node.link.Network;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Home servers beside the scenario's, which the visitor can kill and start, and a badge with which
 * to be a guest of theirs.
 */
final class FurtherHomes implements AutoCloseable {
  private final Program program;
  private final Fleet fleet;
  private final List<String> forNodes;
  private final List<String> forBrowsers;
  private final Map<Integer, Loner> running = new HashMap<>();

  /**
   * @param count of all home servers, with the scenario's
   */
  FurtherHomes(int count, Program program, Fleet fleet, Member first) throws IOException {
    this.program = program;
    this.fleet = fleet;
    List<String> free = Loner.freeAddresses(2 * count);
    forNodes = new ArrayList<>(free.subList(0, count));
    forNodes.set(0, Network.name(Objects.requireNonNull(fleet.homeAddress())));
    forBrowsers = new ArrayList<>(free.subList(count, 2 * count));
    forBrowsers.replaceAll(address -> "http://" + address);
    forBrowsers.set(0, first.client().address().toString());
  }

  /** By the name of each one's switch, whether it runs. */
  Map<String, Boolean> switches() {
    Map<String, Boolean> switches = new LinkedHashMap<>();
    for (int i = 1; i < forNodes.size(); i++) switches.put(nameOf(i), running.containsKey(i));
    return switches;
  }

  private static String nameOf(int index) {
    return "Home server " + (index + 1);
  }

  void turn(String name, boolean on) throws IOException, InterruptedException {
    for (int i = 1; i < forNodes.size(); i++) {
      if (!nameOf(i).equals(name) || on == running.containsKey(i)) continue;
      if (on) running.put(i, start(i));
      else Objects.requireNonNull(running.remove(i)).close();
    }
  }

  private Loner start(int index) throws IOException, InterruptedException {
    Path data = fleet.scratch().resolve("home-" + index);
    String code = fleet.setup().cast().furtherBadge(index, Role.HOME, nameOf(index)).code();
    return new Loner(
        program,
        "home",
        data,
        "--badge=" + Files.writeString(Path.of(data + ".badge"), code),
        "--listen=" + forNodes.get(index),
        "--api-port=" + URI.create(forBrowsers.get(index)).getPort(),
        "--home=" + String.join(",", forNodes),
        "--home-hosts=" + String.join(",", forBrowsers));
  }

  /** Signs a browser in at the last of them. */
  String guestLink() {
    PrintedBadge badge = fleet.setup().cast().furtherBadge(forNodes.size(), Role.ATTENDEE, "Guest");
    return forBrowsers.get(forBrowsers.size() - 1) + "/#badge=" + badge.code();
  }

  @Override
  public void close() {
    running.values().forEach(Loner::close);
  }
}
