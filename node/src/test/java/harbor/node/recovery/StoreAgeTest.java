package harbor.node.recovery;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.DataFolder;
import harbor.node.folder.OrderFile;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.time.OrderMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a count beyond the store's, or marks that are a copy, speak against a store. */
class StoreAgeTest {
  @TempDir Path data;
  @TempDir Path saved;
  private DataFolder folder;
  private Path keys;
  private Path order;

  @BeforeEach
  void aNodeHasRunForAWhile() throws Exception {
    folder = new DataFolder(data);
    keys = data.resolve("keys");
    order = keys.resolve("order");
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoMarksThatWereOverwrittenWithTheirCopy(boolean keepsTimes) throws IOException {
    copyInPlace(keys, saved, keepsTimes);
    runWith(7);

    copyInPlace(saved, keys, keepsTimes);

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.OLD);
  }

  @Test
  void norWithACopyThatWasMadeWhileTheNodeRan() throws Exception {
    OrderMarks marks = runWith(7);
    copyInPlace(keys, saved, true);
    StoreAge.UNKNOWN.mark(marks, 8);
    marks.flush();
    Thread.sleep(1_100);
    marks.flush();

    copyInPlace(saved, keys, true);

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.OLD);
  }

  /** As rsync makes one: it lists a folder first, and finds the stamp renamed when it reads. */
  @Test
  void norWithACopyThatHasMissedTheStamp() throws IOException {
    byte[] copy = Files.readAllBytes(order);
    runWith(8);

    Files.write(order, copy);

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.OLD);
    assertThat(ageOfAStoreWith(8)).isEqualTo(StoreAge.UNKNOWN);
  }

  @Test
  void suchMarksDoNotSayWhereTheLostLogEnded() throws IOException {
    OrderMarks marks = runWith(7);
    marks.put(OrderMarks.LOG_END, 1_234);
    marks.flush();
    byte[] copy = Files.readAllBytes(order);
    assertThat(folder.orderMarks().get(OrderMarks.LOG_END)).isEqualTo(1_234);
    runWith(8);

    Files.write(order, copy);

    assertThat(folder.orderMarks().get(OrderMarks.LOG_END)).isZero();
  }

  @Test
  void aDoubtThatHasEndedIsGoneFromTheStampAtOnce() throws IOException {
    OrderMarks marks = folder.orderMarks();
    StoreAge.OLD.mark(marks, 7);
    marks.flush();

    StoreAge.UNKNOWN.mark(marks, 7);
    marks.flush();

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.UNKNOWN);
  }

  @Test
  void norWithACopyFromBeforeTheFirstStamp() throws IOException {
    for (Path each : filesIn(keys)) Files.delete(each);
    OrderMarks unstamped = new OrderFile(order);
    StoreAge.UNKNOWN.mark(unstamped, 7);
    unstamped.flush();
    copyInPlace(keys, saved, true);
    runWith(8);
    assertThat(ageOfAStoreWith(8)).isEqualTo(StoreAge.UNKNOWN);

    copyInPlace(saved, keys, true);

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.OLD);
  }

  @Test
  void theDoubtOutlastsARestartAndEndsOnceTheNodeHasCaughtUp() throws IOException {
    copyInPlace(keys, saved, true);
    runWith(8);
    copyInPlace(saved, keys, true);
    folder.orderMarks().flush();
    OrderMarks marks = folder.orderMarks();
    StoreAge.of(marks, 7).mark(marks, 7);
    marks.flush();
    assertThat(ageOfAStoreWith(8)).isEqualTo(StoreAge.OLD);

    runWith(8);

    assertThat(ageOfAStoreWith(8)).isEqualTo(StoreAge.UNKNOWN);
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
  void norIsAChangeOfOwnerOrModeOrAHardLink() throws Exception {
    Thread.sleep(1_100);

    for (Path each : filesIn(keys)) {
      Files.setOwner(each, Files.getOwner(each));
      Files.setPosixFilePermissions(each, PosixFilePermissions.fromString("rwx------"));
      Files.createLink(saved.resolve(each.getFileName()), each);
    }

    assertThat(ageOfAStoreWith(7)).isEqualTo(StoreAge.UNKNOWN);
  }

  private OrderMarks runWith(int events) throws IOException {
    OrderMarks marks = folder.orderMarks();
    StoreAge.UNKNOWN.mark(marks, events);
    marks.flush();
    return marks;
  }

  /** As {@code cp -a} or {@code cp -r} does: a file that is there keeps its inode. */
  private static void copyInPlace(Path from, Path to, boolean keepsTimes) throws IOException {
    for (Path each : filesIn(from)) {
      Path copy = Files.write(to.resolve(each.getFileName()), Files.readAllBytes(each));
      if (keepsTimes) Files.setLastModifiedTime(copy, Files.getLastModifiedTime(each));
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private void replaceWithACopy() throws IOException {
    Path copy = Files.copy(order, data.resolve("copy"), COPY_ATTRIBUTES);
    Files.move(copy, order, StandardCopyOption.REPLACE_EXISTING);
  }

  private StoreAge ageOfAStoreWith(int events) throws IOException {
    return StoreAge.of(folder.orderMarks(), events);
  }
}
