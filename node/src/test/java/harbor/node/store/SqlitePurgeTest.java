package harbor.node.store;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

class SqlitePurgeTest extends PurgeContract {
  @TempDir Path folder;

  @Override
  protected Store open() {
    return Sqlite.open(folder.resolve("store.db"), Sqlite.NO_QUOTA);
  }

  @Override
  protected List<Path> folders() {
    return List.of(folder);
  }
}
