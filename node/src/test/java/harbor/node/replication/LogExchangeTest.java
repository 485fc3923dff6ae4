package harbor.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two logs and a path between them, on a virtual clock. The test plays sync's part. */
class LogExchangeTest {
  private record Task(long atMillis, Runnable work) {}

  private final Random random = new Random(1);
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis));
  private long now;
  private double loss;
  private int jitterMillis;
  private int bytesMax = 16_000;
  private final End home = new End();
  private final End hall = new End();

  private final class End extends MemoryLog {
    LogExchange logs = open(Mark.START);
    long bytesSent;

    LogExchange open(Mark mark) {
      return new LogExchange(this, mark, LogExchange.Pace.thrifty(bytesMax), this::send, now);
    }

    private void send(byte[] datagram) {
      assertThat(datagram.length).isLessThanOrEqualTo(bytesMax);
      bytesSent += datagram.length;
      End other = this == home ? hall : home;
      for (int copies = random.nextDouble() < loss ? 2 : 1; copies > 0; copies--)
        if (random.nextDouble() >= loss) later(() -> other.logs.heard(datagram, now));
    }

    @Override
    public void place(EventId id) {
      super.place(id);
      logs.source.notePlaced(ShortId.of(id), arrivalOf(id), now);
    }

    void takeFromTheOther(EventId id) {
      logs.source.noteTheirs(ShortId.of(id));
      place(id);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void overAPathThatLosesRepeatsAndReordersAMarkStandsOnlyForWhatIsHeld(long seed) {
    random.setSeed(seed);
    loss = 0.2;
    jitterMillis = 3_000;
    bytesMax = 200;
    connect(Mark.START);
    List<Runnable> withheld = new ArrayList<>();

    for (EventId id : events(300)) {
      End first = random.nextBoolean() ? home : hall;
      End second = first == home ? hall : home;
      first.place(id);
      Runnable copy =
          random.nextBoolean() ? () -> second.place(id) : () -> second.takeFromTheOther(id);
      if (random.nextInt(50) == 0) withheld.add(copy);
      else later(copy);
      if (!withheld.isEmpty() && random.nextInt(40) == 0) later(withheld.remove(0));
      pass(random.nextInt(500));
      assertThat(home.log.headMap(hall.logs.reader.mark().arrival(), true).values())
          .allMatch(hall.numbers::containsKey);
    }

    withheld.forEach(Runnable::run);
    pass(600_000);
    assertThat(hall.logs.reader.mark().arrival()).isEqualTo(home.latestArrival());
    assertThat(home.logs.reader.mark().arrival()).isEqualTo(hall.latestArrival());
  }

  @Test
  void anEventThatDoesNotComeIsSoonKnownToBeLacking() {
    pass(10_000);
    EventId id = events(1).get(0);

    home.place(id);
    pass(5_500);

    assertThat(hall.logs.reader.isBehind(now)).isTrue();
    hall.place(id);
    pass(10);
    assertThat(hall.logs.reader.isLevel()).isTrue();
  }

  @Test
  void steadyTalkCostsUnderNineBytesAnEventOneWayAndNeverLooksLikeALack() {
    pass(1_000);
    for (EventId id : events(3_000)) {
      home.place(id);
      later(() -> hall.takeFromTheOther(id));
      pass(20);
      assertThat(hall.logs.reader.lacksNamedEvents()).isFalse();
    }

    assertThat(home.bytesSent).isLessThan(9 * 3_000);
    assertThat(hall.bytesSent).isLessThan(3_000 / 2);
  }

  @Test
  void equalSetsInAnotherOrderTakeNoIdsAndAQuietHourTakesLittle() {
    List<EventId> all = new ArrayList<>(events(10_000));
    all.forEach(home::place);
    Collections.shuffle(all, random);
    all.forEach(hall::place);
    connect(Mark.START);

    pass(200);
    assertThat(hall.logs.reader.isLevel() && home.logs.reader.isLevel()).isTrue();
    pass(3_600_000);

    assertThat(home.bytesSent + hall.bytesSent).isLessThan(6_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTalkInBothDirectionsMakeThemReadWhatTheyShare(boolean lacksAnOldOne) {
    List<EventId> all = events(100_000);
    all.forEach(home::place);
    all.stream().filter(id -> !lacksAnOldOne || !id.equals(all.get(2_000))).forEach(hall::place);
    talkBothWays(10);
    home.logs = home.open(Mark.START);
    hall.logs = hall.open(Mark.START);

    talkBothWays(500);

    assertThat(hall.logs.reader.wasLevel()).isEqualTo(!lacksAnOldOne);
    assertThat(home.idsGiven).isLessThan(3_000);
  }

  private void talkBothWays(int turns) {
    for (int i = 0; i < turns; i++) {
      List<EventId> two = events(2);
      home.place(two.get(0));
      hall.place(two.get(1));
      tasks.add(new Task(now + 65, () -> hall.takeFromTheOther(two.get(0))));
      tasks.add(new Task(now + 65, () -> home.takeFromTheOther(two.get(1))));
      pass(10);
    }
  }

  /** Each end gets the other's events by another way, and so in an order of its own. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void onStandbyAMarkSkipsOnlyWhatIsHeldAndCostsLittle(long seed) {
    random.setSeed(seed);
    for (End each : List.of(home, hall)) each.logs.setStandby(new LogExchange.Standby(300, false));
    List<EventId> all = events(6_000);
    EventId withheld = all.get(4_000 + random.nextInt(500));

    for (EventId id : all) {
      End first = id.equals(withheld) || random.nextBoolean() ? home : hall;
      End second = first == home ? hall : home;
      first.place(id);
      if (id.equals(withheld)) {
        assertThat(hall.logs.reader.isBehind(now)).isFalse();
        assertThat(home.bytesSent).isLessThan(2 * 4_000);
      } else {
        tasks.add(new Task(now + 100 + random.nextInt(100), () -> second.place(id)));
      }
      pass(20);
    }

    assertThat(hall.logs.reader.isBehind(now)).isTrue();
    assertThat(hall.logs.reader.mark().arrival()).isLessThan(home.arrivalOf(withheld));
    hall.place(withheld);
    pass(20_000);
    assertThat(hall.logs.reader.mark().arrival()).isEqualTo(home.latestArrival());
    assertThat(home.logs.reader.mark().arrival()).isEqualTo(hall.latestArrival());
  }

  @Test
  void aMarkThatTheLogHasLostShowsThatLossOnce() {
    events(10).forEach(home::place);
    Mark lost = new Mark(0, home.latestArrival() + 1);

    for (int i = 0; i < 2; i++) {
      connect(lost);
      pass(1_000);
      assertThat(home.generation()).isEqualTo(1);
      assertThat(hall.logs.reader.isBehind(now)).isTrue();
    }
  }

  private void connect(Mark ofHome) {
    tasks.clear();
    home.logs = home.open(Mark.START);
    hall.logs = hall.open(ofHome);
  }

  private List<EventId> events(int count) {
    return Stream.generate(() -> new EventId(random.nextLong(), 0, 0)).limit(count).toList();
  }

  private void later(Runnable work) {
    tasks.add(new Task(now + 40 + random.nextInt(1 + jitterMillis), work));
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; now += 10) {
      while (!tasks.isEmpty() && tasks.element().atMillis() <= now) tasks.remove().work().run();
      home.logs.advance(now);
      hall.logs.advance(now);
    }
  }
}
