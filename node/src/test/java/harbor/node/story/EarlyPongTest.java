package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway brings three messages a second from the internet into a hall on Bluetooth. */
class EarlyPongTest {
  @Test
  void oneEarlyPongDoesNotCutAHallOffForGood() {
    new Hall(1).assertThatItRecovers();
  }

  private static final class Hall {
    final Conference venue;
    final Peer gateway;
    final List<Peer> online;
    final List<Event> said = new ArrayList<>();

    Hall(long seed) {
      venue = new Conference(seed);
      venue.home();
      gateway = venue.gateway("gateway");
      venue.internet.connect(gateway);
      online = IntStream.range(0, 4).mapToObj(i -> venue.member("online" + i)).toList();
      online.forEach(venue.internet::connect);
    }

    void assertThatItRecovers() {
      Peer ana = venue.member("ana");
      Set<Peer> hall = venue.air.hall(gateway, ana, venue.member("ben"), venue.member("cy"));
      venue.pass(60_000);
      talk(600);

      answerOnePingEarly();
      hall.add(venue.member("newcomer"));
      talk(900);

      List<Event> late = new ArrayList<>(said.subList(said.size() - 360, said.size() - 180));
      late.removeAll(ana.timeline());
      assertThat(late.size()).as("of 180 messages, those not shown after a minute").isZero();
    }

    /** After 1.2 s, where the others need 2 s. Nothing else is forged. */
    void answerOnePingEarly() {
      venue.air.said.clear();
      venue.within(300_000, () -> !pings().isEmpty());
      Item.Ping ping = pings().get(0);
      venue.pass(1_100);
      Item pong = new Item.Pong(gateway.device.id(), ping.serial());
      int tag = Frame.tagOf(gateway.device.venue());
      byte[] frame = new Frame(tag, requireNonNull(ping.to()), false, List.of(pong)).encode();
      gateway.tell(each -> each.heard(gateway.radio, Link.EVERYONE, frame));
    }

    List<Item.Ping> pings() {
      return venue.air.said.stream()
          .filter(each -> each.sender() == gateway && each.item() instanceof Item.Ping)
          .map(each -> (Item.Ping) each.item())
          .toList();
    }

    void talk(int seconds) {
      for (int i = 0; i < 3 * seconds; i++) {
        said.add(online.get(i % online.size()).post("x".repeat(100) + i));
        venue.pass(333);
      }
    }
  }
}
