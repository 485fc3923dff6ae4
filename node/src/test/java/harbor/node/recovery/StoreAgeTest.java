package harbor.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.OrderFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data folder that was copied back whole has marks that agree with its store. */
class StoreAgeTest {
  @TempDir Path folder;

  @Test
  void marksThatWereReplacedByTheirCopyVouchForNothing() throws IOException {
    Path path = markedFile();
    Path copy = Files.copy(path, folder.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(StoreAge.of(new OrderFile(path), 7, false)).isEqualTo(StoreAge.UNKNOWN);

    Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);

    assertThat(StoreAge.of(new OrderFile(path), 7, true)).isEqualTo(StoreAge.OLD);
  }

  @Test
  void norDoMarksThatWereOverwrittenWithTheirCopy() throws Exception {
    Path path = markedFile();
    byte[] copy = Files.readAllBytes(path);
    Thread.sleep(1_100);

    Files.write(path, copy);

    assertThat(StoreAge.of(new OrderFile(path), 7, true)).isEqualTo(StoreAge.OLD);
  }

  private Path markedFile() throws IOException {
    Path path = folder.resolve("order");
    OrderFile marks = new OrderFile(path);
    StoreAge.UNKNOWN.mark(marks, 7);
    marks.flush();
    return path;
  }
}
