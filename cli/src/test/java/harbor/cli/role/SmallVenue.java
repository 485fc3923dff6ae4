package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.Harbor;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A venue made with harbor venue, with one room, and the nodes that a test starts in it. */
public final class SmallVenue {
  public static final String HOME =
      "home --data home --badge v/badges/u1.badge --import v/venue.events";
  public static final String GATEWAY = "gateway --data gateway --badge v/badges/u2.badge";
  public static final String ANA = "phone --data ana --badge v/badges/u3.badge";
  public static final String BEN = "phone --data ben --badge v/badges/u4.badge";
  public static final String CY = "phone --data cy --badge v/badges/u5.badge";

  public final Shell shell;
  public final String room;
  private final String path;
  private final List<RunningNode> started = new ArrayList<>();
  private Shell forNodes;

  public SmallVenue(Path folder) throws Exception {
    shell = new Shell(folder);
    forNodes = shell;
    path = folder.resolve("v").toString();
    harbor("venue", "init", path);
    harbor("venue", "badge", path, "--role", "home", "Home");
    harbor("venue", "badge", path, "--role", "gateway", "Gateway");
    harbor("venue", "badge", path, "Ana", "Ben", "Cy");
    room = harbor("venue", "room", path, "Hall");
  }

  /** Issues the badge u6, and returns the arguments that start its phone. */
  public String addOrganiser(String name) {
    harbor("venue", "badge", path, "--role", "organiser", name);
    return "phone --data organiser --badge v/badges/u6.badge";
  }

  /** Returns the room's id. Only the organisers who were added before it may post there. */
  public String addAnnouncements() {
    return harbor("venue", "room", path, "Announcements", "--kind", "announcements");
  }

  /** In this JVM: starting five others would take longer than most tests do. */
  static String harbor(String... arguments) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    int exitCode = Harbor.commandLine().setOut(out).setErr(out).execute(arguments);
    assertThat(exitCode).as("%s", said).isZero();
    return said.toString().strip();
  }

  RunningNode start(Shell where, String arguments) throws Exception {
    RunningNode node = new RunningNode(where, arguments);
    started.add(node);
    return node;
  }

  /** Outside a namespace of our own, a node stays on loopback. */
  public RunningNode start(String arguments) throws Exception {
    return start(forNodes, arguments + " --no-lan");
  }

  /** For the nodes that start from now on. Tests otherwise run with the limits lifted. */
  public void keepRateLimits() {
    forNodes = new Shell(shell.folder(), List.of("env", "-u", "HARBOR_RATE_LIMITS"));
  }

  RunningNode startHome() throws Exception {
    return start(HOME + " --listen 127.0.0.1:0");
  }

  public static int portOf(RunningNode home) throws Exception {
    return Integer.parseInt(home.said("TCP port (\\d+)"));
  }

  /** The last of what each node has printed. */
  public String logs() throws Exception {
    StringBuilder all = new StringBuilder();
    for (RunningNode node : started) {
      String log = node.output();
      all.append("A node printed:\n").append(log.substring(Math.max(0, log.length() - 3_000)));
    }
    return all.toString();
  }

  public void killAll() throws InterruptedException {
    for (RunningNode node : started) node.kill();
  }
}
