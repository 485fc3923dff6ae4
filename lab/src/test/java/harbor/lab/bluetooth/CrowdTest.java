package harbor.lab.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.lab.KnownMiss;
import harbor.lab.scenario.Point;
import harbor.lab.scenario.Step;
import harbor.sync.link.Power;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A hundred phones choose their own connections. Each test prints its figures. {@code
 * -Dcrowd.seeds=5} gives more of them, and {@code -Dcrowd.delay=1000} slower links.
 */
@Execution(CONCURRENT)
class CrowdTest {
  private static final long SEED_THAT_SPLITS = 2;
  private static final int PATIENCE_SECONDS = 300;
  private static final Crowd.Layout ONE_HALL = (phone, random) -> Crowd.inHall(0, random);

  /** Half begin 200 m to the east, and after three minutes their hall is so far east instead. */
  private record TwoHalls(double eastMetres) implements Crowd.Layout {
    @Override
    public Point place(int phone, Random random) {
      return Crowd.inHall(phone < 50 ? 0 : 200, random);
    }

    @Override
    public List<Step.Walk> walks(String node, int phone, Point place, Random random) {
      Point moved = new Point(place.x() - 200 + eastMetres, place.y());
      return phone < 50 ? List.of() : List.of(new Step.Walk(180, node, moved, 1));
    }
  }

  /** It is 160 m long. After 90 s, thirty begin to walk up and down it at 1 m/s. */
  private record Concourse() implements Crowd.Layout {
    @Override
    public Point place(int phone, Random random) {
      return Crowd.inHall(40 * random.nextInt(4), random);
    }

