package harbor.lab.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import harbor.sync.link.Power;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A hundred phones choose their own connections. Each test prints its figures. {@code
 * -Dcrowd.seeds=5} gives more of them, and {@code -Dcrowd.delay=1000} slower links.
 */
@Execution(CONCURRENT)
class CrowdTest {
  private static final int PATIENCE_SECONDS = 300;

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
    Crowd crowd = new Crowd(seed, 0);
    crowd.phones.forEach(each -> crowd.arrive(each, 40 * crowd.ether.random.nextInt(4)));
    crowd.pass(90);
    for (Phone each : crowd.phones.subList(0, 30)) crowd.stroll(each, 160);
    long before = crowd.ether.connectionsMade;
    crowd.setTalking(true);
    int smallest = Crowd.SIZE;
    for (int second = 0; second < 300; second++) {
      crowd.pass(1);
      smallest = Math.min(smallest, crowd.mesh().size());
    }
    long connections = crowd.ether.connectionsMade - before;
    int agreed = awaitAgreement(crowd);

    System.out.printf(
        "concourse %d: mesh of %d at least, %d connections; messages %s; agreed %d s%n",
        seed, smallest, connections, crowd.messageSeconds, agreed);
    assertThat(crowd.missing()).isZero();
    assertThat(smallest).isGreaterThan(90);
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(15 * hopSeconds(crowd));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCrowdAtRestHardlyChangesItsConnections(long seed) {
    Crowd crowd = new Crowd(seed, 0);
    crowd.phones.forEach(each -> crowd.arrive(each, 0));
    crowd.pass(600);
    long before = crowd.ether.connectionsMade;
    long bytesBefore = crowd.ether.bytesSent;
    crowd.setTalking(true);
    crowd.pass(120);
    long connections = crowd.ether.connectionsMade - before;
    long bytes = crowd.ether.bytesSent - bytesBefore;
    awaitAgreement(crowd);

    System.out.printf(
        "rest %d: %d connections, %d kB; messages %s%n",
        seed, connections, bytes / 1_000, crowd.messageSeconds);
    assertThat(crowd.missing()).isZero();
    assertThat(connections).isLessThan(45);
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(5 * hopSeconds(crowd));
  }

  /** Nobody has room, all batteries are low, and the last newcomer's scan finds nothing. */
  @ParameterizedTest
  @MethodSource("seeds")
  void newcomersGetIntoAFullCrowd(long seed) {
    Crowd crowd = new Crowd(seed, 0);
    crowd.phones.forEach(each -> each.bluetooth.setPower(Power.BATTERY_LOW));
    List<Phone> seven = crowd.phones.subList(0, 7);
    seven.forEach(each -> sitDown(crowd, each));
    for (int i = 0; i < seven.size(); i++)
      for (Phone other : seven.subList(0, i)) seven.get(i).radio.connectTo(other.radio);
    crowd.pass(15);
    assertThat(seven).allMatch(each -> each.bluetooth.neighbours() == 6);

    Sample waits = new Sample();
    for (Phone each : crowd.phones.subList(7, 10)) {
      each.radio.deaf = each.equals(crowd.phones.get(9));
      sitDown(crowd, each);
      waits.add(crowd.await(PATIENCE_SECONDS, crowd::isOneMesh));
    }
    System.out.printf("full %d: newcomers %s%n", seed, waits);
    assertThat(waits.percentile(100)).isLessThan(60);
  }

  private static void sitDown(Crowd crowd, Phone phone) {
    crowd.arrive(phone, 0);
    phone.radio.x /= 4;
    phone.radio.y /= 4;
  }

  private static void turnOver(String name, long seed, double broadcasting) {
    Crowd crowd = new Crowd(seed, broadcasting);
    crowd.phones.subList(0, 80).forEach(each -> crowd.arrive(each, 0));
    int formed = crowd.await(PATIENCE_SECONDS, crowd::isOneMesh);
    crowd.pass(60);
    long before = crowd.ether.connectionsMade;
    long bytesBefore = crowd.ether.bytesSent;
    crowd.setTalking(true);
    Turnover turnover = new Turnover(crowd);
    turnover.run(600);
    long connections = crowd.ether.connectionsMade - before;
    long bytes = crowd.ether.bytesSent - bytesBefore;
    crowd.away().forEach(each -> crowd.arrive(each, 0));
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
    assertThat(connections).isLessThan(700);
    assertThat(crowd.messageSeconds.percentile(90)).isLessThan(6 * hopSeconds(crowd));
  }

  private static void meet(String name, long seed, double eastMetres) {
    Crowd crowd = new Crowd(seed, 0);
    List<Phone> east = crowd.phones.subList(50, 100);
    crowd.phones.subList(0, 50).forEach(each -> crowd.arrive(each, 0));
    east.forEach(each -> crowd.arrive(each, 200));
    crowd.pass(120);
    crowd.setTalking(true);
    crowd.pass(60);
    crowd.setTalking(false);
    assertThat(crowd.mesh()).hasSizeLessThanOrEqualTo(50);
    long before = crowd.ether.connectionsMade;
    east.forEach(each -> each.radio.x -= 200 - eastMetres);
    int merged = crowd.await(PATIENCE_SECONDS, crowd::isOneMesh);
    int agreed = merged + awaitAgreement(crowd);
    crowd.pass(Math.max(0, 120 - agreed));
    long connections = crowd.ether.connectionsMade - before;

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
  private static double hopSeconds(Crowd crowd) {
    return (double) (crowd.ether.delayMillis + 100) / 1_000;
  }
}
