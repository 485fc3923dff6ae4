package harbor.cli.role;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallPacketsIT {
  private static final String TOO_LARGE = "meta length gt 1280";

  @Test
  void talkCrossesALineThatDropsLargePacketsWithoutAWord(@TempDir Path folder) throws Exception {
    SmallVenue venue = new SmallVenue(folder);
    try (Namespaces network = new Namespaces(folder, 0)) {
      RunningNode home = venue.start(behindTheLine(network, 1), SmallVenue.HOME + " --no-lan");
      home.join(venue.room);
      RunningNode gateway =
          venue.start(
              behindTheLine(network, 2),
              SmallVenue.GATEWAY + " --import v/venue.events --no-lan --home 192.0.2.1:8428");
      gateway.join(venue.room);
      String up = "up".repeat(2_000);
      String down = "down".repeat(1_000);

      gateway.say(venue.room, up);
      home.awaitTexts(venue.room, up);
      home.say(venue.room, down);

      gateway.awaitTexts(venue.room, up, down);
    } finally {
      venue.killAll();
    }
  }

  /** With offloading, the filter would see several of TCP's packets as one. */
  private static Shell behindTheLine(Namespaces network, int number) throws Exception {
    Shell host = network.host(number, TOO_LARGE);
    Namespaces.sh(host, "ip link set wlan0 gso_max_segs 1");
    return host;
  }
}
