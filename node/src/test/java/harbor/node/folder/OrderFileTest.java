package harbor.node.folder;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.time.OrderMarks;
import harbor.room.event.EventId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderFileTest {
  private static final EventId FIRST = OrderMarks.leftKey(0);
  private static final EventId SECOND = OrderMarks.leftKey(1);

  @TempDir Path folder;

  @Test
  void aFlushWritesOnlyWhatHasChangedAndASyncAllThatWasNeverSynced() throws IOException {
    Path path = folder.resolve("order");
    OrderFile marks = new OrderFile(path);
    marks.put(FIRST, 1);
    marks.flush();
    Files.write(path, new byte[(int) Files.size(path)]);

    marks.put(SECOND, 2);
    marks.flush();
    assertThat(new OrderFile(path).get(SECOND)).isEqualTo(2);
    assertThat(new OrderFile(path).has(FIRST)).isFalse();

    marks.sync();
    assertThat(new OrderFile(path).get(FIRST)).isEqualTo(1);
  }
}
