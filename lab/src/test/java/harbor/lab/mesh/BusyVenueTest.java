package harbor.lab.mesh;

import static harbor.lab.mesh.Plan.all;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A floor with a gateway at its origin, while people online say more than broadcasts can carry. */
@Execution(CONCURRENT)
class BusyVenueTest {
  private Plan plan = new Plan(0);
  private List<String> home = List.of();
  private List<String> gateway = List.of();
  private List<String> online = List.of();

  @Test
  void whatEachSideMissedComesWhileTheTalkGoesOn() {
    begin(330);
    List<String> seated = plan.nodes("a", "phone", 6, 5, 4);
    List<String> walkers = plan.nodes("b", "phone", 3, 5, 3);
    plan.cell("floor", Plan.ANDROID, all(gateway, seated, walkers));
    plan.otherRooms(online, 5, 325, 6);
    plan.room("session", all(home, seated, walkers));
    plan.walk(60, walkers, 60);
    plan.talk("session", all(seated, walkers), 10, 140, 0.6);
    plan.befall(175, "pocket", walkers);
    plan.walk(180, walkers, 5);
    plan.expectCaughtUp(190, 60);
    plan.assertHolds();
  }

  @Test
  void aNewMemberGetsHistoryThatWasStoredBeforeItsFeederStarted() {
    begin(200);
    List<String> seated = plan.nodes("a", "phone", 4, 5, 4);
    List<String> joiners = plan.nodes("b", "phone", 3, 5, 4);
    plan.cell("floor", Plan.ANDROID, all(gateway, seated, joiners));
    plan.otherRooms(online, 5, 190, 6);
    plan.room("session", online);
    plan.befall(1, "pocket", joiners);
    plan.walk(2, all(seated, joiners), 60);
    plan.talk("session", online, 15, 60, 6);
    plan.befall(62, "kill", gateway);
    plan.befall(63, "start", gateway);
    plan.walk(80, all(seated, joiners), 5);
    plan.join(125, joiners, "session");
    plan.expectCaughtUp(126, 50);
    plan.assertHolds();
  }

  @Test
  void aPhoneThatIsNoMemberHandsOverWhatItHasCarried() {
    begin(260);
    List<String> seated = plan.nodes("a", "phone", 2, 5, 3);
    List<String> carrier = plan.nodes("b", "phone", 1, 5, 3);
    List<String> author = plan.nodes("c", "phone", 1, 60, 1);
    plan.cell("floor", Plan.ANDROID, all(gateway, seated, carrier, author));
    plan.otherRooms(online, 5, 250, 6);
    plan.room("session", all(home, seated, author));
    plan.walk(40, carrier, 60);
    plan.talk("session", author, 70, 90, 0.5);
    plan.befall(110, "destroy", author);
    plan.befall(115, "pocket", carrier);
    plan.walk(120, carrier, 5);
    plan.expectCaughtUp(130, 60);
    plan.assertHolds();
  }

  @Test
  void otherRoomsTakeOnlySpareAirAndComeWhenTheyAreJoined() {
    begin(760);
    List<String> phones = plan.nodes("p", "phone", 36, 5, 10);
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.befall(1, "pocket", phones.subList(0, 24));
    plan.otherRooms(online, 5, 55, 10);
    plan.room("session", phones);
    plan.talk("session", phones, 5, 200, 0.25);
    // Each joins alone, and must then find its connections anew.
    plan.step(700, "'do': 'exit', 'cell': 'floor', 'nodes': " + phones);
    for (int i = 0; i < 10; i++) plan.join(701, phones.subList(3 * i, 3 * i + 3), "other" + i);
    plan.step(705, "'do': 'enter', 'cell': 'floor', 'nodes': " + phones);
    plan.expect("'check': 'latency', 'to': 200");
    plan.expectCaughtUp(705, 30);
    plan.assertHolds();

    int channelBytesPerSecond = 125_000;
    for (int at = 60; at < 690; at += 10)
      assertThat(plan.airBytes("floor", at, at + 10) / 10)
          .as("at %d s", at)
          .isLessThan(channelBytesPerSecond / 2);
  }

