package harbor.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.folder.DataFolder;
import harbor.node.folder.Scratch;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  @TempDir Path data;
  @TempDir Path backups;

  @BeforeEach
  void makeANode() throws IOException {
    Random random = new Random(1);
    SigningKey organiser = SigningKey.generate(random);
    PrintedBadge badge = PrintedBadge.issue(organiser, new UserId(1), Role.ATTENDEE, "Ana", random);
    Device device = Device.enrol(badge, SigningKey.generate(random));
    try (DataFolder folder = new DataFolder(data);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      folder.enrol(device);
      folder.password();
      folder.metricsToken();
      Event event = device.enrolment();
      store
          .events()
          .putPlaced(new Placed(event, EventId.VENUE, 0, null, null, EventId.VENUE, null));
      store.putOwn(new OwnEvent(event.id(), "t1", Delivery.ONLY_ON_THIS_DEVICE));
      store.putNote("sessions", "Ana's");
      store.commit();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE events SET time = 1",
        "UPDATE events SET links = NULL",
        "UPDATE own SET request = 't2'",
        "UPDATE notes SET value = 'Ben'",
        "UPDATE lengths SET length = 0 WHERE position = 0",
        "INSERT INTO summaries VALUES (0, x'00', 0)",
        "DELETE FROM events",
        "DELETE FROM own",
        "DELETE FROM notes"
      })
  void aStoreWithADamagedRowIsNotBackedUp(String damage) throws SQLException {
    try (Connection file =
            DriverManager.getConnection("jdbc:sqlite:" + data.resolve(DataFolder.DATABASE));
        Statement statement = file.createStatement()) {
      assertThat(statement.executeUpdate(damage)).isOne();
    }

    assertThatThrownBy(() -> Backup.make(data, backups.resolve("saved.zip")))
        .hasMessageContaining("damaged");
    assertThat(backups).isEmptyDirectory();
  }

  @Test
  void aDesksLedgerComesBackAndIsMarkedAsOld(@TempDir Path again) throws IOException {
    Files.writeString(data.resolve("desk-ledger.json"), "[]");
    Backup.make(data, backups.resolve("saved.zip"));

    Backup.unpack(backups.resolve("saved.zip"), again);

    assertThat(again.resolve("desk-ledger.json")).hasContent("[]");
    assertThat(again.resolve("desk-restored")).exists();
  }

  @Test
  void soIsADeskThatHadIssuedNothingYet(@TempDir Path again) throws IOException {
    Backup.make(data, backups.resolve("saved.zip"));

    Backup.unpack(backups.resolve("saved.zip"), again);

    assertThat(again.resolve("desk-restored")).exists();
  }

  @Test
  void damageToTheDirectoryOfABackupIsReportedOrHarmless() throws IOException {
    Path file = backups.resolve("saved.zip");
    Backup.make(data, file);
    byte[] sound = Files.readAllBytes(file);
    int directoryAt = new String(sound, StandardCharsets.ISO_8859_1).indexOf("PK\1\2");
    int reported = 0;
    for (int at = directoryAt; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] = (byte) (damaged[at] ^ 1 << at % 8);
      // A new name each time, since the JDK remembers a zip file's directory.
      Path copy = Files.write(backups.resolve(at + ".zip"), damaged);
      try (Scratch scratch = Scratch.in(backups)) {
        Backup.unpack(copy, scratch.folder());
        for (String key : DataFolder.KEYS) {
          assertThat(scratch.folder().resolve(key)).hasSameBinaryContentAs(data.resolve(key));
        }
      } catch (IOException e) {
        assertThat(e).as("byte %d", at).hasMessageContaining("damaged");
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(100);
  }
}
