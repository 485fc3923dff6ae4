package harbor.node.store;

import static harbor.node.store.Failures.assertFails;

import harbor.node.store.StorageException.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An opener looks at the log before it has the lock, so the owner may be writing it. */
class LiveLogTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"5, DAMAGED", "6, IN_USE"})
  void whatSeemsLostIsDamageOnlyIfNobodyHasCommittedMeanwhile(int afterwards, Reason reason) {
    Path file = folder.resolve("store.db");
    confirm(file, 5);
    SqliteDriver overtaken =
        new SqliteDriver() {
          @Override
          public int applicationIdWithoutLog(Path unused) {
            confirm(file, afterwards);
            return 4;
          }

          @Override
          public SqliteDatabase open(Path unused) {
            throw new AssertionError("SQLite must not see the log");
          }

          @Override
          public SqliteDatabase openDraft(Path draft) {
            return open(draft);
          }

          @Override
          public void publish(Path draft, Path unused) {}
        };

    assertFails(reason, () -> CommitMarkingDatabase.inspect(overtaken, file));
  }

  private static void confirm(Path file, int commit) {
    CommitMarker commitMarker = new CommitMarker(Sqlite.witnessOf(file));
    try {
      commitMarker.write(commit);
      commitMarker.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
