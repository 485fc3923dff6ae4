package harbor.node.recovery;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.time.OrderMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a count beyond the store's, or marks that are a copy, speak against a store. */
class StoreAgeTest {
  @TempDir Path data;
  private DataFolder folder;
  private Path order;

  @BeforeEach
  void aNodeHasRunForAWhile() throws Exception {
    folder = new DataFolder(data);
    order = data.resolve("keys/order");
    OrderMarks marks = folder.orderMarks();
    for (int count = 5; count <= 7; count++) {
      StoreAge.UNKNOWN.mark(marks, count);
      marks.flush();
      // A file's times are those of the kernel's last tick.
      Thread.sleep(20);
    }
  }

  @AfterEach
  void close() throws IOException {
    folder.close();
  }

  @Test
  void aStoreWithFewerEventsThanWereCountedIsOld() throws IOException {
    assertThat(ageOfAStoreWith(6)).isEqualTo(StoreAge.OLD);
    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.UNKNOWN);
  }

  @Test
  void marksThatWereReplacedByTheirCopyVouchForNothing() throws IOException {
    replaceWithACopy();

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.OLD);
  }

  @Test
  void norDoesACopyThatMayHaveTheInodeOfTheDeletedFile() throws IOException {
    BasicFileAttributes before = Files.readAttributes(order, BasicFileAttributes.class);
    boolean keepsBirths = !before.creationTime().equals(before.lastModifiedTime());
    Path copy = Files.copy(order, data.resolve("copy"), COPY_ATTRIBUTES);
    Files.delete(order);
    Files.copy(copy, order);

    Object inode = Files.readAttributes(order, BasicFileAttributes.class).fileKey();
    boolean leavesASign = keepsBirths || !inode.equals(before.fileKey());
    assertThat(ageOfAStoreWith(7)).isEqualTo(leavesASign ? StoreAge.OLD : StoreAge.UNKNOWN);
  }

  @Test
  void keysThatWereCopiedForAStandbySayNothingAgainstItsDatabase() throws IOException {
    replaceWithACopy();
    folder.keepHistoryIn(new DatabaseUrl("postgresql://harbor@127.0.0.1/harbor"));

    assertThat(ageOfAStoreWith(9)).isEqualTo(StoreAge.UNKNOWN);
    assertThat(ageOfAStoreWith(6)).isEqualTo(StoreAge.OLD);
  }

  @Test
  void aPowerCutThatKeepsTheTimeOfAWriteAndLosesItsBytesIsNoLoss() throws Exception {
    byte[] synced = Files.readAllBytes(order);
    Thread.sleep(1_100);
    OrderMarks marks = folder.orderMarks();
    StoreAge.UNKNOWN.mark(marks, 8);
    marks.flush();

    Files.write(order, synced);

    assertThat(ageOfAStoreWith(8)).isEqualTo(StoreAge.UNKNOWN);
  }

  @Test
  void norIsAChangeOfOwnerOrAHardLink() throws Exception {
    Thread.sleep(1_100);

    Files.setOwner(order, Files.getOwner(order));
    Files.createLink(data.resolve("link"), order);

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.UNKNOWN);
  }

  private void replaceWithACopy() throws IOException {
    Path copy = Files.copy(order, data.resolve("copy"), COPY_ATTRIBUTES);
    Files.move(copy, order, StandardCopyOption.REPLACE_EXISTING);
  }

  private StoreAge ageOfAStoreWith(int events) throws IOException {
    return StoreAge.of(folder.orderMarks(), events);
  }
}
