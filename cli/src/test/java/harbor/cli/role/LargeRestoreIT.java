package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A history of 72 MB, and programs whose heaps have 64 MB. */
class LargeRestoreIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private Shell small;

  @BeforeEach
  void fillAStore() throws Exception {
    venue = new SmallVenue(folder);
    small = new Shell(folder, List.of("env", "HARBOR_JAVA_OPTS=-Xmx64m"));
    RunningNode gateway = venue.start(SmallVenue.GATEWAY + " --import v/venue.events");
    gateway.join(venue.room);
    gateway.stop();
    SigningKey key = new SigningKey(Files.readAllBytes(folder.resolve("v/keys/organiser")));
    Random random = new Random(1);
    try (DataFolder data = new DataFolder(folder.resolve("gateway"));
        Store store = data.openStore(Sqlite.NO_QUOTA)) {
      History history =
          new History(
              DataFolder.venueOf(folder.resolve("gateway")),
              store.events(),
              Notary.PLAIN,
              new History.Observer() {});
      for (int user = 100; user < 280; user++) {
        PrintedBadge badge =
            PrintedBadge.issue(key, new UserId(user), Role.ATTENDEE, "Guest", random);
        Device device = Device.enrol(badge, SigningKey.generate(random));
        history.add(device.enrolment());
        for (int line = 0; line <= 100; line++) {
          Action action = line == 0 ? new Action.Join() : new Action.Post("x".repeat(4_000), null);
          Event event =
              history.compose(
                  device, EventId.parse(venue.room), action, System.currentTimeMillis());
          history.add(event);
        }
        store.commit();
      }
    }
  }

  @AfterEach
  void killAll() throws Exception {
    venue.killAll();
  }

  @Test
  void aRunningNodeTakesInItsBackup() throws Exception {
    venue.shell.runHarbor("backup gateway saved.zip");
    RunningNode gateway = venue.start(small, SmallVenue.GATEWAY + " --no-lan");
    gateway.status();

    small.runHarbor("restore saved.zip gateway");

    Shell.await(
        "it has taken them in",
        () -> !Files.exists(folder.resolve("gateway/" + DataFolder.RESTORED)));
    assertThat(gateway.status().has("role")).isTrue();
  }

  @Test
  void itsStoreCanBeSalvaged() throws Exception {
    venue.shell.run("cp", "-a", "gateway/store", "old");

    assertThat(small.runHarbor("restore old gateway")).matches("Handed the 18\\d{3} events.*");
  }
}
