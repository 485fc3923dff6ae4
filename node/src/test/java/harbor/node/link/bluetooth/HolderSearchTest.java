package harbor.node.link.bluetooth;

import static harbor.sync.link.Link.HOLDER_EXPECTED;
import static harbor.sync.link.Link.NO_HOLDER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.bluetooth.Bench.Pipe;
import harbor.sync.link.Rooms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A phone that is behind, among thirty others of which a few offer its rooms. */
class HolderSearchTest {
  private static final int CROWD = 30;

  private final Bench bench = new Bench(false);
  private final Map<Integer, List<Integer>> offers = new HashMap<>();
  private final List<Integer> unreachable = new ArrayList<>();
  private final List<Integer> jammed = new ArrayList<>();
  private int dialsAnswered;

  @Test
  void itDialsTheHolderOfTwoRoomsAndThenThatOfTheThird() {
    offers.putAll(Map.of(5, List.of(1), 6, List.of(1, 2), 7, List.of(3)));
    seek(1, 2, 3);
    assertThat(bench.unicast.holderOf(3)).isEqualTo(HOLDER_EXPECTED);

    pass(3);

    assertThat(dialled()).startsWith(6, 7).doesNotHaveDuplicates();
    assertThat(IntStream.of(1, 2, 3).mapToLong(bench.unicast::holderOf))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void withNoHolderInSightItSaysSoAtOnceAndTakesOneThatComesLater() {
    pass(10);
    seek(1);
    assertThat(bench.unicast.holderOf(1)).isEqualTo(NO_HOLDER);

    offers.put(CROWD, List.of(1));
    pass(3);

    assertThat(phoneOf(bench.unicast.holderOf(1))).isEqualTo(CROWD);
  }

  @Test
  void twelveRoomsAreServedInTurnOverSixConnections() {
    List<Integer> sought = new ArrayList<>(IntStream.rangeClosed(1, 12).boxed().toList());
    for (int room : sought) offers.put(room, List.of(room));

    for (int second = 0; second < 40 && !sought.isEmpty(); second++) {
      bench.seekPages(List.copyOf(sought));
      pass(1);
      sought.removeIf(room -> bench.unicast.holderOf(room) >= 0);
      assertThat(bench.held()).hasSizeLessThanOrEqualTo(PeerSelector.NEIGHBOURS_MAX);
    }

    assertThat(sought).isEmpty();
    assertThat(bench.dials().subList(0, PeerSelector.ELDERS)).noneMatch(each -> each.closed);
  }

  @Test
  void aRejectedHolderIsReplacedForThatRoomAlone() {
    offers.putAll(Map.of(5, List.of(1, 2), 6, List.of(1)));
    seek(1, 2);
    pass(2);

    bench.unicast.rejectHolder(bench.unicast.holderOf(1), 1);
    pass(2);

    assertThat(phoneOf(bench.unicast.holderOf(1))).isEqualTo(6);
    assertThat(phoneOf(bench.unicast.holderOf(2))).isEqualTo(5);
  }

  @Test
  void holdersThatNeverAnswerCostAFewDialsAndDoNotKeepAPhoneAlone() {
    for (int phone = 1; phone <= 10; phone++) {
      offers.put(phone, List.of(1));
      unreachable.add(phone);
    }
    seek(1);

    pass(10);
    assertThat(bench.bluetooth.neighbours()).isPositive();
    pass(15);

    assertThat(bench.unicast.holderOf(1)).isEqualTo(NO_HOLDER);
    assertThat(bench.bluetooth.neighbours()).isEqualTo(4);
  }

  @Test
  void onlyAPageIsSoughtFromOneWhoHasNoMore() {
    offers.put(5, List.of(Advert.pageOf(1)));
    seek(1);
    pass(4);
    assertThat(phoneOf(bench.unicast.holderOf(1))).isEqualTo(5);

    bench.unicast.setRooms(new Rooms(List.of(), List.of(), List.of(), List.of(1), true));

    assertThat(bench.unicast.holderOf(1)).isEqualTo(NO_HOLDER);
  }

  @Test
  void aHolderThatIsJammedIsLeftForAnother() {
    offers.putAll(Map.of(5, List.of(1, 2), 6, List.of(1)));
    seek(1, 2);
    pass(2);

    jammed.add(5);
    pass(3);

    assertThat(phoneOf(bench.unicast.holderOf(1))).isEqualTo(6);
    assertThat(bench.unicast.surroundings().isJammed()).isTrue();
  }

  @Test
  void aFullHolderKeepsThoseThatItServesAndTurnsTheNextAway() {
    bench.offer(List.of(1));
    List<Pipe> callers = new ArrayList<>();
    for (int phone = 1; phone <= 8; phone++) {
      boolean fetches = phone != 5;
      Presence presence = bench.mate(phone, fetches ? 6 : 1);
      callers.add(bench.call().greet(new Greeting(presence, false, true, fetches)));
    }
    bench.passInCompany(1);

    assertThat(callers)
        .filteredOn(each -> each.closed)
        .containsExactly(callers.get(4), callers.get(7));
    assertThat(bench.advert().rooms()).isZero();
  }

  private void seek(Integer... rooms) {
    bench.seekPages(List.of(rooms));
  }

  /** Each dial takes up to a second. */
  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      for (int phone = 1; phone <= CROWD; phone++)
        bench.sight(
            bench.mate(phone, 2),
            -60,
            jammed.contains(phone) ? Advert.State.JAMMED : Advert.State.LEVEL,
            offers.getOrDefault(phone, List.of()).toArray(Integer[]::new));
      bench.passInCompany(1);
      assertThat(bench.dials().size()).as("one at a time").isLessThanOrEqualTo(dialsAnswered + 1);
      if (bench.dials().size() == dialsAnswered) continue;
      int phone = dialled().get(dialsAnswered);
      Pipe dial = bench.dials().get(dialsAnswered++);
      if (unreachable.contains(phone)) bench.reports().closed(dial);
      else dial.answer().greet(bench.mate(phone, 3));
    }
  }

  private List<Integer> dialled() {
    return bench.dials().stream().map(each -> requireNonNull(each.dialled).phone()).toList();
  }

  private int phoneOf(long peer) {
    return dialled().get((int) peer);
  }
}