  @Test
  void theAirDoesNotFillAgainWhenTheTalkEndsAndTheCrowdIsFarBehind() {
    begin(240);
    List<String> phones = hall(90, 40, 9);
    for (int i = 0; i < 30; i++) {
      plan.room("session" + i, all(online, phones.subList(3 * i, 3 * i + 3)));
      plan.talk("session" + i, online, 5, 120, 0.4);
    }
    plan.assertHolds();

    int channelBytesPerSecond = 125_000;
    for (int at = 120; at < 240; at += 15)
      assertThat(plan.airBytes("floor", at, at + 15) / 15)
          .as("at %d s", at)
          .isLessThan(channelBytesPerSecond * 2 / 3);
  }

  @Test
  void aCrowdThatIsFarBehindReturnsToTheBroadcastsForATalkInWhichAllTakePart() {
    begin(200);
    List<String> phones = hall(180, 12, 3);
    plan.otherRooms(online, 5, 45, 10);
    plan.room("plenary", phones);
    plan.talk("plenary", phones, 100, 160, 3.5, 160);
    plan.expect("'check': 'latency', 'from': 100");
    plan.assertHolds();
  }

  @Test
  void soDoesOneThatHasLostItsGateway() {
    for (int seed = 1; seed <= 4; seed++) {
      begin(260, seed);
      List<String> phones = hall(100, 12, 9);
      plan.otherRooms(online, 5, 45, 10);
      plan.befall(60, "kill", gateway);
      plan.room("plenary", phones);
      plan.talk("plenary", phones, 130, 200, 3);
      plan.befall(205, "start", gateway);
      plan.assertHolds();

      int channelBytesPerSecond = 125_000;
      assertThat(plan.airBytes("floor", 140, 200) / 60).isLessThan(channelBytesPerSecond * 2 / 3);
    }
  }

  @Test
  void aSmallCrowdSoonGetsTheBusyRoomsThatItJoins() {
    KnownMiss.assertKeeps(joinOtherRooms(1, 18), List.of());
  }

  /**
   * Three to ten in a hundred once missed. There are so many that no change of timing hides that.
   */
  @Test
  void soItDoesWhateverTheSeed() {
    assertThat(onSeeds(2, 300, 18)).flatMap(Verdict::brokenLines).isEmpty();
  }

  @Test
  void soDoesACrowdOfTwentySix() {
    assertThat(onSeeds(1, 100, 26)).flatMap(Verdict::brokenLines).isEmpty();
  }

  private static List<Verdict> onSeeds(int first, int last, int count) {
    return IntStream.rangeClosed(first, last)
        .parallel()
        .mapToObj(seed -> new BusyVenueTest().joinOtherRooms(seed, count))
        .toList();
  }

  private Verdict joinOtherRooms(int seed, int count) {
    begin(200, seed);
    List<String> phones = plan.nodes("p", "phone", count, 5, 10);
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.befall(1, "pocket", phones);
    plan.otherRooms(online, 5, 125, 5);
    plan.step(160, "'do': 'exit', 'cell': 'floor', 'nodes': " + phones);
    for (int i = 0; i < 10; i++) plan.join(161, phones.subList(i, i + 1), "other" + i);
    plan.step(165, "'do': 'enter', 'cell': 'floor', 'nodes': " + phones);
    plan.expectCaughtUp(165, 30);
    return plan.run();
  }

  @Test
  void aSideRoomIsNotCutOffWhenThePhoneInItsDoorwayTurnsToItsFeeder() {
    begin(330);
    List<String> doorway = plan.nodes("a", "phone", 1, 9, 1);
    List<String> inside = plan.nodes("b", "phone", 20, 53, 3);
    plan.cell("floor", Plan.QUICK_BROADCASTER, all(gateway, doorway, inside));
    plan.walk(10, inside, 23);
    plan.room("session", all(home, online, doorway, inside));
    plan.talk("session", all(online, doorway, inside), 5, 300, 0.3);
    plan.otherRooms(online, 100, 120, 6);
    plan.expectCaughtUp(180, 30);
    plan.expect("'check': 'latency', 'from': 200");
    plan.assertHolds();
  }

