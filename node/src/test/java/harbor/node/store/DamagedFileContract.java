package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.HALL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public abstract class DamagedFileContract {
  private static final int GROUPS = 40;

  @TempDir Path folder;
  private Path file;
  private byte[] sound;

  protected abstract SqliteDriver driver();

  @BeforeEach
  void writeASoundStore() throws IOException {
    file = folder.resolve("store.db");
    try (Store store = open()) {
      for (int i = 0; i < GROUPS; i++) Ledger.append(store);
    }
    sound = Files.readAllBytes(file);
  }

  @Test
  void aTruncatedFileIsReportedAndKept() throws IOException {
    for (int length : new int[] {0, 1, 99, 4096, sound.length / 2, sound.length - 4096}) {
      assertReportedAndKept(Reason.DAMAGED, Arrays.copyOf(sound, length));
    }
  }

  @Test
  void someOtherFileIsReportedAndKept() throws IOException {
    assertReportedAndKept(Reason.DAMAGED, "Dear diary. ".repeat(1000).getBytes(UTF_8));
  }

  @Test
  void aNewerHarborsFileIsReportedAndKept() throws IOException {
    try (Database database = driver().open(file)) {
      database.setSchemaVersion(Schema.VERSION + 1);
    }
    assertReportedAndKept(Reason.TOO_NEW, Files.readAllBytes(file));
  }

  @Test
  void aLogWhoseFileIsEmptyOrGoneIsReportedAndKept() throws IOException {
    Path log = Files.writeString(folder.resolve("store.db-wal"), "the last commits");
    assertReportedAndKept(Reason.DAMAGED, new byte[0]);
    Files.delete(file);
    assertFails(Reason.DAMAGED, this::open);
    assertThat(file).doesNotExist();
    assertThat(log).hasContent("the last commits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bytes = (SELECT bytes FROM events WHERE time = 0)",
        "bytes = substr(bytes, 1, 70)",
        "links = x'00000000'",
        "checksum = (SELECT checksum FROM events WHERE time = 0)",
        "arrival = 5",
        "position = 9999",
        "links = NULL",
        "id = x'00'",
        "time = 5"
      })
  void aDamagedRowIsNeverServed(String damage) {
    try (Database database = driver().open(file)) {
      assertThat(database.update("UPDATE events SET " + damage + " WHERE time = 3")).isOne();
    }
    try (Store store = open()) {
      assertFails(Reason.DAMAGED, () -> store.events().pageAfter(HALL, null, 9));
      assertThat(store.events().latestOf(HALL, ANA.id())).isNotNull();
    }
  }

  @Test
  void damageThatIsFoundAfterAKillChangesNoFile() throws IOException {
    Remains killed;
    try (Store store = open()) {
      Ledger.append(store);
      killed = new Remains(file);
    }
    byte[] event = Ledger.event(0).event().bytes();
    int eventAt = new String(sound, ISO_8859_1).lastIndexOf(new String(event, ISO_8859_1));
    for (int at : new int[] {eventAt + event.length - 1, eventAt - eventAt % Sqlite.PAGE_BYTES}) {
      killed.database[at] ^= 1;
      killed.writeTo(file);

      assertFails(
          Reason.DAMAGED,
          () -> {
            try (Store store = open()) {
              Ledger.audit(store);
            }
          });

      assertThat(file).hasBinaryContent(killed.database);
      assertThat(Sqlite.logOf(file)).hasBinaryContent(killed.log);
      assertThat(Sqlite.witnessOf(file)).hasBinaryContent(killed.witness);
      killed.database[at] ^= 1;
    }
  }

  @Test
  void aFlippedBitIsReportedOrHarmless() throws IOException {
    Random random = new Random(1);
    int reported = 0;
    for (int trial = 0; trial < 1000; trial++) {
      byte[] damaged = sound.clone();
      int at = random.nextInt(sound.length);
      damaged[at] = (byte) (damaged[at] ^ 1 << random.nextInt(8));
      Files.write(file, damaged);
      try (Store store = open()) {
        assertThat(Ledger.audit(store)).isEqualTo(GROUPS);
      } catch (StorageException e) {
        assertThat(e.reason()).as("byte %d: %s", at, e.getCause()).isEqualTo(Reason.DAMAGED);
        reported++;
      } catch (AssertionError e) {
        throw new AssertionError("a wrong answer after a flip in byte " + at, e);
      }
    }
    assertThat(reported).isGreaterThan(300);
  }

  private void assertReportedAndKept(Reason reason, byte[] content) throws IOException {
    Files.write(file, content);
    assertFails(reason, this::open);
    assertThat(file).hasBinaryContent(content);
  }

  private Store open() {
    return Sqlite.open(driver(), file, Sqlite.NO_QUOTA);
  }
}
