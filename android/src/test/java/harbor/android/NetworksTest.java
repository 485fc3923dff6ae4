package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.net.Network;
import android.net.wifi.WifiManager;
import harbor.node.link.badge.BadgeLink;
import harbor.node.link.lan.LocalNetwork;
import harbor.room.identity.Role;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.shadows.ShadowNetwork;

@RunWith(RobolectricTestRunner.class)
public class NetworksTest {
  @Rule public final Handset phone = new Handset();

  @Test
  public void aMessageLeavesByTheWifiThatThePhoneHasMovedTo() throws Exception {
    Caller ana = new Caller(phone.enrol());
    String room = ana.createRoom("Hall A");
    String said = ana.say(room, "Anyone?");
    phone.await(() -> phone.status().startsWith("1 message has not left"));
    assertThat(multicastLocks()).isZero();
    Network first = ShadowNetwork.newInstance(100);
    Network second = ShadowNetwork.newInstance(101);

    phone.connect(first, "gone0");
    phone.connect(second, "lo");
    phone.callbacks().forEach(each -> each.onLost(first));

    assertThat(shadowOf(second).boundSocketCount()).isEqualTo(1);
    assertThat(multicastLocks()).isEqualTo(1);
    try (Peer peer = new Peer(phone.badge(8, Role.ATTENDEE, "Ben"))) {
      peer.assembly.joinLocalNetwork(new LocalNetwork.Settings(List.of("lo"), 0, List.of()));
      Caller ben = peer.start();
      phone.await(() -> phone.status().equals("No messages are waiting | 1 device in reach"));
      assertThat(ben.holds(room, said)).isTrue();
    }
    phone.callbacks().forEach(each -> each.onLost(second));
    assertThat(multicastLocks()).isZero();
  }

  @Test
  public void dialsTheHomeServerThatTheAnnouncementsName() throws Exception {
    try (Peer peer = new Peer(phone.badge(1, Role.HOME, "Home"))) {
      int port = peer.listenAsHome();
      Caller home = peer.start();
      Caller olga = new Caller(phone.enrol(phone.badge(2, Role.ORGANISER, "Olga")));
      String other = olga.createRoom("Other");
      olga.set(other, "home", "127.0.0.1:1");
      String news = olga.createRoom("News");
      olga.set(news, "announcements", "true");
      olga.set(news, "home", "nonsense, 127.0.0.1:99999, 127.0.0.1:" + port);
      String said = olga.say(news, "Welcome");

      phone.connect(ShadowNetwork.newInstance(100), "gone0");

      phone.await(
          () -> phone.status().equals("No messages are waiting | Connected to the event’s server"));
      assertThat(home.holds(news, said)).isTrue();
    }
  }

  @Test
  public void aNewPhoneBeginsFromAHotelRoomWithOnlyItsBadge() throws Exception {
    try (Peer peer = new Peer(phone.badge(1, Role.HOME, "Home"))) {
      int port = peer.listenAsHome();
      Caller home = peer.start();
      String room = home.createRoom("Lobby");
      Caller ana = new Caller(phone.enrol(new BadgeLink(phone.ana, "127.0.0.1:" + port, "")));

      phone.connect(ShadowNetwork.newInstance(100), "gone0");

      phone.await(() -> ana.call("POST", "v3/join/" + room, "{}").status() == 200);
      String said = ana.say(room, "On my way");
      phone.await(() -> home.holds(room, said));
    }
  }

  @Test
  public void multicastIsDroppedWhileTheScreenIsOff() {
    phone.enrol();
    phone.connect(ShadowNetwork.newInstance(100), "gone0");

    phone.turnScreenOn(false);
    phone.await(() -> multicastLocks() == 0);
    phone.turnScreenOn(true);
    phone.await(() -> multicastLocks() == 1);
  }

  @Test
  public void asksTheGatewayOnItsBadgeAndLaterTheOneThatIsAnnounced() throws Exception {
    try (DatagramSocket printed = gatewayAt(71);
        DatagramSocket moved = gatewayAt(72)) {
      BadgeLink badge = new BadgeLink(phone.badge(2, Role.ORGANISER, "Olga"), "", "127.0.0.71");
      Caller olga = new Caller(phone.enrol(badge));
      phone.connect(ShadowNetwork.newInstance(100), "lo");
      printed.receive(new DatagramPacket(new byte[100], 100));

      String news = olga.createRoom("News");
      olga.set(news, "announcements", "true");
      olga.set(news, "gateways", "127.0.0.72");

      moved.receive(new DatagramPacket(new byte[100], 100));
    }
  }

  /** Receiving fails if nothing comes. */
  private static DatagramSocket gatewayAt(int host) throws Exception {
    InetAddress address = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) host});
    DatagramSocket socket = new DatagramSocket(LocalNetwork.GATEWAY_PORT, address);
    socket.setSoTimeout(90_000);
    return socket;
  }

  private int multicastLocks() {
    return shadowOf(phone.app.getSystemService(WifiManager.class)).getActiveLockCount();
  }
}
