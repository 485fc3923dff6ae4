package harbor.cli.browser;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.role.SmallVenue;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What someone with a radio and no badge gets of a venue's frames. */
class SealedFramesIT extends BrowserTest {
  @Test
  void aNodeWithoutTheFrameKeyNeitherReadsNorIsHeard() throws Exception {
    Path file = folder.resolve("v/badges/u5.badge");
    PrintedBadge badge = PrintedBadge.parse(Files.readString(file).strip());
    Files.writeString(file, new PrintedBadge(badge.venue(), badge.badge(), badge.secret()).code());
    Host stranger = start(SmallVenue.CY);
    stranger.node().join(venue.room);
    Host ana = start(SmallVenue.ANA);
    Host ben = start(SmallVenue.BEN);
    for (Host each : List.of(ana, ben)) each.node().join(venue.room);

    stranger.say(venue.room, "A penguin");
    ana.say(venue.room, "A public walrus");
    ben.awaitText(venue.room, "A public walrus");
    ben.crash();
    ben.restart();
    ana.say(venue.room, "Another walrus");

    ben.node().awaitTexts(venue.room, "A public walrus", "Another walrus");
    assertThat(overheardOnAir()).contains("A public walrus", "Another walrus");
    assertThat(hall.overheard(frame -> frame)).doesNotContain("walrus");
    assertThat(stranger.node().texts(venue.room)).containsExactly("A penguin");
    assertThat(ana.node().status().path("neighbours").asInt()).isEqualTo(1);
  }
}
