package harbor.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.lab.process.Fleet;
import harbor.lab.process.Life;
import harbor.lab.process.Program;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.share.Share;
import harbor.lab.time.RealTime;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A small venue of real processes, with a page where a scenario would have its steps. */
public final class Demo {
  private Demo() {}

  /** Returns when the visitor leaves. The folder gets a log for each node. */
  public static void run(
      Program program, Path folder, int homes, Consumer<URI> browser, PrintWriter out)
      throws IOException, InterruptedException {
    out.printf(
        "Starting %s, 4 gateways and 12 phones, each its own process...%n",
        homes == 1 ? "a home server" : homes + " home servers");
    Scenario scenario = scenario();
    RealTime time = new RealTime(0);
    AtomicBoolean left = new AtomicBoolean();
    try (Fleet fleet = new Fleet(scenario, Share.whole(scenario), program, folder, time)) {
      List<CompletableFuture<Member>> starting =
          scenario.nodes().stream().map(node -> switchOn(fleet, node)).toList();
      fleet.aside(
          () -> {
            List<Member> members = starting.stream().map(CompletableFuture::join).toList();
            Site site = new Site(scenario, fleet.setup(), members);
            site.open();
            Chatter chatter = new Chatter(site);
            fleet.aside(chatter::run);
            Member home = site.withRole(NodeSpec.Role.HOME).get(0);
            Outages outages = new Outages(scenario, fleet.air(), time);
            try (FurtherHomes further = new FurtherHomes(homes, program, fleet, home);
                Panel panel = new Panel(site, outages, chatter, further)) {
              for (String name : further.switches().keySet()) further.turn(name, true);
              explainLogin(members.get(0), site.room(Site.LOBBY), out);
              out.printf("%nOpen %s%nCtrl-C stops the demo.%n", panel.address());
              browser.accept(panel.address());
              panel.awaitStop();
            }
            time.execute(() -> left.set(true));
          });
      time.runUntil(left::get);
    }
    out.println("Every node is stopped, and its data is gone.");
  }

  private static void explainLogin(Member member, EventId room, PrintWriter out) {
    out.printf(
        """
        To be %1$s in any Matrix client: server %2$s, user %3$s, password %4$s. Or with curl:
          curl -X PUT -H 'Authorization: Bearer %4$s' -d '{"msgtype":"m.text","body":"Hello from curl"}' '%2$s/_matrix/client/v3/rooms/%5$s/send/m.room.message/'$RANDOM
        """,
        member.name(),
        member.client().address(),
        Ids.user(member.user()),
        member.client().password(),
        Ids.room(room));
  }

  private static CompletableFuture<Member> switchOn(Fleet fleet, NodeSpec node) {
    CompletableFuture<Member> member = new CompletableFuture<>();
    Life life = fleet.handset(node.id()).switchOn();
    life.use(
        client -> {
          life.tell(life::goOnAir);
          member.complete(
              new Member(node.id(), node.role(), fleet.setup().cast().user(node.id()), client));
        });
    return member;
  }

  private static Scenario scenario() throws IOException {
    try (InputStream file = Objects.requireNonNull(Demo.class.getResourceAsStream("venue.json"))) {
      return Scenario.parse(new String(file.readAllBytes(), UTF_8));
    }
  }
}
