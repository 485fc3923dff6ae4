package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static harbor.node.store.Samples.HALL;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.StorageException.Reason;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damage that comes after the check at the start, and hides a row from the index of its positions.
 */
public abstract class DamagedIndexContract {
  static final int EVENTS = 450;

  /** Enough for a summary, so that a start does not read the first of them. */
  private static final int OTHER_ROWS = Summaries.BLOCK_ROWS + 2;

  private static final int TABLE_INTERIOR = 0x05;
  private static final int CELL_COUNT_AT = 3;
  private static final int CELLS_AT = 12;

  private static final List<Function<Store, Object>> QUESTIONS =
      Questions.about(
          IntStream.range(0, EVENTS + OTHER_ROWS).mapToObj(i -> at(i / 3, i)).toList(),
          IntStream.range(EVENTS, EVENTS + OTHER_ROWS).mapToObj(i -> "t" + i).toList());

  @TempDir Path folder;
  private Path file;

  protected abstract SqliteDriver driver();

  /** Three events share each time. */
  @BeforeEach
  void writeASoundStore() {
    file = folder.resolve("store.db");
    try (Store store = Sqlite.open(driver(), file, Sqlite.NO_QUOTA)) {
      for (int i = 0; i < EVENTS; i++) store.events().putPlaced(at(i / 3, i));
      for (int i = EVENTS; i < EVENTS + OTHER_ROWS; i++) {
        store.events().putWaiting(Ledger.event(i).event(), 42);
        store.putOwn(new OwnEvent(Ledger.event(i).id(), "t" + i, Delivery.ONLY_ON_THIS_DEVICE));
        store.putNote("t" + i, "value");
      }
      store.commit();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1_000})
  void aRoomsHistoryIsNeverServedWithAGap(int limit) throws IOException {
    try (Store store = runningWithAnEntryLostFrom("events")) {
      assertFails(Reason.DAMAGED, () -> readAll(store.events(), limit, true));
      assertFails(Reason.DAMAGED, () -> readAll(store.events(), limit, false));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "waiting", "own", "notes", "summaries", "lengths"})
  void oneRoundOfScrubbingFindsIt(String table) throws IOException {
    try (Store store = runningWithAnEntryLostFrom(table)) {
      assertFails(Reason.DAMAGED, () -> scrubARound(store));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "waiting", "own", "notes", "summaries", "lengths"})
  void everyAnswerIsRightOrRefused(String table) throws IOException {
    List<Object> right = soundAnswers();
    try (Store store = runningWithAnEntryLostFrom(table)) {
      assertThat(countRefusals(store, right)).isPositive();
    }
  }

  /** A large store is opened without SQLite's check. Half of the flips hit a page's directory. */
  @Test
  void soItIsAfterAFlippedBitThatNoStartHasSeen() throws IOException {
    List<Object> right = soundAnswers();
    byte[] sound = Files.readAllBytes(file);
    Random random = new Random(1);
    int reported = 0;
    for (int trial = 0; trial < flips(); trial++) {
      byte[] damaged = sound.clone();
      // The first page holds the schema, which every start compares with its own.
      int page = 1 + random.nextInt(sound.length / Sqlite.PAGE_BYTES - 1);
      int at = page * Sqlite.PAGE_BYTES + random.nextInt(trial % 2 == 0 ? 48 : Sqlite.PAGE_BYTES);
      damaged[at] = (byte) (damaged[at] ^ 1 << random.nextInt(8));
      Files.write(file, damaged);
      try (Store store = new SqlStore(driver().open(file))) {
        if (countRefusals(store, right) > 0) reported++;
      } catch (AssertionError e) {
        throw new AssertionError("a wrong answer after a flip in byte " + at, e);
      }
    }
    assertThat(reported).isGreaterThan(flips() / 2);
  }

  protected int flips() {
    return 60;
  }