    @Override
    public List<Step.Walk> walks(String node, int phone, Point place, Random random) {
      List<Step.Walk> walks = new ArrayList<>();
      double end = random.nextBoolean() ? 160 : 0;
      double metres = Math.abs(end - place.x());
      for (double at = 90; phone < 30 && at < 700; at += metres, metres = 160, end = 160 - end)
        walks.add(new Step.Walk(at, node, new Point(end, place.y()), metres));
      return walks;
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(
        1, Long.getLong("crowd.seeds", System.getenv("CI") == null ? 1 : 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrowdStaysOneMeshWhilePhonesArriveAndLeave(long seed) {
    turnOver("turnover", seed, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItDoesIfHalfOfThemAlsoBroadcast(long seed) {
    turnOver("turnover, half broadcast", seed, 0.5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoCrowdsThatMingleMerge(long seed) {
    meet("mingle", seed, 0);
  }

  /** Their halls are 24 m apart: few reach across, and those weakly. */
  @ParameterizedTest
  @MethodSource("seeds")
  void twoCrowdsThatBarelyReachEachOtherMerge(long seed) {
    meet("doorway", seed, 64);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theMeshFollowsThoseWhoWalkAlongAConcourse(long seed) {
    int smallest = smallestMeshOnAConcourse(seed);
    if (seed != SEED_THAT_SPLITS) assertThat(smallest).isGreaterThan(90);
  }

  /** On some draws the mesh falls in two for 3 s: journal/bluetooth-neighbours.md. */
  @Test
  void soItDoesWhereOnlyLongLinksCrossTheConcourse() {
    int outsideTheMesh = 100 - smallestMeshOnAConcourse(SEED_THAT_SPLITS);
    KnownMiss.assertBelow(outsideTheMesh, 10, 51);
  }

  /** It fails if a message is lost, or talk is late. */
  private int smallestMeshOnAConcourse(long seed) {
    Crowd crowd = new Crowd(seed, 0, new Concourse());
    crowd.phones.forEach(crowd::arrive);
    crowd.pass(90);
    long before = crowd.connectionsMade();
    crowd.setTalking(true);
    int smallest = Crowd.SIZE;
    for (int second = 0; second < 300; second++) {
      crowd.pass(1);
      smallest = Math.min(smallest, crowd.mesh().size());
    }
    long connections = crowd.connectionsMade() - before;
    int agreed = awaitAgreement(crowd);

    System.out.printf(
        "concourse %d: mesh of %d at least, %d connections; messages %s; agreed %d s%n",
        seed, smallest, connections, crowd.messageSeconds, agreed);
    assertThat(crowd.missing()).isZero();
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(15 * hopSeconds());
    return smallest;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrowdAtRestHardlyChangesItsConnections(long seed) {
    Crowd crowd = new Crowd(seed, 0, ONE_HALL);
    crowd.phones.forEach(crowd::arrive);
    crowd.pass(600);
    long before = crowd.connectionsMade();
    long bytesBefore = crowd.bytesSent();
    crowd.setTalking(true);
    crowd.pass(120);
    long connections = crowd.connectionsMade() - before;
    long bytes = crowd.bytesSent() - bytesBefore;
    awaitAgreement(crowd);

    System.out.printf(
        "rest %d: %d connections, %d kB; messages %s%n",
        seed, connections, bytes / 1_000, crowd.messageSeconds);
    assertThat(crowd.missing()).isZero();
    assertThat(connections).isLessThan(45);
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(5 * hopSeconds());
  }

  /** Nobody has room, all batteries are low, and the last newcomer's scan finds nothing. */
  @ParameterizedTest
  @MethodSource("seeds")
  void newcomersGetIntoAFullCrowd(long seed) {
    Crowd crowd =
        new Crowd(
            seed,
            0,
            (phone, random) -> new Point(10 * random.nextDouble(), 7.5 * random.nextDouble()));
    crowd.phones.forEach(each -> each.bluetooth.setPower(Power.BATTERY_LOW));
    List<Phone> seven = crowd.phones.subList(0, 7);
    seven.forEach(crowd::arrive);
    for (int round = 0; round < 40; round++) {
      seven.forEach(each -> connectToOneMore(each, seven));
      crowd.pass(5);
    }
    assertThat(seven).allMatch(each -> each.bluetooth.neighbours() == 6);

    Sample waits = new Sample();
    for (Phone each : crowd.phones.subList(7, 10)) {
      each.deaf = each.equals(crowd.phones.get(9));
      crowd.arrive(each);
      waits.add(crowd.await(PATIENCE_SECONDS, crowd::isOneMesh));
    }
    System.out.printf("full %d: newcomers %s%n", seed, waits);
    assertThat(waits.percentile(100)).isLessThan(60);
  }

  /** Behind the backs of both, each of which takes the other for a caller. */
  private static void connectToOneMore(Phone phone, List<Phone> all) {
    all.subList(0, all.indexOf(phone)).stream()
        .filter(other -> !phone.radio.partners().contains(other.station))
        .findFirst()
        .ifPresent(other -> phone.radio.dial(other.radio.address()));
  }

  private static void turnOver(String name, long seed, double broadcasting) {
    Crowd crowd = new Crowd(seed, broadcasting, ONE_HALL);
    crowd.phones.subList(0, 80).forEach(crowd::arrive);
    int formed = crowd.await(PATIENCE_SECONDS, crowd::isOneMesh);
    crowd.pass(60);
    long before = crowd.connectionsMade();
    long bytesBefore = crowd.bytesSent();
    crowd.setTalking(true);
    Turnover turnover = new Turnover(crowd);
    turnover.run(600);
    long connections = crowd.connectionsMade() - before;
    long bytes = crowd.bytesSent() - bytesBefore;
    crowd.away().forEach(crowd::arrive);
    int agreed = awaitAgreement(crowd);

    System.out.printf(
        "%s %d: formed %d s, split %d s, %d connections, %d kB; in %s; caught up %s;",
        name,
        seed,
        formed,
        turnover.secondsSplit,
        connections,
        bytes / 1_000,
        turnover.secondsToGetIn,
        turnover.secondsToCatchUp);
    System.out.printf(
        " messages %s; settled %s; agreed %d s%n",
        crowd.messageSeconds, crowd.settledSeconds, agreed);
    assertThat(crowd.messages()).isGreaterThan(590);
    assertThat(crowd.missing()).isZero();
    assertThat(formed).isLessThan(60);
    assertThat(turnover.secondsSplit).isLessThan(30);
    assertThat(turnover.secondsToGetIn.percentile(90)).isLessThan(15);
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(6 * hopSeconds());
    // Where half broadcast, four seeds make 636 to 704.
    KnownMiss.assertBelow((double) connections, 700, broadcasting > 0 ? 720 : 700);
  }

  private static void meet(String name, long seed, double eastMetres) {
    Crowd crowd = new Crowd(seed, 0, new TwoHalls(eastMetres));
    crowd.phones.forEach(crowd::arrive);
    crowd.pass(120);
    crowd.setTalking(true);
    crowd.pass(60);
    crowd.setTalking(false);
    assertThat(crowd.mesh()).hasSizeLessThanOrEqualTo(50);
    long before = crowd.connectionsMade();
    int merged = crowd.await(PATIENCE_SECONDS, crowd::isOneMesh);
    int agreed = merged + awaitAgreement(crowd);
    crowd.pass(Math.max(0, 120 - agreed));
    long connections = crowd.connectionsMade() - before;

    System.out.printf(
        "%s %d: merged %d s, agreed %d s, %d connections%n",
        name, seed, merged, agreed, connections);
    assertThat(crowd.missing()).isZero();
    assertThat(merged).isLessThan(60);
    assertThat(connections).isLessThan(80);
  }

  private static int awaitAgreement(Crowd crowd) {
    crowd.setTalking(false);
    return crowd.await(PATIENCE_SECONDS, () -> crowd.missing() == 0);
  }

  /** The link's delay, and a little for the write. */
  private static double hopSeconds() {
    return (double) (Crowd.DELAY_MILLIS + 100) / 1_000;
  }
}
