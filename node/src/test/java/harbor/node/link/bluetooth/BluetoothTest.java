package harbor.node.link.bluetooth;

import static harbor.node.link.bluetooth.Radio.Duty.FULL;
import static harbor.node.link.bluetooth.Radio.Duty.LOW;
import static harbor.node.link.bluetooth.Radio.Duty.MEDIUM;
import static harbor.node.link.bluetooth.Radio.Duty.OFF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Organiser;
import harbor.node.link.bluetooth.Bench.At;
import harbor.node.link.bluetooth.Bench.Pipe;
import harbor.room.identity.Role;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BluetoothTest {
  private static final byte[] HI = "hi".getBytes(UTF_8);
  private static final byte[] FRAMED_HI = {2, 'h', 'i'};

  private final Bench bench = new Bench(false);

  @Test
  void aPhoneInSightBecomesAPeerOnceItHasGreeted() {
    Pipe pipe = dial(7).answer();
    assertThat(bench.inbox.unread()).isEmpty();
    pipe.greet(bench.mate(7, 1));
    bench.reports().received(pipe, FRAMED_HI);
    bench.unicast.send(0, HI);
    pipe.drain();
    assertThat(bench.bluetooth.neighbours()).isOne();
    bench.reports().closed(pipe);

    assertThat(pipe.frames).containsExactly("hi");
    assertThat(bench.inbox.unread()).containsExactly("0 came", "0: hi", "0 left");
    assertThat(bench.bluetooth.neighbours()).isZero();
  }

  @Test
  void phonesOfAnotherVenueAreNotDialled() {
    PresenceCodec foreign = new PresenceCodec(new Organiser(2).device(Role.ATTENDEE));
    Advert advert = new Advert(bench.mate(7, 0), (byte) 0, Advert.State.LEVEL, 0);
    bench.reports().sighted(new At(7), foreign.encode(advert), -50);
    bench.pass(5_000);
    assertThat(bench.dials()).isEmpty();
  }

  @Test
  void aPhoneWithRoomAndASoundSignalIsDialledFirst() {
    for (int phone = 0; phone < 20; phone++) bench.sight(bench.mate(phone, 6), -50);
    for (int phone = 20; phone < 40; phone++) bench.sight(bench.mate(phone, 2), -95);
    assertThat(dial(40).dialled).isEqualTo(new At(40));
  }

  @Test
  void aDialThatHangsIsGivenUpForAnother() {
    Pipe hung = dial(7);
    bench.pass(Channel.DIAL_MILLIS - 1_000);
    bench.sight(bench.mate(8, 0), -60);
    bench.pass(2_000);
    assertThat(hung.closed).isTrue();
    assertThat(bench.dials()).extracting(it -> it.dialled).containsExactly(new At(7), new At(8));
  }

  @Test
  void aPhoneWithNoNeighbourGivesUpSoonerButOnlyOnce() {
    Pipe hung = dial(7);
    bench.pass(5_000);
    bench.sight(bench.mate(8, 0), -60);
    bench.pass(3_000);
    assertThat(hung.closed).isTrue();

    bench.sight(bench.mate(9, 0), -60);
    bench.pass(8_000);
    assertThat(bench.dials()).extracting(it -> it.closed).containsExactly(true, false);
  }

  @Test
  void aDialThatConnectsLateStillHasTimeForItsGreeting() {
    Pipe slow = dial(7);
    bench.pass(8_000);
    bench.reports().opened(slow);
    bench.pass(5_500);
    assertThat(slow.closed).isFalse();
    bench.pass(Channel.FIRST_GREETING_MILLIS);
    assertThat(slow.closed).isTrue();
  }

  @Test
  void aRadioWhoseDialsAllFailTriesLessAndLess() {
    for (int second = 0; second < 120; second++) {
      bench.sight(bench.mate(second, 0), -60);
      bench.pass(1_000);
      bench.held().forEach(bench.reports()::closed);
    }
    assertThat(bench.dials()).hasSizeBetween(10, 30);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "-1, true", "-1, false"})
  void ifBothDialAtOnceTheLowerPhonesCallIsKept(int above, boolean oursIsFirst) {
    Presence other = bench.mate(bench.presence().phone() + above, 0);
    Pipe ours = dial(other.phone()).answer();
    Pipe theirs = bench.call();
    for (Pipe each : oursIsFirst ? List.of(ours, theirs) : List.of(theirs, ours)) each.greet(other);
    assertThat(bench.held()).containsExactly(above > 0 ? ours : theirs);
    assertThat(bench.bluetooth.neighbours()).isOne();
  }

  @Test
  void aFullPhoneGivesUpANeighbourThatHasManyAndThatTheMeshCanSpare() {
    bench.call().greet(bench.mate(1, 6));
    bench.call().greet(bench.mate(2, 6));
    bench.call().greet(Bench.far(3, Integer.MIN_VALUE, true, 6));
    bench.call().greet(new Greeting(bench.mate(4, 6), true, true));
    Pipe spare = bench.call().greet(bench.mate(5, 5));
    bench.call().greet(bench.mate(6, 4));
    bench.call().greet(bench.mate(7, 6));
    assertThat(spare.closed).isTrue();
    assertThat(bench.held()).hasSize(6);
  }

  @Test
  void callersNeverDisplaceTheOldestNeighbours() {
    List<Pipe> elders = neighbours(2);
    for (int phone = 100; phone < 200; phone++) bench.call().greet(bench.mate(phone, 1));
    assertThat(bench.held()).hasSize(6).containsAll(elders);
  }

  @Test
  void aPhoneWithEnoughNeighboursDialsOnlyIntoAnotherMesh() {
    neighbours(4);
    bench.passInCompany(15);
    for (int second = 0; second < 30; second++) {
      bench.sight(bench.mate(50, 2), -60);
      bench.sight(Bench.far(51, 51, false, 2), -60);
      bench.passInCompany(1);
    }
    assertThat(bench.dials()).isEmpty();
    for (int second = 0; second < 30; second++) {
      bench.sight(Bench.far(52, 52, true, 6), -95);
      bench.passInCompany(1);
    }
    assertThat(bench.dials()).first().extracting(it -> it.dialled).isEqualTo(new At(52));
  }

  @Test
  void callersThatSayNothingAreBoundedAndShownOut() {
    for (int i = 0; i < 50; i++) bench.call();
    assertThat(bench.held()).hasSize(7);
    bench.pass(Channel.FIRST_GREETING_MILLIS);
    assertThat(bench.held()).isEmpty();
  }

  @Test
  void aFrameBeforeTheGreetingEndsTheCall() {
    bench.reports().received(bench.call(), FRAMED_HI);
    assertThat(bench.held()).isEmpty();
    assertThat(bench.inbox.unread()).isEmpty();
  }

  @Test
  void aNeighbourThatNoLongerGreetsIsGivenUp() {
    Pipe pipe = neighbours(1).get(0);
    for (int second = 0; second < 20; second++) {
      pipe.drain();
      bench.reports().received(pipe, FRAMED_HI);
      bench.pass(1_000);
    }
    assertThat(pipe.closed).isTrue();
  }

  @Test
  void aNeighbourThatNoLongerReadsIsGivenUp() {
    Pipe pipe = neighbours(1).get(0);
    for (int second = 0; second < 20; second++) {
      pipe.greet(bench.mate(0, 6));
      bench.pass(1_000);
    }
    assertThat(pipe.closed).isTrue();
  }

  @Test
  void framesWaitForASlowNeighbourButOnlySoMany() {
    Pipe pipe = neighbours(1).get(0);
    for (int i = 0; i < 1_000; i++) bench.unicast.send(0, HI);
    pipe.drain();
    assertThat(pipe.frames).hasSize(Framer.QUEUED_MAX);
  }

  @Test
  void peersLeaveWithTheRadioAndComeBackUnderNewNumbers() {
    neighbours(1);
    bench.reports().switchedOff();
    bench.unicast.send(0, HI);
    bench.pass(1_000);
    assertThat(bench.bluetooth.neighbours()).isZero();
    bench.reports().switchedOn(false);
    bench.pass(1_000);
    neighbours(1);
    assertThat(bench.inbox.unread()).containsExactly("0 came", "0 left", "1 came");
  }

  @Test
  void broadcastsGoOneAtATimeEvenIfTheRadioForgetsOne() {
    Bench able = new Bench(true);
    for (int i = 0; i < 100; i++) able.broadcast.send(Link.EVERYONE, HI);
    assertThat(able.broadcasts).hasSize(1);
    able.pass(5_000);
    assertThat(able.broadcasts).hasSize(2);
    for (int i = 0; i < 100; i++) able.reports().broadcastDone();
    assertThat(able.broadcasts).hasSize(1 + Broadcaster.QUEUED_MAX);
    able.reports().overheard(HI);
    assertThat(able.inbox.unread()).containsExactly("-1: hi");
  }

  @Test
  void aSlowRadioIsKnownByItsQuickestBroadcasts() {
    Bench able = new Bench(true);
    assertThat(able.broadcast.bytesPerSecondMax()).isEqualTo(Integer.MAX_VALUE);

    for (long millis : List.of(1_000L, 250L, 2_000L)) {
      able.broadcast.send(Link.EVERYONE, new byte[230]);
      able.pass(millis);
      able.reports().broadcastDone();
    }
    able.pass(Bluetooth.TICK_MILLIS);

    assertThat(able.broadcast.bytesPerSecondMax()).isEqualTo(1_000);
  }

  @Test
  void aRadioWithoutExtendedAdvertisingIsNeverAskedToBroadcast() {
    bench.broadcast.send(Link.EVERYONE, HI);
    assertThat(bench.broadcasts).isEmpty();
  }

  @Test
  void aLowBatteryScansLeastAndKeepsToItsConnections() {
    Bench able = new Bench(true);
    able.call().greet(able.mate(1, 1));
    able.passInCompany(30);
    able.bluetooth.setPower(Power.BATTERY_LOW);
    able.passInCompany(30);
    able.broadcast.send(Link.EVERYONE, HI);
    able.reports().overheard(HI);
    assertThat(able.duties).containsExactly(FULL, LOW);
    assertThat(able.broadcasts).isEmpty();
    assertThat(able.inbox.unread()).containsExactly("0 came");

    able.reports().closed(able.held().get(0));
    able.pass(1_000);
    assertThat(able.duties).endsWith(MEDIUM);
  }

  @Test
  void aPhoneThatFindsNobodyStopsLookingHard() {
    bench.pass(59_000);
    assertThat(bench.duties).containsExactly(FULL);
    bench.pass(2_000);
    assertThat(bench.duties).containsExactly(FULL, LOW);
  }

  @Test
  void aNeighbourThatComesAndGoesDoesNotRestartTheScanTooOften() {
    for (int i = 0; i < 15; i++) {
      Pipe pipe = neighbours(1).get(0);
      bench.pass(1_000);
      bench.reports().closed(pipe);
      bench.pass(1_000);
    }
    assertThat(bench.duties).hasSizeLessThan(5);
  }

  @Test
  void listenersShareAMeshWithoutAConnectionAndAdvertiseLessInACrowd() {
    Bench able = new Bench(true);
    able.bluetooth.setPower(Power.MAINS);
    int aloneMillis = able.advertisingMillis;
    int lowest = -1 << 23;

    for (short second = 0; second < 120; second++) {
      for (int phone = 0; phone < 40; phone++)
        able.sight(new Presence(phone, lowest, second, true, 0, 0), -60);
      able.pass(1_000);
    }

    assertThat(able.dials()).isEmpty();
    assertThat(able.presence().mesh()).isEqualTo(lowest);
    assertThat(able.duties).containsExactly(FULL);
    assertThat(able.advertisingMillis).isGreaterThanOrEqualTo(4 * aloneMillis);
  }

  @Test
  void aPocketedPhoneKeepsTwoConnectionsAndStopsScanningUntilOneEnds() {
    Bench able = new Bench(true);
    able.bluetooth.setPower(Power.SCREEN_OFF);
    for (int phone = 100; phone < 120; phone++) able.sight(able.mate(phone, 0), -60);
    Pipe pipe = dialListener(able);
    able.call().greet(able.listener(8));

    passAmongListeners(able, 100);

    assertThat(able.dials()).containsExactly(pipe);
    assertThat(able.held()).hasSize(2);
    assertThat(able.duties).endsWith(LOW, OFF);
    able.reports().closed(pipe);
    able.pass(Bluetooth.TICK_MILLIS);
    assertThat(able.duties).endsWith(OFF, LOW);
  }

  @Test
  void aListenerKeepsOneSilentConnectionInReserveAndLetsAnyOtherGo() {
    Bench able = new Bench(true);
    Pipe pipe = dialListener(able);
    able.call().greet(able.listener(8));
    passAmongListeners(able, 30);
    int bytesBefore = pipe.bytesWritten;

    for (int second = 0; second < 300; second++) {
      able.sight(able.listener(7), -60);
      able.pass(1_000);
    }

    assertThat(able.held()).containsExactly(pipe);
    assertThat(pipe.bytesWritten).isEqualTo(bytesBefore);
  }

  @Test
  void aListenerGivesUpAPhoneThatStillGreetsButIsOutOfSight() {
    Bench able = new Bench(true);
    Pipe near = able.call().greet(able.mate(50, 1));
    Pipe far = able.call().greet(able.mate(51, 1));

    for (int second = 0; second < 45; second++) {
      able.sight(able.mate(50, 1), -60);
      able.passInCompany(1);
    }

    assertThat(List.of(near.closed, far.closed)).containsExactly(false, true);
  }

  @Test
  void soDoesAPhoneThatScansLittleButMuchLater() {
    Pipe near = bench.call().greet(bench.mate(50, 1));
    Pipe far = bench.call().greet(bench.mate(51, 1));

    for (int second = 0; second < 465; second++) {
      if (second == 455) assertThat(far.closed).isFalse();
      for (int phone = 47; phone <= 50; phone++) bench.sight(bench.mate(phone, 1), -60);
      bench.passInCompany(1);
    }

    assertThat(List.of(near.closed, far.closed)).containsExactly(false, true);
  }

  private static Pipe dialListener(Bench able) {
    able.sight(able.listener(7), -60);
    able.pass(Bluetooth.TICK_MILLIS);
    assertThat(able.dials()).extracting(it -> it.dialled).containsExactly(new At(7));
    return able.dials().get(0).answer().greet(able.listener(7));
  }

  private static void passAmongListeners(Bench able, int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int phone = 0; phone < 20; phone++) able.sight(able.listener(phone), -60);
      able.passInCompany(1);
    }
  }

  private Pipe dial(int phone) {
    bench.sight(bench.mate(phone, 0), -60);
    bench.pass(Bluetooth.TICK_MILLIS);
    return bench.dials().get(0);
  }

  private List<Pipe> neighbours(int count) {
    return IntStream.range(0, count).mapToObj(i -> bench.call().greet(bench.mate(i, 6))).toList();
  }
}
