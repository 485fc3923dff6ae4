package harbor.node.folder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.link.Organiser;
import harbor.node.store.Sqlite;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.OrderMarks;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private final Device ana = new Organiser(1).device(Role.ATTENDEE);
  @TempDir Path path;

  @Test
  void aNewKeyHasNotRunUntilANodeSaysSoHoweverOftenItsFolderIsOpened() throws IOException {
    try (DataFolder folder = new DataFolder(path)) {
      folder.enrolNew(ana);
    }
    try (DataFolder folder = new DataFolder(path)) {
      assertThat(folder.hasRun()).isFalse();
      folder.noteRun();
    }
    try (DataFolder folder = new DataFolder(path)) {
      assertThat(folder.hasRun()).isTrue();
    }
  }

  @Test
  void aWriteThatFailsLeavesNoDraftBehind() {
    PrivateFiles.Content tooLarge =
        out -> {
          out.write(new byte[100]);
          throw new IOException("No space left on device");
        };

    assertThatIOException().isThrownBy(() -> PrivateFiles.write(path.resolve("a.zip"), tooLarge));
    assertThat(path).isEmptyDirectory();
  }

  @Test
  void orderMarksAreKeptWithTheKeysAndADamagedOneCostsNoOther() throws IOException {
    EventId room = EventId.hashOf(new byte[1]);
    try (DataFolder folder = new DataFolder(path)) {
      OrderMarks marks = folder.orderMarks();
      for (long time = 1; time <= 3; time++) {
        marks.put(EventId.VENUE, time);
        marks.put(room, 10 * time);
        marks.sync();
      }
      assertThat(folder.orderMarks().get(EventId.VENUE)).isEqualTo(3);
      assertThat(permissionsOf("keys/order")).isEqualTo("rw-------");

      byte[] content = Files.readAllBytes(path.resolve("keys/order"));
      assertThat(content).hasSize(64);
      content[EventId.BYTES] ^= 1;
      Files.write(path.resolve("keys/order"), content);
      assertThat(folder.orderMarks().get(EventId.VENUE)).isZero();
      assertThat(folder.orderMarks().get(room)).isEqualTo(30);
    }
  }

  @Test
  void keysArePrivateAndSurviveARestart() throws IOException {
    String password;
    try (DataFolder folder = new DataFolder(path)) {
      assertThat(folder.device()).isNull();
      folder.enrol(ana);
      password = folder.password();
    }
    try (DataFolder folder = new DataFolder(path)) {
      assertThat(requireNonNull(folder.device()).key().seed()).isEqualTo(ana.key().seed());
      assertThat(folder.password()).isEqualTo(password).hasSize(20);
      assertThatIOException().isThrownBy(() -> folder.enrol(ana));
    }
    assertThat(permissionsOf("keys")).isEqualTo("rwx------");
    assertThat(permissionsOf("keys/device")).isEqualTo("rw-------");
    assertThat(permissionsOf("keys/password")).isEqualTo("rw-------");
  }

  @Test
  void aKeyThatIsDamagedAnywhereOrOpenToOthersIsRefused() throws IOException {
    Path file = path.resolve("keys/device");
    try (DataFolder folder = new DataFolder(path)) {
      folder.enrol(ana);
      byte[] sound = Files.readAllBytes(file);
      for (int i = 0; i < sound.length; i++) {
        byte[] damaged = sound.clone();
        damaged[i] ^= 1;
        Files.write(file, damaged);
        assertThatIOException().isThrownBy(folder::device).withMessageContaining("damaged");
      }
      Files.write(file, sound);
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
      assertThatIOException().isThrownBy(folder::device).withMessageContaining("chmod 600");
    }
  }

  @Test
  void aFolderHasOneOwnerAtATime() throws IOException {
    DataFolder first = new DataFolder(path);
    assertThatIOException().isThrownBy(() -> new DataFolder(path)).withMessageContaining("in use");
    first.close();
    new DataFolder(path).close();
  }

  @Test
  void theQuotaFileFillsAndFreesTheDiskUnderAnOpenStore() throws IOException {
    try (DataFolder folder = new DataFolder(path);
        Store store = folder.openStore(Sqlite.NO_QUOTA)) {
      store.putNote("before", "kept");
      store.commit();

      Files.writeString(path.resolve(DataFolder.QUOTA), "0\n");
      assertThatThrownBy(() -> store.putNote("during", "refused"))
          .isInstanceOfSatisfying(
              StorageException.class,
              e -> assertThat(e.reason()).isEqualTo(StorageException.Reason.FULL));
      assertThat(store.note("before")).isEqualTo("kept");

      Files.delete(path.resolve(DataFolder.QUOTA));
      store.putNote("after", "kept");
      store.commit();
      assertThat(store.note("during")).isNull();
      assertThat(store.note("after")).isEqualTo("kept");
    }
  }

  private String permissionsOf(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path.resolve(name)));
  }
}