  private List<Object> soundAnswers() {
    try (Store store = Sqlite.open(driver(), file, Sqlite.NO_QUOTA)) {
      return QUESTIONS.stream().map(each -> each.apply(store)).toList();
    }
  }

  private static int countRefusals(Store store, List<Object> right) {
    int refused = 0;
    for (int i = 0; i < right.size(); i++) {
      try {
        assertThat(QUESTIONS.get(i).apply(store)).as("question %d", i).isEqualTo(right.get(i));
      } catch (StorageException e) {
        assertThat(e.reason()).isEqualTo(Reason.DAMAGED);
        refused++;
      }
    }
    return refused;
  }

  @Test
  void aSoundStoreRaisesNoAlarmWhateverIsAddedOrRolledBack() {
    try (Store store = Sqlite.open(driver(), file, Sqlite.NO_QUOTA)) {
      assertThat(readAll(store.events(), 2, true)).hasSize(EVENTS);
      store.events().putPlaced(at(5, EVENTS));
      assertThat(readAll(store.events(), 7, false)).hasSize(EVENTS + 1);
      store.rollback();
      assertThat(readAll(store.events(), 7, true)).hasSize(EVENTS);
      store.events().putPlaced(at(900, 0));
      store.commit();
      assertThat(readAll(store.events(), 2, false)).hasSize(EVENTS);
      scrubARound(store);
      scrubARound(store);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void norDoItsArrivals(int limit) {
    try (Store store = Sqlite.open(driver(), file, Sqlite.NO_QUOTA)) {
      assertThat(countArrivals(store.events(), limit)).isEqualTo(EVENTS);
      store.events().putPlaced(at(5, EVENTS));
      assertThat(countArrivals(store.events(), limit)).isEqualTo(EVENTS + 1);
      store.rollback();
      store.events().putPlaced(at(900, 0));
      assertThat(countArrivals(store.events(), limit)).isEqualTo(EVENTS);
    }
  }

  /** Opened past the check of a start, as if the damage had come since. */
  Store runningWithAnEntryLostFrom(String table) throws IOException {
    long[] root = {0};
    try (Database database = driver().open(file)) {
      String sql = "SELECT rootpage FROM sqlite_master WHERE name = ?";
      database.query(sql, row -> root[0] = row.number(0), table);
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int page = ((int) root[0] - 1) * Sqlite.PAGE_BYTES;
    while (bytes.get(page) == TABLE_INTERIOR) {
      page = (bytes.getInt(page + bytes.getChar(page + CELLS_AT)) - 1) * Sqlite.PAGE_BYTES;
    }
    bytes.putChar(page + CELL_COUNT_AT, (char) (bytes.getChar(page + CELL_COUNT_AT) - 1));
    Files.write(file, bytes.array());
    return new SqlStore(driver().open(file));
  }

  private static void scrubARound(Store store) {
    for (long left = store.scrubStepsPerRound(); left > 0; left--) store.scrub();
  }

  private static List<Placed> readAll(EventStore events, int limit, boolean forwards) {
    List<Placed> all = new ArrayList<>();
    while (true) {
      OrderKey from = all.isEmpty() ? null : all.get(all.size() - 1).key();
      List<Placed> page =
          forwards ? events.pageAfter(HALL, from, limit) : events.pageBefore(HALL, from, limit);
      all.addAll(page);
      if (page.size() < limit) return all;
    }
  }

  private static int countArrivals(EventStore events, int limit) {
    int count = 0;
    for (long from = ArrivalOrder.START; ; ) {
      List<EventId> page = events.arrivedAfter(HALL, from, limit);
      count += page.size();
      if (page.size() < limit) return count;
      from = events.arrivalOf(page.get(limit - 1));
    }
  }

  private static Placed at(long time, int number) {
    Placed placed = Ledger.event(number);
    return new Placed(placed.event(), HALL, time, placed.previous(), null, HALL, null);
  }
}
