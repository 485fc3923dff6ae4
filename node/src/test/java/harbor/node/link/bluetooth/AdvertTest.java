package harbor.node.link.bluetooth;

import static harbor.node.link.bluetooth.Bench.CODEC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.bluetooth.Bench.At;
import harbor.sync.link.Power;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an advertisement says, and to whom. */
class AdvertTest {
  private static final PresenceCodec WITHOUT_BADGE = new PresenceCodec(Bench.KEYLESS);
  private static final List<Integer> TWELVE = IntStream.range(100, 112).boxed().toList();

  private final Random random = new Random(1);
  private final Bench bench = new Bench(false);

  @Test
  void anyAdvertComesBackWholeAndSeldomClaimsAnotherRoom() {
    int mistakes = 0;
    for (int i = 0; i < 10_000; i++) {
      Presence presence = anyPresence();
      List<Integer> rooms = random.ints(Advert.roomsMax(presence)).boxed().toList();
      Advert sent =
          Advert.of(
              presence, (byte) random.nextInt(), Advert.State.values()[random.nextInt(4)], rooms);
      PresenceCodec codec = i % 2 == 0 ? CODEC : WITHOUT_BADGE;

      Advert heard = requireNonNull(codec.advertIn(codec.encode(sent)));

      assertThat(heard).isEqualTo(sent);
      assertThat(rooms).allMatch(heard::offers);
      if (heard.offers(random.nextInt())) mistakes++;
    }
    assertThat(mistakes).isLessThan(20);
  }

  @Test
  void withoutTheFrameKeyNothingCanBeReadOrMadeUp() {
    bench.pass(1_000);
    assertThat(WITHOUT_BADGE.advertIn(bench.advertised)).isNull();
    assertThat(WITHOUT_BADGE.greetingIn(CODEC.encode(new Greeting(bench.presence(), true, true))))
        .isNull();

    byte[] madeUp =
        WITHOUT_BADGE.encode(new Advert(bench.mate(7, 0), (byte) 0, Advert.State.LEVEL, 0));
    bench.reports().sighted(new At(7), madeUp, -50);
    bench.pass(5_000);
    assertThat(bench.dials()).isEmpty();
  }

  @Test
  void aPhoneThatLiesStillForTwoDaysLooksLikeAnotherEveryQuarterOfAnHour() {
    bench.offer(List.of(1, 2, 3));
    List<BigInteger> seen = new ArrayList<>();
    for (int quarter = 0; quarter < 192; quarter++) {
      bench.pass(Neighbourhood.SALT_MILLIS);
      BigInteger now = new BigInteger(1, bench.advertised);
      assertThat(seen).allMatch(before -> before.xor(now).bitCount() > 30);
      seen.add(now);
    }
  }

  @Test
  void twelveRoomsTakeTurns() {
    bench.offer(TWELVE);
    Set<Integer> seen = new HashSet<>();
    for (int turn = 0; turn < 3; turn++) {
      bench.pass(RoomOffer.TURN_MILLIS);
      TWELVE.stream().filter(bench.advert()::offers).forEach(seen::add);
    }
    assertThat(seen).containsExactlyInAnyOrderElementsOf(TWELVE);
  }

  @Test
  void whichRoomsAPhoneSeeksIsNotOnTheAir() {
    bench.seekPages(List.of(1));
    bench.pass(15_000);
    byte[] before = bench.advertised;
    bench.seekPages(TWELVE);
    bench.pass(5_000);
    assertThat(bench.advertised).isEqualTo(before);
  }

  @Test
  void aLowBatteryOffersNothing() {
    bench.offer(List.of(1));
    bench.bluetooth.setPower(Power.BATTERY_LOW);
    bench.pass(1_000);
    assertThat(bench.advert().rooms()).isZero();
  }

  @Test
  void aPhoneThatHasSentItsShareOffersNothingForAWhile() {
    bench.offer(List.of(1));
    bench.call().greet(bench.mate(7, 1));
    bench.passInCompany(1);
    assertThat(bench.advert().offers(1)).isTrue();

    for (int sent = 0; sent < RoomOffer.SHARE_BYTES * 1.1; sent += Framer.FRAME_MAX)
      bench.unicast.send(0, new byte[Framer.FRAME_MAX]);
    bench.pass(1_000);
    assertThat(bench.advert().rooms()).isZero();

    bench.pass(600_000);
    assertThat(bench.advert().offers(1)).isTrue();
  }

  @Test
  void aPhoneWhoseWritesAreAllSlowSoundsTheBusyToneAndOffersNothing() {
    bench.offer(List.of(1));
    Bench.Pipe faint = bench.call().greet(bench.mate(7, 1));
    Bench.Pipe other = bench.call().greet(bench.mate(8, 1));
    for (int tick = 0; tick < 4; tick++) {
      other.drain();
      bench.pass(Bluetooth.TICK_MILLIS);
    }
    other.drain();
    assertThat(bench.advert().state()).as("one slow connection").isEqualTo(Advert.State.LEVEL);

    bench.unicast.send(1, new byte[100]);
    bench.pass(1_000);
    assertThat(bench.advert().state()).isEqualTo(Advert.State.JAMMED);
    assertThat(bench.advert().rooms()).isZero();
    assertThat(bench.unicast.surroundings().isJammed()).isTrue();

    List.of(faint, other).forEach(Bench.Pipe::drain);
    bench.pass(250);
    assertThat(bench.advert().offers(1)).isTrue();
  }

  private Presence anyPresence() {
    int hops = random.nextInt(Presence.FAR + 1);
    int mesh = Presence.drawNumber(random);
    return new Presence(
            Presence.drawNumber(random),
            hops == 0 ? mesh : (short) mesh,
            (short) random.nextInt(),
            random.nextBoolean(),
            hops,
            random.nextInt(8))
        .asAdvertised(random.nextInt(4));
  }
}
