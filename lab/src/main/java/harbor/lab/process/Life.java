package harbor.lab.process;

import harbor.lab.client.Client;
import harbor.lab.tether.Tether;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's process, from one start to the next power cut. It belongs to the agenda's thread. */
public final class Life {
  // A node takes any free ports, and says which once it is up.
  private static final Pattern API = Pattern.compile("Matrix API on (http://[^;]+)");
  private static final Pattern STREAMS = Pattern.compile("nodes dial TCP port (\\d+)");

  /** Something that the user does. It runs on a thread of its own. */
  public interface Use {
    void of(Client client) throws IOException, InterruptedException;
  }

  private final Fleet fleet;
  private final Handset handset;
  private final Tether tether;
  private final List<Use> waiting = new ArrayList<>();
  private @Nullable URI api;
  private @Nullable InetSocketAddress streams;
  private boolean paused;
  private volatile boolean over;
  private volatile Runnable leaveGate = () -> {};

  /** Only the workshop's thread touches this. */
  private @Nullable Jvm jvm;

  Life(Fleet fleet, Handset handset, Tether tether, List<String> arguments, Path log) {
    this.fleet = fleet;
    this.handset = handset;
    this.tether = tether;
    // A start that is a step of the scenario must not wait.
    boolean early = fleet.time.agenda().nowMicros() < 0;
    fleet.workshop.then(
        () -> {
          if (early) leaveGate = fleet.gate.enter();
          Jvm launched = fleet.workshop.launch(arguments, log);
          jvm = launched;
          fleet.aside(() -> watch(launched, log), this::isOver);
        });
  }

  public void goOnAir() {
    tether.goOnAir();
    leaveGate.run();
  }

  /** It waits while the node is starting or paused. What it throws ends the run. */
  public void use(Use use) {
    if (api == null || paused) {
      waiting.add(use);
      return;
    }
    Client client = new Client(api, handset.disk.password, () -> !isOver());
    fleet.aside(() -> use.of(client), this::isOver);
  }

  /** Runs a task on the agenda's thread, unless the power fails first. Any thread may call this. */
  public void tell(Runnable task) {
    fleet.tell(task, this::isOver);
  }

  @Nullable InetSocketAddress streams() {
    return streams;
  }

  void setPaused(boolean frozen) {
    paused = frozen;
    fleet.workshop.then(() -> Objects.requireNonNull(jvm).setPaused(frozen));
    useWhatWaited();
  }

  void end() {
    over = true;
    tether.cut();
    fleet.workshop.then(
        () -> {
          handset.spent(fleet.workshop.kill(Objects.requireNonNull(jvm)));
          leaveGate.run();
        });
  }

  boolean isOver() {
    return over || fleet.workshop.isClosing();
  }

  private void watch(Jvm launched, Path log) throws IOException, InterruptedException {
    int code = launched.watch(line -> tell(() -> printed(line)));
    throw new IOException(handset.id() + " stopped by itself, with code " + code + ": see " + log);
  }

  private void printed(String line) {
    Matcher port = STREAMS.matcher(line);
    if (port.find()) {
      streams =
          new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port.group(1)));
    }
    Matcher address = API.matcher(line);
    if (address.find()) api = URI.create(address.group(1));
    useWhatWaited();
  }

  private void useWhatWaited() {
    List<Use> uses = List.copyOf(waiting);
    waiting.clear();
    uses.forEach(this::use);
  }
}
