package harbor.node.store;

import static harbor.node.store.Failures.assertFails;
import static harbor.node.store.Samples.ANA;
import static harbor.node.store.Samples.HALL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.StorageException.Reason;
import harbor.room.event.Attachment;
import harbor.room.event.BlobId;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.MessageOptions;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for files and the check of the rows, which would each decode every event. */
class StorePassesTest {
  private static final int BLOCK = Summaries.BLOCK_ROWS;

  @TempDir Path folder;

  @Test
  void theSearchForFilesIsGivenNoOtherEvent() {
    Placed summarised = withFile(1, null);
    Placed inThread = withFile(2, Samples.id("root"));
    Placed recent = withFile(3, null);
    try (Store store = open("store")) {
      store.events().putPlaced(summarised);
      store.events().putPlaced(inThread);
      fill(store, 0);
      store.events().putPlaced(recent);
      store.commit();
      assertThat(withFiles(store)).containsExactly(summarised, inThread, recent);
    }
    try (Store store = open("store")) {
      assertThat(withFiles(store)).containsExactly(summarised, inThread, recent);
      long first = store.events().arrivalOf(summarised.id());
      assertThat(store.events().withFilesAfter(first, 1)).containsExactly(inThread);
      assertThat(store.events().pageOfRelated(Relation.THREAD_REPLY, HALL, null, 9))
          .containsExactly(inThread);
      store.events().remove(List.of(inThread.id()));
      assertThat(withFiles(store)).containsExactly(summarised, recent);
    }
  }

  @Test
  void itFindsAFileWhoseMessageCameAsAStubAndNoChangeOfTextIsDamage() {
    Placed filledIn = withFile(1, null);
    Placed plainFilledIn = Samples.message(2);
    List<Placed> erased = List.of(withFile(3, null), Samples.message(4));
    try (Store store = open("store")) {
      for (Placed each : List.of(filledIn, plainFilledIn))
        store.events().putPlaced(each.with(each.event().stub()));
      erased.forEach(store.events()::putPlaced);
      fill(store, 0);
      store.commit();
      for (Placed each : List.of(filledIn, plainFilledIn)) store.events().replace(each.event());
      for (Placed each : erased) store.events().replace(each.event().stub());
      store.commit();
    }
    try (Store store = open("store")) {
      assertThat(withFiles(store))
          .filteredOn(each -> BlobId.in(each.event()) != null)
          .containsExactly(filledIn);
      store.verify();
      scrubARound(store);
    }
  }

  /** Or the quick check would only add to the work of the whole one. */
  @Test
  void everySoundRowPassesTheQuickCheck() {
    Placed erased = Samples.message(1);
    Placed nameless = Samples.enrolment(ANA);
    try (Store store = open("store")) {
      for (Placed each : List.of(erased, nameless)) store.events().putPlaced(each);
      store.events().putPlaced(withFile(2, Samples.id("root")));
      store.events().putPlaced(Samples.revocation(Samples.BEN.user()));
      fill(store, 0);
      for (Placed each : List.of(erased, nameless)) store.events().replace(each.event().stub());
      store.commit();
    }
    try (Database database = database("store")) {
      CommitGroup group = new CommitGroup(database);
      List<byte[]> entries =
          requireNonNull(new Summaries(group, "events").read(0, 0).get(0)).entries();
      Rows<?> rows = new Rows<>(group, new EventRows(), 3 * BLOCK, 1);
      assertThat(rows.allPass(1, entries, EventRows::isAsWritten)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = room",
        "id = NULL",
        "bytes = substr(bytes, 2)",
        "room = id",
        "time = time + 1",
        "links = x'00000000'",
        "arrival = arrival + 1",
        "follows = x'0101'",
        "checksum = 7"
      })
  void aRoundFindsDamageToAnyColumnThatIsRead(String damage) {
    write("store", 0);
    try (Database database = database("store")) {
      Store running = new SqlStore(database);
      scrubARound(running);
      database.update("UPDATE events SET " + damage + " WHERE position = 9");
      assertFails(Reason.DAMAGED, () -> scrubARound(running));
    }
  }

  @Test
  void andASoundRowOfAnotherStore() {
    write("store", 0);
    write("other", 1_000);
    try (Database database = database("store")) {
      database.update("ATTACH ? AS other", folder.resolve("other").toString());
      database.update("REPLACE INTO main.events SELECT * FROM other.events WHERE position = 9");
      assertFails(Reason.DAMAGED, () -> scrubARound(new SqlStore(database)));
    }
  }

  private void write(String name, int first) {
    try (Store store = open(name)) {
      fill(store, first);
      store.commit();
    }
  }

  private Store open(String name) {
    return Sqlite.open(folder.resolve(name), Sqlite.NO_QUOTA);
  }

  private Database database(String name) {
    return new JdbcSqlite.Driver().open(folder.resolve(name));
  }

  private static void fill(Store store, int first) {
    for (int i = 0; i < 3 * BLOCK; i++) store.events().putPlaced(Ledger.event(first + i));
  }

  private static List<Placed> withFiles(Store store) {
    return store.events().withFilesAfter(ArrivalOrder.START, Integer.MAX_VALUE);
  }

  private static void scrubARound(Store store) {
    for (long left = store.scrubStepsPerRound(); left > 0; left--) store.scrub();
  }

  private static Placed withFile(int time, @Nullable EventId thread) {
    Attachment file =
        new Attachment(BlobId.of(new byte[20 + time]), "image/png", "00".repeat(16), 4, 3, "", "");
    var options = new MessageOptions(MessageOptions.Type.TEXT, thread, List.of(), false, file);
    return Samples.event(ANA, HALL, time, null, new Body.Message("slide.png", options));
  }
}
