package harbor.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.replication.Siblings.State;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home servers on a virtual clock. The test plays sync's part, and gives them their events. */
class SiblingsTest {
  private final Random random = new Random(1);
  private final List<Home> homes = new ArrayList<>();
  private final Deque<Runnable> inFlight = new ArrayDeque<>();
  private long now;

  private final class Home extends MemoryLog implements Siblings.Host {
    final Siblings siblings = new Siblings(this, () -> now);
    final UserId user = new UserId(homes.size());
    final Map<UserId, Mark> marks = new HashMap<>();
    Set<UserId> gateways = Set.of();
    boolean isProved;
    boolean knowsOfLoss;

    Home(int expected, List<EventId> events) {
      homes.add(this);
      siblings.expect(expected);
      events.forEach(this::place);
    }

    void meet(Home other) {
      open(other);
      other.open(this);
    }

    private void open(Home other) {
      siblings.opened(
          other.user.number(),
          other.user,
          bytes -> inFlight.add(() -> other.siblings.heard(user.number(), bytes)));
    }

    @Override
    public Log log() {
      return this;
    }

    @Override
    public Set<UserId> gateways() {
      return gateways;
    }

    @Override
    public Mark markOf(UserId sibling) {
      return marks.getOrDefault(sibling, Mark.START);
    }

    @Override
    public void saveMark(UserId sibling, Mark mark) {
      marks.put(sibling, mark);
    }

    @Override
    public boolean isWhole() {
      return true;
    }

    @Override
    public boolean knowsOfLoss() {
      return knowsOfLoss;
    }

    @Override
    public boolean canStore() {
      return true;
    }

    @Override
    public boolean isGathering() {
      return false;
    }

    @Override
    public Continuity continuity() {
      return knowsOfLoss ? Continuity.LOST : Continuity.UNBROKEN;
    }

    @Override
    public Set<UserId> gatewaysMet(long sinceMillis) {
      return Set.of();
    }

    @Override
    public void provedWhole() {
      isProved = true;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500})
  void anEmptyOrOldDiskServesOnlyOnceItHasEveryEvent(int kept) {
    List<EventId> all = events(3_000);
    Home whole = new Home(0, all);
    Home back = new Home(2, all.subList(0, kept));
    back.meet(whole);

    EventId last = all.remove(2_000);
    all.forEach(back::place);
    pass(30_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);
    assertThat(whole.siblings.isBehind()).isFalse();
    assertThat(whole.siblings.leave()).isFalse();

    back.place(last);
    pass(1_000);
    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
    assertThat(back.isProved).isTrue();
    pass(1_000);
    assertThat(whole.siblings.leave()).isTrue();
    assertThat(whole.siblings.haveCopied(whole.latestArrival())).isTrue();
  }

