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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that comes after the check at the start, and takes one entry from an index. */
public abstract class DamagedIndexContract {
  static final int EVENTS = 450;
  private static final int INDEX_INTERIOR = 0x02;
  private static final int CELL_COUNT_AT = 3;
  private static final int CELLS_AT = 12;

  @TempDir Path folder;
  private Path file;

  protected abstract SqliteDriver driver();

  /** Three events share each time. */
  @BeforeEach
  void writeASoundStore() {
    file = folder.resolve("store.db");
    try (Store store = Sqlite.open(driver(), file, Sqlite.NO_QUOTA)) {
      for (int i = 0; i < EVENTS; i++) store.events().putPlaced(at(i / 3, i));
      for (int i = EVENTS; i < EVENTS + 2; i++) {
        store.events().putWaiting(Ledger.event(i).event(), 42);
        store.putOwn(new OwnEvent(Ledger.event(i).id(), "t" + i, Delivery.ONLY_ON_THIS_DEVICE));
        store.putNote("note " + i, "value");
      }
      store.commit();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1_000})
  void aRoomsHistoryIsNeverServedWithAGap(int limit) throws IOException {
    try (Store store = runningWithAnEntryLostFrom("events_in_order")) {
      assertFails(Reason.DAMAGED, () -> readAll(store.events(), limit, true));
      assertFails(Reason.DAMAGED, () -> readAll(store.events(), limit, false));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "events_by_id",
        "events_in_order",
        "events_by_sender",
        "events_by_room_arrival",
        "citations_by_author",
        "waits_by_hint",
        "own_by_request",
        "own_underway",
        "sqlite_autoindex_notes_1"
      })
  void oneRoundOfScrubbingFindsIt(String index) throws IOException {
    try (Store store = runningWithAnEntryLostFrom(index)) {
      assertFails(Reason.DAMAGED, () -> scrubARound(store));
    }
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
  Store runningWithAnEntryLostFrom(String index) throws IOException {
    long[] root = {0};
    try (Database database = driver().open(file)) {
      String sql = "SELECT rootpage FROM sqlite_master WHERE name = ?";
      database.query(sql, row -> root[0] = row.number(0), index);
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int page = ((int) root[0] - 1) * Sqlite.PAGE_BYTES;
    while (bytes.get(page) == INDEX_INTERIOR) {
      page = (bytes.getInt(page + bytes.getChar(page + CELLS_AT)) - 1) * Sqlite.PAGE_BYTES;
    }
    bytes.putChar(page + CELL_COUNT_AT, (char) (bytes.getChar(page + CELL_COUNT_AT) - 1));
    Files.write(file, bytes.array());
    return new SqlStore(driver().open(file), /* checksIndexes= */ true);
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
