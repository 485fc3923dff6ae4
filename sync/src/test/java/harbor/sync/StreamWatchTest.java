package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One end of a stream. The other answers every ping at once, until it stalls. */
class StreamWatchTest {
  private final Tap stream = new Tap(Link.Medium.INTERNET, Link.Mode.UNICAST, 4_000);

  @Test
  void aPhoneInAPocketPingsAboutFourTimesAMinute() {
    Rig phone = settled(Samples.ANA, Samples.HOME, Power.SCREEN_OFF);

    assertThat(pingsOver(600, phone, Samples.HOME)).isBetween(38, 45);
    assertThat(phone.sync.hasStream()).isTrue();
  }

  @Test
  void aGatewayPingsEveryTwoSeconds() {
    Rig gateway = settled(Samples.GATEWAY, Samples.HOME, Power.MAINS);

    assertThat(pingsOver(60, gateway, Samples.HOME)).isBetween(24, 31);
  }

  @Test
  void theHomeServerLeavesThePingsToAPhone() {
    Rig home = settled(Samples.HOME, Samples.ANA, Power.MAINS);

    assertThat(pingsOver(600, home, Samples.ANA)).isLessThan(15);
    home.pass(72_000);
    assertThat(home.sync.hasStream()).isFalse();
  }

  @Test
  void aRestingStreamThatStallsIsGivenUpAfterTwentySeconds() {
    Rig phone = settled(Samples.ANA, Samples.HOME, Power.SCREEN_OFF);

    phone.pass(21_000);

    assertThat(phone.sync.hasStream()).isFalse();
  }

  @Test
  void aPhoneThatHasWrittenGivesAStalledStreamUpAsSoonAsEver() {
    Rig phone = settled(Samples.ANA, Samples.HOME, Power.SCREEN_OFF);
    phone.hear(stream, Samples.HOME);
    phone.pass(500);

    Event own = Samples.message(1, "anyone?");
    phone.shelf.add(own);
    phone.sync.stored(List.of(new Arrival(own, null, false, false, 0)));
    phone.pass(7_000);

    assertThat(phone.sync.hasStream()).isFalse();
  }

  private Rig settled(Device self, Device peer, Power power) {
    Rig rig = new Rig(self, List.of());
    rig.sync.setPower(power);
    rig.attach(stream);
    rig.hear(stream, peer, new Item.Summary(0, List.of()));
    pingsOver(300, rig, peer);
    return rig;
  }

  private int pingsOver(int seconds, Rig rig, Device peer) {
    int count = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      rig.pass(100);
      List<Item.Ping> pings = stream.sent(Item.Ping.class);
      stream.sent().clear();
      for (Item.Ping ping : pings) rig.hear(stream, peer, new Item.Pong(null, ping.serial()));
      count += pings.size();
    }
    return count;
  }
}
