package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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

  @Test
  void aDeletedMessageRewritesNoNote() {
    List<String> statements = new ArrayList<>();
    open().close();
    try (SqliteDatabase sqlite = new JdbcSqlite.Driver().open(folder.resolve("store.db"))) {
      Database watched =
          new ForwardingDatabase(sqlite) {
            @Override
            public int update(String sql, @Nullable Object... arguments) {
              statements.add(sql);
              return super.update(sql, arguments);
            }
          };
      Store store = new SqlStore(new PurgingDatabase(watched, sqlite));

      assertThat(store.purge(false, false)).isTrue();
    }

    assertThat(statements)
        .anyMatch(sql -> sql.contains("waiting"))
        .noneMatch(sql -> sql.matches(".*(notes|TEMP|VACUUM).*"));
  }
}
