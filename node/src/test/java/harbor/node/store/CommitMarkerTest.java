package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class CommitMarkerTest extends WitnessContract {
  private static final int O_DSYNC = 0x1000;

  @Override
  protected SqliteDriver driver() {
    return new JdbcSqlite.Driver();
  }

  /** No test can cut the power, so this asks the kernel how the witness is written. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theWitnessOfACommitIsOnTheDiskBeforeTheCommitIsConfirmed(@TempDir Path place)
      throws IOException {
    Path file = place.toRealPath().resolve("harbor.db");
    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      store.putNote("any", "thing");
      store.commit();

      assertThat(openFlagsOf(Sqlite.witnessOf(file)) & O_DSYNC).isNotZero();
    }
  }

  private static int openFlagsOf(Path file) throws IOException {
    List<Path> descriptors;
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      descriptors = all.toList();
    }
    for (Path each : descriptors) {
      if (!each.toFile().getCanonicalFile().equals(file.toFile())) continue;
      for (String line : Files.readAllLines(Path.of("/proc/self/fdinfo/" + each.getFileName())))
        if (line.startsWith("flags:")) return Integer.parseInt(line.substring(6).trim(), 8);
    }
    throw new AssertionError(file + " is not open");
  }
}
