package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageTest {
  private static final int TABLE_LEAF = 0x0d;
  private static final int FRAME_BYTES = WriteAheadLog.FRAME_HEADER_BYTES + Sqlite.PAGE_BYTES;

  @TempDir Path original;
  @TempDir Path damaged;
  private final List<Event> stored = new ArrayList<>();
  private Path file;
  private byte[] witnessBeforeTheLastCommit = {};

  /** Half of the events are in the file, and half only in its log. Some fill more than a page. */
  @BeforeEach
  void killAWriter() throws IOException {
    file = damaged.resolve("harbor.db");
    for (int run = 0; run < 2; run++) {
      try (Store store = Sqlite.open(original.resolve("harbor.db"), Sqlite.NO_QUOTA)) {
        for (int i = 0; i < 60; i++) {
          String text = "x".repeat(i % 10 == 0 ? 8_000 : 100);
          Placed placed = Samples.message(Samples.ANA, Samples.HALL, 200 * run + 2 * i, text);
          store.events().putPlaced(placed);
          witnessBeforeTheLastCommit = Files.readAllBytes(original.resolve("harbor.db-witness"));
          store.commit();
          stored.add(placed.event());
        }
        if (run == 0) continue;
        for (String name : List.of("harbor.db", "harbor.db-wal", "harbor.db-witness"))
          Files.copy(original.resolve(name), damaged.resolve(name));
      }
    }
  }

  @Test
  void allEventsOutliveTheHeadsOfTheFileAndOfItsLog() throws IOException {
    for (Path each : List.of(file, Sqlite.logOf(file))) {
      byte[] bytes = Files.readAllBytes(each);
      Arrays.fill(bytes, 0, 30, (byte) 0x55);
      Files.write(each, bytes);
    }
    assertFails(StorageException.Reason.DAMAGED, () -> Sqlite.open(file, Sqlite.NO_QUOTA));

    assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(stored);
  }

  @Test
  void theRecordsOfOwnEventsAreNeverSaidToBeWholeIfOneIsLost() throws IOException {
    Path database = original.resolve("own.db");
    List<OwnEvent> own = new ArrayList<>();
    try (Store store = Sqlite.open(database, Sqlite.NO_QUOTA)) {
      for (int i = 0; i < 120; i++) {
        String request = i % 7 == 0 ? null : "é".repeat(50) + i;
        own.add(new OwnEvent(stored.get(i).id(), request, Delivery.values()[i % 3]));
        store.putOwn(own.get(i));
      }
      store.commit();
    }
    assertThat(Salvage.of(database)).isEqualTo(new Salvage.Finds(List.of(), own, true, Set.of()));

    byte[] whole = Files.readAllBytes(database);
    int losses = 0;
    for (int at = 0; at < whole.length; at += 512) {
      byte[] bytes = whole.clone();
      Arrays.fill(bytes, at, at + 512, (byte) 0);
      Files.write(database, bytes);
      Salvage.Finds finds = Salvage.of(database);
      if (finds.own().equals(own)) continue;
      losses++;
      assertThat(finds.hasAllOwn()).as("with damage at %d", at).isFalse();
    }
    assertThat(losses).isGreaterThan(20);
  }

  @Test
  void norIfASectorOfTheLogIsLost() throws IOException {
    Path database = damaged.resolve("own.db");
    try (Store store = Sqlite.open(original.resolve("own.db"), Sqlite.NO_QUOTA)) {
      for (int i = 0; i < 3; i++) {
        store.putOwn(OwnEvent.carried(stored.get(i).id()));
        store.commit();
      }
      store.putNote("later", "yes");
      store.commit();
      for (String name : List.of("own.db", "own.db-wal", "own.db-witness"))
        Files.copy(original.resolve(name), damaged.resolve(name));
    }
    assertThat(Salvage.of(database).hasAllOwn()).isTrue();

    byte[] whole = Files.readAllBytes(Sqlite.logOf(database));
    int losses = 0;
    for (int at = 0; at < whole.length; at += 512) {
      byte[] bytes = whole.clone();
      Arrays.fill(bytes, at, Math.min(at + 512, bytes.length), (byte) 0);
      Files.write(Sqlite.logOf(database), bytes);
      Salvage.Finds finds = Salvage.of(database);
      if (finds.own().size() == 3) continue;
      losses++;
      assertThat(finds.hasAllOwn()).as("with damage at %d", at).isFalse();
    }
    assertThat(losses).isPositive();
  }

  @Test
  void scatteredDamageCostsLittleAndInventsNothing() throws IOException {
    Random dice = new Random(1);
    for (Path each : List.of(file, Sqlite.logOf(file))) {
      byte[] bytes = Files.readAllBytes(each);
      for (int i = 0; i < bytes.length / 8_000; i++) bytes[dice.nextInt(bytes.length)] ^= 0x5a;
      Files.write(each, bytes);
    }

    assertThat(Salvage.of(file).events()).isSubsetOf(stored).hasSizeGreaterThan(100);
  }

  @Test
  void aPageThatMisdescribesItselfLosesNoRow() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    for (int at = 0; at < bytes.length; at += Sqlite.PAGE_BYTES) {
      if (bytes[at] == TABLE_LEAF) Arrays.fill(bytes, at, at + 10, (byte) 0);
    }
    Files.write(file, bytes);

    assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(stored);
  }

  @Test
  void aConfirmedCommitOutlivesTheEndOfTheLog() throws IOException {
    byte[] log = Files.readAllBytes(Sqlite.logOf(file));
    Files.write(Sqlite.logOf(file), Arrays.copyOf(log, log.length - 1));

    assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(stored);
  }

  @Test
  void aConfirmedCommitOutlivesTheHeaderOfAnyOfItsFrames() throws IOException {
    byte[] log = Files.readAllBytes(Sqlite.logOf(file));
    int frameBytes = WriteAheadLog.FRAME_HEADER_BYTES + Sqlite.PAGE_BYTES;
    for (int at = log.length - 30 * frameBytes; at < log.length; at += frameBytes) {
      byte[] hit = log.clone();
      Arrays.fill(hit, at, at + WriteAheadLog.FRAME_HEADER_BYTES, (byte) 0);
      Files.write(Sqlite.logOf(file), hit);

      assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(stored);
    }
  }

  @Test
  void aLongMessageOutlivesAWrongNumberOnAnyOfItsFrames() throws IOException {
    Path database = original.resolve("long.db");
    List<Event> said = new ArrayList<>();
    byte[] log;
    Sqlite.open(database, Sqlite.NO_QUOTA).close();
    try (Store store = Sqlite.open(database, Sqlite.NO_QUOTA)) {
      for (String text : List.of("x".repeat(8_000), "y".repeat(6_000), "short")) {
        Placed placed = Samples.message(Samples.ANA, Samples.HALL, 2L * said.size(), text);
        store.events().putPlaced(placed);
        store.commit();
        said.add(placed.event());
      }
      Files.write(file, Files.readAllBytes(database));
      Files.write(Sqlite.witnessOf(file), Files.readAllBytes(Sqlite.witnessOf(database)));
      log = Files.readAllBytes(Sqlite.logOf(database));
    }

    int frameBytes = WriteAheadLog.FRAME_HEADER_BYTES + Sqlite.PAGE_BYTES;
    for (int at = WriteAheadLog.HEADER_BYTES; at < log.length; at += frameBytes) {
      for (int flipped : new int[] {1, 2, 3, 0x40}) {
        byte[] hit = log.clone();
        hit[at + Integer.BYTES - 1] ^= (byte) flipped;
        Files.write(Sqlite.logOf(file), hit);

        assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(said);
      }
    }
  }

  /** In a log that has been started afresh, older frames lie behind the last commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFlippedBitInAnyHeaderOfTheLogLosesAMessage(boolean hasOlderFrames) throws IOException {
    List<Event> said = killAWriterOfFewMessages(hasOlderFrames);
    byte[] log = Files.readAllBytes(Sqlite.logOf(file));

    List<String> losses = new ArrayList<>();
    for (int at = 0; at < log.length; at++) {
      int inFrame = (at - WriteAheadLog.HEADER_BYTES) % FRAME_BYTES;
      if (inFrame >= WriteAheadLog.FRAME_HEADER_BYTES) continue;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        if (!survives(said, at, new byte[] {(byte) (log[at] ^ 1 << bit)}))
          losses.add("byte " + inFrame + " of frame " + at / FRAME_BYTES + ", bit " + bit);
      }
    }
    assertThat(losses).isEmpty();
  }

  /** A bad sector may begin or end at any eighth byte of a frame's header. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAHeaderThatIsOverwritten(boolean hasOlderFrames) throws IOException {
    List<Event> said = killAWriterOfFewMessages(hasOlderFrames);
    long logBytes = Files.size(Sqlite.logOf(file));

    List<String> losses = new ArrayList<>();
    for (int at = WriteAheadLog.HEADER_BYTES; at < logBytes; at += FRAME_BYTES) {
      for (int[] span : new int[][] {{0, 8}, {0, 16}, {0, 24}, {8, 24}, {16, 24}}) {
        for (int filler : new int[] {0, 0x55, 0xff}) {
          byte[] damage = new byte[span[1] - span[0]];
          Arrays.fill(damage, (byte) filler);
          if (!survives(said, at + span[0], damage))
            losses.add(filler + " at " + Arrays.toString(span) + " of frame " + at / FRAME_BYTES);
        }
      }
    }
    assertThat(losses).isEmpty();
  }

  private List<Event> killAWriterOfFewMessages(boolean hasOlderFrames) throws IOException {
    Path database = original.resolve("few.db");
    List<Event> said = new ArrayList<>();
    Sqlite.open(database, Sqlite.NO_QUOTA).close();
    // The quota sets the length at which the log is started afresh: 40 frames.
    long quota = hasOlderFrames ? 8L * 40 * Sqlite.PAGE_BYTES : Sqlite.NO_QUOTA;
    try (Store store = Sqlite.open(database, quota)) {
      for (int i = 0; hasOlderFrames && i < 20; i++) {
        store.putNote("count", Integer.toString(i));
        store.commit();
      }
      for (String text : List.of("x".repeat(8_000), "short", "y".repeat(7_000))) {
        Placed placed = Samples.message(Samples.ANA, Samples.HALL, 2L * said.size(), text);
        store.events().putPlaced(placed);
        store.putOwn(OwnEvent.carried(placed.id()));
        store.commit();
        said.add(placed.event());
      }
      Files.write(file, Files.readAllBytes(database));
      Files.write(Sqlite.witnessOf(file), Files.readAllBytes(Sqlite.witnessOf(database)));
      Files.write(Sqlite.logOf(file), Files.readAllBytes(Sqlite.logOf(database)));
    }
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(Sqlite.logOf(file)));
    long lastSalt = log.getLong(log.capacity() - FRAME_BYTES + 8);
    assertThat(lastSalt != log.getLong(16)).as("it has older frames").isEqualTo(hasOlderFrames);
    return said;
  }

  /** Whether the events and their records are all found while the log has this damage. */
  private boolean survives(List<Event> said, int at, byte[] damage) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(Sqlite.logOf(file).toFile(), "rw")) {
      byte[] sound = new byte[damage.length];
      log.seek(at);
      log.readFully(sound);
      log.seek(at);
      log.write(damage);
      Salvage.Finds finds = Salvage.of(file);
      log.seek(at);
      log.write(sound);
      return Set.copyOf(finds.events()).equals(Set.copyOf(said))
          && finds.own().size() == said.size();
    }
  }

  @Test
  void aLogWithoutItsFileGivesWhatItHolds() throws IOException {
    Files.delete(file);

    assertThat(Salvage.of(file).events()).isSubsetOf(stored).containsAll(stored.subList(60, 120));
  }

  /** Its frames were all written, their sync failed, and a shorter commit took the first place. */
  @Test
  void theEndOfARefusedCommitStaysOut() throws IOException {
    Path database = original.resolve("harbor.db");
    Path log = Sqlite.logOf(database);
    try (Store store = Sqlite.open(database, Sqlite.NO_QUOTA)) {
      store.putNote("shorter", "commit");
      store.commit();
      for (Path each : List.of(database, log, Sqlite.witnessOf(database)))
        Files.write(damaged.resolve(each.getFileName()), Files.readAllBytes(each));
      int confirmedBytes = (int) Files.size(log);
      store.events().putPlaced(Samples.message(Samples.ANA, Samples.HALL, 1_000, "refused"));
      store.commit();
      byte[] bytes = Files.readAllBytes(log);
      int rest = confirmedBytes + WriteAheadLog.FRAME_HEADER_BYTES + Sqlite.PAGE_BYTES;
      Files.write(Sqlite.logOf(file), Arrays.copyOfRange(bytes, rest, bytes.length), APPEND);
    }

    assertThat(Salvage.of(file).events()).containsExactlyInAnyOrderElementsOf(stored);
  }

  @Test
  void whatWasNeverCommittedStaysOut() throws IOException {
    Files.write(Sqlite.witnessOf(file), witnessBeforeTheLastCommit);
    byte[] log = Files.readAllBytes(Sqlite.logOf(file));
    Files.write(Sqlite.logOf(file), Arrays.copyOf(log, log.length - 1));

    assertThat(Salvage.of(file).events())
        .containsExactlyInAnyOrderElementsOf(stored.subList(0, stored.size() - 1));
  }
}