  @Test
  void aResetEndsNoCatchUpButAServerThatStaysAwayDoes() {
    List<EventId> all = events(200);
    Home whole = new Home(0, all);
    Home back = new Home(1, List.of());
    back.meet(whole);
    pass(12_000);

    back.siblings.closed(whole.user.number());
    pass(20_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);
    back.meet(whole);
    pass(20_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);

    back.siblings.closed(whole.user.number());
    pass(61_000);
    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120})
  void whatLayInTheSocketOverAFreezeProvesNothing(int frozenAt) {
    List<EventId> all = events(5);
    Home sleeper = new Home(1, all);
    Home other = new Home(0, all);
    sleeper.meet(other);
    pass(1_000 + frozenAt);

    now += 6_000;
    other.siblings.advance();
    events(10).forEach(other::place);
    pass(2_000);

    assertThat(sleeper.siblings.state()).isEqualTo(State.JOINING);
  }

  @Test
  void oneThatHasLostItsDiskDoesNotServeAlone() {
    Home back = new Home(1, List.of());
    back.knowsOfLoss = true;
    pass(600_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);

    back.meet(new Home(1, List.of()));
    pass(2_000);
    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
  }

  @Test
  void twoEmptyDisksWaitForTheThirdServer() {
    Home one = new Home(2, List.of());
    one.meet(new Home(2, List.of()));

    pass(Siblings.SEARCH_MILLIS - 100);
    assertThat(one.siblings.state()).isEqualTo(State.JOINING);
    pass(1_000);
    assertThat(one.siblings.state()).isEqualTo(State.SERVING);
    assertThat(one.isProved).isFalse();
  }

  @Test
  void oneOfThreeIsNotLevelByTheFirstThatItMeets() {
    Home back = new Home(2, List.of());
    back.meet(new Home(0, List.of()));
    pass(2_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);
    assertThat(back.isProved).isFalse();

    List<EventId> missed = events(3);
    back.meet(new Home(0, missed));
    pass(20_000);
    assertThat(back.siblings.state()).isEqualTo(State.JOINING);

    missed.forEach(back::place);
    pass(1_000);
    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
    assertThat(back.isProved).isTrue();
  }

  @Test
  void butItWaitsNoLongerForTheThirdThanItWouldAlone() {
    Home back = new Home(2, List.of());
    back.knowsOfLoss = true;
    back.meet(new Home(0, List.of()));
    pass(Siblings.SEARCH_MILLIS + 100);

    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
    assertThat(back.isProved).isTrue();
  }

  @Test
  void anEventThatNeverComesDoesNotCloseAServerForGood() {
    Home back = new Home(1, List.of());
    back.meet(new Home(0, events(1)));
    pass(Siblings.STALL_MILLIS + 1_000);

    assertThat(back.siblings.state()).isEqualTo(State.SERVING);
    assertThat(back.siblings.isBehind()).isTrue();
  }

  @Test
  void oneThatWakesFromAFreezeCatchesUpAgainFromItsMark() {
    List<EventId> all = events(3_000);
    Home sleeper = new Home(1, all);
    Home other = new Home(1, all);
    sleeper.meet(other);
    pass(1_000);
    assertThat(sleeper.siblings.state()).isEqualTo(State.SERVING);

    List<EventId> missed = events(10);
    missed.forEach(other::place);
    now += 6_000;
    assertThat(sleeper.siblings.state()).as("before its next turn").isEqualTo(State.JOINING);
    pass(20_000);
    assertThat(sleeper.siblings.state()).isEqualTo(State.JOINING);

    missed.forEach(sleeper::place);
    pass(1_000);
    assertThat(sleeper.siblings.state()).isEqualTo(State.SERVING);
    assertThat(other.idsGiven).isEqualTo(missed.size());
  }

  @Test
  void whateverTheOrderOfArrivalAMarkStandsOnlyForWhatIsHeldAndKeepsUp() {
    Home one = new Home(1, events(0));
    Home other = new Home(1, events(0));
    other.gateways = Set.of(new UserId(9));
    one.meet(other);

    List<Runnable> onTheirWay = new ArrayList<>();
    for (EventId id : events(2_000)) {
      for (Home each : homes) onTheirWay.add(() -> each.place(id));
      while (onTheirWay.size() > 20) onTheirWay.remove(random.nextInt(onTheirWay.size())).run();
      pass(10);

      long mark = one.siblings.marksOfThoseWhoHold(ArrivalOrder.START).sum();
      assertThat(other.hasArrival(mark)).isTrue();
      assertThat(other.log.headMap(mark, true).values()).allMatch(one.numbers::containsKey);
      assertThat(other.log.tailMap(mark).size()).isLessThan(250);
    }
    assertThat(one.siblings.isBehind()).isFalse();
    assertThat(one.siblings.gateways()).isEqualTo(other.gateways);
  }

  @Test
  void anyBytesAreAMessageOrMalformed() {
    Home home = new Home(0, events(5));
    home.siblings.opened(
        0, new UserId(5), bytes -> assertThat(bytes[0]).isBetween((byte) 0, (byte) 2));
    int malformed = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = new byte[1 + random.nextInt(60)];
      for (int at = 0; at < bytes.length; at++)
        bytes[at] = (byte) random.nextInt(random.nextBoolean() ? 3 : 256);
      try {
        home.siblings.heard(0, bytes);
      } catch (Malformed e) {
        malformed++;
      }
      pass(10);
    }
    assertThat(malformed).isBetween(1, 19_000);
  }

  private List<EventId> events(int count) {
    List<EventId> ids = new ArrayList<>();
    while (ids.size() < count) ids.add(new EventId(random.nextLong(), 0, 0));
    return ids;
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; now += 10) {
      for (int due = inFlight.size(); due > 0; due--) inFlight.remove().run();
      for (Home each : homes) each.siblings.advance();
    }
  }
}