  @Test
  void longMessagesInThePhonesOwnRoomTakeTheConnections() {
    begin(330);
    List<String> phones = plan.nodes("p", "phone", 12, 4, 8);
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.room("session", all(home, online, phones));
    plan.talk("session", online, 5, 300, 1, 1_000);
    plan.expect("'check': 'latency', 'from': 100");
    plan.assertHolds();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 3, 5, 6})
  void aSecondGatewayInAHallDoesNotDoubleItsBroadcasts(int seed) {
    plan = new Plan(130, seed);
    home = plan.nodes("home", "home", 1);
    online = plan.nodes("o", "phone", 4);
    List<String> gateways = plan.nodes("g", "gateway", 2);
    List<String> phones = plan.nodes("p", "phone", 60);
    plan.cell("hall", Plan.BROADCASTS, all(gateways, phones));
    plan.cell("wifi", Plan.GUEST_WIFI, all(gateways, phones.subList(0, 18)));
    plan.cell("net", Plan.INTERNET, all(gateways, online));
    plan.room("session", all(home, phones, online));
    plan.talk("session", phones, 10, 100, 1.5);
    plan.talk("session", online, 10, 100, 1.5);
    plan.expect("'check': 'airtime', 'cell': 'hall', 'max_ratio': 3, 'from': 10, 'to': 130");
    plan.assertHolds();
  }

  @Test
  void talkTakesTheShortWayRoundARingAgainSoonAfterABusySpell() {
    List<Double> waits = IntStream.rangeClosed(1, 12).mapToObj(this::meanWaitOnARing).toList();

    assertThat(waits.stream().mapToDouble(each -> each).average().orElseThrow()).isLessThan(4.5);
    KnownMiss.assertBelowButOnce(waits, 5, 6);
  }

  private double meanWaitOnARing(int seed) {
    begin(260, seed);
    List<String> ring = plan.nodes("p", "phone", 11);
    List<List<String>> pairs = new ArrayList<>(List.of(all(gateway, ring.subList(0, 1))));
    for (int i = 0; i < ring.size(); i++)
      pairs.add(List.of(ring.get(i), ring.get((i + 1) % ring.size())));
    plan.cell("hall", Plan.CONNECTIONS + ", 'pairs': " + pairs, all(gateway, ring));
    plan.otherRooms(online, 10, 40, 3);
    // The way to the gateway leads each of these two away from the other.
    List<String> members = List.of(ring.get(4), ring.get(7));
    plan.room("session", members);
    plan.talk("session", members, 180, 240, 0.3);
    plan.assertHolds();

    Map<String, Double> sentAt = new HashMap<>();
    plan.lines(Line.Sent.class).forEach(sent -> sentAt.put(sent.id(), sent.t()));
    return plan.lines(Line.Shown.class)
        .filter(shown -> shown.t() > 180)
        .mapToDouble(shown -> shown.t() - sentAt.getOrDefault(shown.id(), 0.0))
        .filter(wait -> wait > 0.5)
        .average()
        .orElseThrow();
  }

  /** Phones in a square of this side, of which one in so many is on the gateway's Wi-Fi. */
  private List<String> hall(int count, double side, int perWifiUser) {
    List<String> phones = plan.nodes("p", "phone", count, 0, side);
    List<String> onWifi =
        IntStream.range(0, count / perWifiUser).mapToObj(i -> phones.get(perWifiUser * i)).toList();
    List<List<String>> pairs = onWifi.stream().map(each -> all(gateway, List.of(each))).toList();
    plan.cell("floor", Plan.ANDROID, all(gateway, phones));
    plan.cell("wifi", Plan.GUEST_WIFI + ", 'pairs': " + pairs, all(gateway, onWifi));
    return phones;
  }

  private void begin(int seconds) {
    begin(seconds, 1);
  }

  private void begin(int seconds, int seed) {
    plan = new Plan(seconds, seed);
    home = plan.nodes("home", "home", 1);
    gateway = plan.nodes("g", "gateway", 1, 0, 0);
    online = plan.nodes("o", "phone", 6);
    plan.cell("net", Plan.INTERNET, all(gateway, online));
  }
}
