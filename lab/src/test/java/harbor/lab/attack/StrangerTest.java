package harbor.lab.attack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import harbor.lab.mesh.Plan;
import harbor.lab.record.Line;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Attacks that never stop, on all that is not signed. See journal/attacks.md for their past. */
@Execution(CONCURRENT)
class StrangerTest {
  private static final int FRAMES_PER_SECOND = 2;
  private static final int SECONDS = Siege.END_SECONDS - 10;

  /** By then the reserve for newcomers has been spent, and only what recurs is left. */
  private static final int STEADY_SECONDS = 100;

  private static final int NEWCOMER_SECONDS = 180;
  private static final int TALK_SECONDS = 240;
  private static long peacefulBytes;

  @BeforeAll
  static void measurePeace() {
    peacefulBytes = hall().run().honestBytes(STEADY_SECONDS, NEWCOMER_SECONDS);
  }

  @ParameterizedTest(name = "{0} costs at most {1} times what it sends")
  @CsvSource({
    "have, 6",
    "summary, 12",
    "listing, 8",
    "sketch, 8",
    "hide, 4",
    "usurp, 10",
    "taint, 2",
    "parcel, 2",
    "shortage, 4",
    "encore, 4",
    "want, 6",
    "ask, 8",
    "orphan, 8",
    "pulse, 4",
    "pester, 4",
    "hub, 12",
    "round_trip, 4",
    "pong, 4",
    "backlog, 4",
    "crowd, 4",
    "poison, 4",
    "splice, 8",
    "more, 6",
    "babble, 8",
    "replay, 4",
    "garbage, 4",
    "dangle, 6"
  })
  void talkGoesOnANewcomerCatchesUpAndLittleIsSentInReturn(String kind, int multipleMax) {
    Siege siege = hall().attack(5, kind, FRAMES_PER_SECOND * SECONDS, SECONDS).run();

    long extraBytes = siege.honestBytes(STEADY_SECONDS, NEWCOMER_SECONDS) - peacefulBytes;
    assertThat(siege.strikes()).isEqualTo(FRAMES_PER_SECOND * SECONDS);
    assertThat(siege.complaints()).as(kind).isEmpty();
    assertThat(shareInTime(siege, 1, NEWCOMER_SECONDS)).as(kind).isGreaterThanOrEqualTo(0.9);
    assertThat(shareInTime(siege, NEWCOMER_SECONDS, TALK_SECONDS))
        .as("%s, while the newcomer catches up", kind)
        .isGreaterThanOrEqualTo(0.9);
    assertThat((double) extraBytes / siege.evesBytes(STEADY_SECONDS, NEWCOMER_SECONDS))
        .as(kind)
        .isLessThanOrEqualTo(multipleMax);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"encore", "taint", "shortage"})
  void aLongCatchUpEndsAndTakesAtMostThriceTheAirThoughItsParcelsAreTamperedWith(String kind) {
    Siege peace = hall().talk(-1_500, -300).run();
    Siege siege =
        hall().talk(-1_500, -300).attack(5, kind, FRAMES_PER_SECOND * SECONDS, SECONDS).run();

    assertThat(siege.complaints()).isEmpty();
    assertThat(shareInTime(siege, NEWCOMER_SECONDS, TALK_SECONDS)).isGreaterThanOrEqualTo(0.9);
    assertThat(siege.honestBytes(NEWCOMER_SECONDS, Siege.END_SECONDS))
        .isLessThan(3 * peace.honestBytes(NEWCOMER_SECONDS, Siege.END_SECONDS));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"poison", "smear", "splice"})
  void viewsAgreeWhileTheLastEventsArePoisonedAtARadiosFullRate(String kind) {
    poisonTheLastEvents(kind, 1);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theLastEventsAreSmearedWhateverTheSeed(int seed) {
    poisonTheLastEvents("smear", seed);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(3, 30);
  }

  private static void poisonTheLastEvents(String kind, int seed) {
    Siege siege =
        new Siege()
            .seed(seed)
            .talk(1, 200)
            .lecture(200, 240, 5, 2_000)
            .attack(200, kind, 40 * 100, 100)
            .run();

    assertThat(siege.strikes()).isGreaterThan(3_900);
    assertThat(siege.complaints()).isEmpty();
  }

  @ParameterizedTest(name = "a false {0}, {1} times a second")
  @CsvSource({"bridge, 2", "hub, 2"})
  void talkCrossesBetweenTwoCellsInSpiteOfAnImpostorInBoth(String kind, int perSecond) {
    assertThat(shareInTimeBesideAnImpostor(kind, perSecond)).isGreaterThanOrEqualTo(0.9);
  }

  /** 17% of it is late. */
  @Test
  void talkCrossesInSpiteOfAFalseBridgeThatSpeaksTwentyTimesASecond() {
    KnownMiss.assertBelow(1 - shareInTimeBesideAnImpostor("bridge", 20), 0.1, 0.3);
  }

  private static double shareInTimeBesideAnImpostor(String kind, int perSecond) {
    Siege siege =
        new Siege()
            .spreadOut(1)
            .talk(30, TALK_SECONDS)
            .attack(60, kind, perSecond * 230, 230)
            .run();

    assertThat(siege.complaints()).isEmpty();
    return shareInTime(siege, 60, TALK_SECONDS);
  }

  /** Single rooms are compared only where there are connections, and much is said in others. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({"room_sketch", "room_want"})
  void roomsAreRepairedUnderHeavyTalkAndLittleIsSentInReturn(String kind) {
    Plan peace = busyFloor(kind, 1);
    Plan siege = busyFloor(kind, FRAMES_PER_SECOND * SECONDS);

    long evesBytes =
        siege
            .lines(Line.Attacked.class)
            .filter(line -> line.t() > 200)
            .mapToLong(Line.Attacked::bytes)
            .sum();
    long extraBytes =
        siege.airBytes("floor", 200, 300) - evesBytes - peace.airBytes("floor", 200, 300);
    assertThat(evesBytes).isGreaterThan(20_000);
    assertThat((double) extraBytes / evesBytes).as(kind).isLessThanOrEqualTo(6);
  }

  private static Plan busyFloor(String kind, int strikes) {
    Plan plan = new Plan(Siege.END_SECONDS);
    List<String> gateway = plan.nodes("g", "gateway", 1, 0, 0);
    List<String> online = plan.nodes("o", "phone", 4);
    List<String> seated = plan.nodes("a", "phone", 4, 5, 4);
    List<String> walker = plan.nodes("b", "phone", 1, 5, 4);
    List<String> eve = plan.nodes("eve", "phone", 1, 5, 4);
    plan.nodes("home", "home", 1);
    plan.cell("floor", Plan.ANDROID, Plan.all(gateway, seated, walker, eve));
    plan.cell("net", Plan.INTERNET, Plan.all(gateway, online));
    plan.otherRooms(online, 5, 270, 5);
    plan.room("talk", Plan.all(seated, walker, eve));
    plan.talk("talk", Plan.all(seated, walker), 5, 130, 0.5);
    plan.walk(40, walker, 60);
    plan.walk(130, walker, 5);
    plan.step(
        5,
        "'do': 'attack', 'node': 'eve0', 'room': 'talk', 'id': 'x', 'kind': '%s', 'count': %d,"
                .formatted(kind, strikes)
            + " 'for_s': "
            + SECONDS);
    plan.expectCaughtUp(140, 60);
    plan.assertHolds();
    return plan;
  }

  @Test
  void aHubThatDoesNothingCannotKeepASilentRoomApart() {
    Siege siege =
        new Siege()
            .attack(5, "hub", SECONDS, SECONDS)
            .walk(20, List.of("p7"), "hall", "annex")
            .send(25, "p1")
            .walk(40, List.of("p7"), "annex", "hall")
            .run();

    assertThat(siege.lines(Line.Shown.class))
        .anyMatch(line -> line.node().equals("p7") && line.t() > 40 && line.t() < 200);
    assertThat(siege.complaints()).isEmpty();
  }

  @Test
  void guessedAndReplayedReceiptsDoNotMakeAMessageLeave() {
    List<String> pair = List.of("p3", "eve");
    Siege siege =
        new Siege()
            .talk(1, 40)
            .walk(60, pair, "hall", "annex")
            .send(70, "p3")
            .attack(65, "receipt", 500, 100)
            .walk(200, pair, "annex", "hall")
            .run();

    assertThat(siege.strikes()).isEqualTo(500);
    assertThat(siege.lines(Line.Left.class).filter(line -> line.id().equals("m70")))
        .singleElement()
        .matches(line -> line.t() > 200);
    assertThat(siege.complaints()).isEmpty();
  }

  /**
   * Of the talk in a span, to those who were there from the start. The checker's own latency would
   * count the newcomer's catch-up too, which takes more than 10 s in peace.
   */
  private static double shareInTime(Siege siege, int fromSeconds, int toSeconds) {
    Map<String, String> senders = new HashMap<>();
    siege
        .lines(Line.Sent.class)
        .filter(line -> line.t() >= fromSeconds && line.t() < toSeconds)
        .forEach(line -> senders.put(line.id(), line.node()));
    long inTime =
        siege
            .lines(Line.Shown.class)
            .filter(line -> senders.containsKey(line.id()) && line.node().startsWith("p"))
            .filter(line -> !line.node().equals(senders.get(line.id())))
            .filter(line -> line.t() - Integer.parseInt(line.id().substring(1)) <= 10)
            .map(line -> List.of(line.node(), line.id()))
            .distinct()
            .count();
    return (double) inTime / (senders.size() * (Siege.PHONES - 1));
  }

  private static Siege hall() {
    return new Siege()
        .talk(-300, 0)
        .talk(1, TALK_SECONDS)
        .newcomerJoins(NEWCOMER_SECONDS)
        .expect("'check': 'caught_up', 'since': " + NEWCOMER_SECONDS + ", 'within_s': 90");
  }
}
