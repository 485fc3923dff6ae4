package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import harbor.cli.role.Shell;
import harbor.lab.process.Loner;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A browser at one of two home servers, each of which is taken from it in turn. */
class SeveralHomesIT extends BrowserTest {
  @Test
  void sheNoticesNeitherAKillNorARollingRestart() throws Exception {
    List<String> addresses = Loner.freeAddresses(2);
    String both = " --home " + String.join(",", addresses) + " --listen ";
    String badge = venue.shell.runHarbor("venue badge v --role home Second");
    List<Host> homes =
        startHostsNamedBy(
            "--home-hosts",
            "home --data first --badge v/badges/u1.badge" + both + addresses.get(0),
            "home --data second --badge " + badge + both + addresses.get(1));
    Host first = homes.get(0);
    Host second = homes.get(1);
    first.dropRadio();
    for (Host each : homes) awaitService(each);
    Chat ana = arrive(first, "u3");
    Chat ben = arrive(second, "u4");
    ana.send("One");
    assertThat(ben.message("One")).isVisible();

    first.crash();
    ana.send("Two");
    assertThat(ben.message("Two")).isVisible();
    ben.send("Three");
    assertThat(ana.message("Three")).isVisible();
    ana.tab().photograph("home-lost");
    assertThat(ana.page().getByText("Now connected through")).hasCount(0);

    first.restart();
    awaitService(first);
    venue.shell.run("kill", String.valueOf(second.node().pid()));
    ben.send("Four");
    assertThat(ana.message("Four")).isVisible();
    Shell.await("it has stopped", () -> ProcessHandle.of(second.node().pid()).isEmpty());
    ana.send("Five");
    assertThat(ben.message("Five")).isVisible();
    first.node().awaitTexts(venue.room, "One", "Two", "Three", "Four", "Five");
  }

  private static void awaitService(Host home) throws Exception {
    Shell.await("it serves", () -> home.node().call("GET", "versions", "").has("versions"));
  }
}
