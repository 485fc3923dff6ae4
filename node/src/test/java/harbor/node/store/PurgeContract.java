package harbor.node.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is erased or cleared must be in none of a store's files, once it is purged. */
public abstract class PurgeContract {
  private static final Pattern MARK = Pattern.compile("<<([0-9]+)>>");

  /** Opens the same disk every time. */
  protected abstract Store open();

  /** The folders with all the database's files, which stays open. */
  protected abstract List<Path> folders();

  @Test
  void noCopyOfAnErasedTextIsLeftByWaitingGrowingOrMovingRows() throws IOException {
    Random random = new Random(1);
    Map<Integer, Placed> whole = new TreeMap<>();
    Set<Placed> waiting = new LinkedHashSet<>();
    List<Placed> erased = new ArrayList<>();
    try (Store store = open()) {
      for (int round = 0; round < 4; round++) {
        for (int number = 600 * round; number < 600 * (round + 1); number++) {
          int repeats =
              random.nextInt(40) == 0
                  ? random.nextInt(900)
                  : random.nextInt(3) == 0 ? random.nextInt(30) : 0;
          Placed message = message(number, ("<<" + number + ">>").repeat(1 + repeats));
          whole.put(number, message);
          if (random.nextInt(3) == 0 && waiting.add(message))
            store.events().putWaiting(message.event(), number);
          else store.events().putPlaced(message);
          if (number % 50 == 0) store.commit();
        }
        store.commit();
        for (Placed each : List.copyOf(waiting))
          if (random.nextBoolean() && waiting.remove(each))
            store.events().putPlaced(each.with(requireNonNull(store.events().held(each.id()))));
        store.commit();
        for (int number : List.copyOf(whole.keySet())) {
          if (random.nextInt(3) > 0) continue;
          Placed message = requireNonNull(whole.remove(number));
          store.events().replace(message.event().stub());
          erased.add(message);
        }
        store.commit();
        Ledger.purge(store);
        // PostgreSQL compresses the few long ones.
        assertThat(marksInFiles())
            .isSubsetOf(whole.keySet())
            .hasSizeGreaterThan(whole.size() * 9 / 10);
      }
    }
    try (Store store = open()) {
      store.verify();
      for (Placed each : erased) {
        assertThat(requireNonNull(store.events().held(each.id())).isStub()).isTrue();
        if (!waiting.contains(each)) assertThat(store.events().placed(each.id())).isEqualTo(each);
      }
    }
  }

  /** SQLite's own zeroing misses about one in a thousand of these. */
  @Test
  void nothingStaysOfEventsThatTookTurnsInTheRowsOfThoseThatWait() throws IOException {
    Random random = new Random(1);
    List<Placed> waiting = new ArrayList<>();
    try (Store store = open()) {
      for (int number = 1; number <= 9_000; number++) {
        int repeats = new int[] {1, 1, 1, 3, 30, 200}[random.nextInt(6)];
        Placed message = message(number, ("<<" + number + ">>").repeat(repeats));
        store.events().putWaiting(message.event(), number);
        waiting.add(message);
        if (number % 300 > 0) continue;
        store.commit();
        Collections.shuffle(waiting, random);
        List<Placed> due = waiting.subList(0, waiting.size() / (number == 9_000 ? 1 : 10));
        for (Placed each : due) store.events().putPlaced(each.with(each.event().stub()));
        due.clear();
        store.commit();
      }
      Ledger.purge(store);

      assertThat(marksInFiles()).isEmpty();
    }
  }

  @Test
  void nothingStaysOfNotesThatGrewAndWereErasedBesideManyEvents() throws IOException {
    Random random = new Random(1);
    Set<Integer> kept = new TreeSet<>();
    try (Store store = open()) {
      for (int number = 0; number < 300; number++) store.events().putPlaced(message(number, "a"));
      for (int write = 0; write < 3_000; write++) {
        int number = random.nextInt(600);
        store.putNote("account/" + number, ("<<" + number + ">>").repeat(1 + random.nextInt(60)));
        kept.add(number);
        if (write % 100 == 0) store.commit();
      }
      for (int number = 0; number < 600; number += 2)
        if (kept.remove(number)) store.putNote("account/" + number, null);
      store.commit();
      Ledger.purge(store);

      assertThat(marksInFiles()).isEqualTo(kept);
      store.verify();
    }
  }

  @Test
  void aStoreThatIsClearedIsEmptyAndUsableUnlessThatIsRolledBack() throws IOException {
    try (Store store = open()) {
      for (int number = 0; number < 700; number++)
        store.events().putPlaced(message(number, "<<" + number + ">>"));
      store.putNote("account", "<<1000>>");
      store.putOwn(new OwnEvent(Samples.id("own"), "<<1001>>", Delivery.REACHED_HOME));
      store.commit();
      store.clear();
      store.rollback();
      assertThat(store.note("account")).isNotNull();
      assertThat(store.events().pageAfter(Samples.HALL, null, 1_000)).hasSize(700);

      store.clear();
      store.events().putPlaced(message(2000, "<<2000>>"));
      store.commit();
      Ledger.purge(store);

      assertThat(marksInFiles()).containsExactly(2000);
    }
    try (Store store = open()) {
      store.verify();
      assertThat(store.note("account")).isNull();
      assertThat(store.events().pageAfter(Samples.HALL, null, 1_000)).hasSize(1);
    }
  }

  private static Placed message(int number, String text) {
    RoomEvent event = Samples.message(Samples.ANA, Samples.HALL, number, text).roomEvent();
    return new Placed(
        event, Samples.HALL, number, null, null, Samples.HALL, event.citations().membership());
  }

  private Set<Integer> marksInFiles() throws IOException {
    Set<Integer> marks = new TreeSet<>();
    for (Path folder : folders()) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(Files::isRegularFile).toList())
          MARK.matcher(Files.readString(file, ISO_8859_1))
              .results()
              .forEach(each -> marks.add(Integer.parseInt(each.group(1))));
      }
    }
    return marks;
  }
}
