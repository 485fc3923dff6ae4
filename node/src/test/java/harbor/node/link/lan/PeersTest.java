package harbor.node.link.lan;

import static harbor.node.link.lan.Peers.Capacity.PHONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** Against a machine that really is where it says, and so passes the test of the cookie. */
class PeersTest {
  private static final InetSocketAddress HOSTILE = Hall.address(666);

  private final Hall hall = new Hall();
  private final Hall.Phone phone = hall.start(1);
  private final Peers peers = new Peers(PHONE, phone, phone);

  @Test
  void oneMachineCannotTakeAllThePlaces() {
    for (int port = 1; port < 1_000; port++) {
      peers.tick(0);
      ask(new InetSocketAddress(HOSTILE.getAddress(), port), 1);
    }
    assertThat(hall.peersEverMade).isEqualTo(PHONE.perHost());
    assertThat(peers.hasRoomFor(Hall.address(2), 2, false)).isTrue();
  }

  @Test
  void feignedRestartsCannotFloodTheNodeWithNewPeers() {
    for (int sender = 0; sender < 1_000; sender++) ask(HOSTILE, sender);
    assertThat(hall.peersEverMade).isEqualTo(PHONE.newcomersPerTick());
  }

  private void ask(InetSocketAddress from, int sender) {
    if (peers.hasRoomFor(from, sender, true)) peers.greeted(from, sender, false, 0);
  }
}
