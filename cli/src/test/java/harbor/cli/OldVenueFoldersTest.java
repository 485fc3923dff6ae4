package harbor.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.Bundle;
import harbor.node.folder.PrivateFiles;
import harbor.node.link.badge.BadgeLink;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release made the example venue, revoked the moderator u7, and replaced her badge by u10. */
class OldVenueFoldersTest {
  private static final List<String> FILES =
      List.of(
          "keys/organiser",
          "keys/device",
          "register",
          "venue.events",
          "badges.csv",
          "venue.conf",
          "attendees.csv");

  @TempDir Path fest;

  @ParameterizedTest
  @ValueSource(strings = {"6803a93", "97b06091"})
  void itOpensWholeAndItsPrintedBadgesGoOnWorking(String release) throws Exception {
    for (String file : FILES) {
      try (InputStream in = getClass().getResourceAsStream("venue-" + release + "/" + file)) {
        PrivateFiles.write(fest.resolve(file), requireNonNull(in).readAllBytes());
      }
    }
    PrintedBadge printed = badgeOf("Olga Lindqvist");
    EventId before = room(node(), "Keynotes").stateDigest();

    assertThat(make()).contains("4 rooms (0 new), 9 badges (0 new)").doesNotContain("Note");
    assertThat(room(node(), "Keynotes").stateDigest()).isEqualTo(before);
    assertThat(badgeOf("Olga Lindqvist").secret()).isEqualTo(printed.secret());

    Path conf = fest.resolve("venue.conf");
    Files.writeString(conf, Files.readString(conf).replace("Who is eating where", "Soup"));
    make();

    History node = node();
    Room keynotes = room(node, "Keynotes");
    assertThat(room(node, "Lunch").setting("topic")).isEqualTo("Soup");
    assertThat(keynotes.levels().of(new UserId(10))).isEqualTo(50);
    assertThat(node.isRevoked(new DeviceId(new UserId(7), 0))).isTrue();
    Device olga = Device.enrol(printed, SigningKey.generate(new Random(1)));
    node.add(olga.enrolment());
    node.add(node.compose(olga, keynotes.id(), new Action.Join(), 0));
    node.add(node.compose(olga, keynotes.id(), new Action.Post("Hello", null), 0));
    assertThat(printed.badge().hasOldForm()).isTrue();
    assertThat(keynotes.isOfficial(olga.user())).isTrue();
    assertThat(node.displayName(olga.user())).isEqualTo("Olga Lindqvist");
  }

  private PrintedBadge badgeOf(String name) throws IOException {
    List<String> rows = Files.readAllLines(fest.resolve("badges.csv"));
    String row = rows.stream().filter(each -> each.contains(name)).findAny().orElseThrow();
    return requireNonNull(BadgeLink.find(row)).printed();
  }

  private History node() throws IOException {
    Bundle bundle = Bundle.read(fest.resolve("venue.events"));
    History node =
        new History(
            bundle.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    bundle.events().forEach(node::add);
    return node;
  }

  private static Room room(History node, String name) {
    return node.directory().stream()
        .filter(each -> name.equals(each.setting("name")))
        .findAny()
        .orElseThrow();
  }

  private String make() {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    String[] command = {"venue", "make", fest + "", fest + "/venue.conf", fest + "/attendees.csv"};
    assertThat(Harbor.commandLine().setOut(out).setErr(out).execute(command))
        .as(said.toString())
        .isZero();
    return said.toString();
  }
}
