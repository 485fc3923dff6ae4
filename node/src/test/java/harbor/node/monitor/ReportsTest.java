package harbor.node.monitor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.time.Clock;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import harbor.sync.link.Link;
import harbor.sync.link.Link.Medium;
import harbor.sync.link.Link.Mode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Badges 1 and 2 are home servers, 3 to 5 gateways, and the rest attendees. */
class ReportsTest {
  private long now;
  private final Server home = new Server(1);
  private final Server sibling = new Server(2);
  private final Server east = new Server(3);
  private final Server west = new Server(4);

  @BeforeEach
  void connect() {
    home.connect(sibling);
    east.connect(home);
    west.connect(sibling);
    round();
  }

  @Test
  void everyHomeServerHasAllReportsAndAGatewayOnlyWhileItIsWatched() {
    assertThat(home.reports.read().values()).containsExactly("u1", "u2", "u3", "u4");
    assertThat(east.framesHeard).isZero();

    assertThat(east.reports.read()).hasSize(1);
    east.offer();
    assertThat(east.reports.read()).isEqualTo(home.reports.read());

    for (int i = 0; i < 4; i++) round();
    int heard = east.framesHeard;
    for (int i = 0; i < 4; i++) round();
    assertThat(east.framesHeard).isEqualTo(heard);
    assertThat(east.reports.read()).as("the others' are stale").hasSize(1);
  }

  @Test
  void nobodyButAServerItselfSaysHowItIs() {
    Server phone = new Server(9);
    phone.connect(home);
    Map<UserId, String> before = home.reports.read();

    for (int about = 1; about < 10; about++) {
      byte[] frame = new WireWriter().u8(0).varint(about).bool(true).sizedText("false").toBytes();
      phone.send(1, frame);
      if (about != 3) east.send(1, frame);
    }
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      WireWriter frame = new WireWriter().u8(0);
      random.ints(random.nextInt(8), 0, 256).forEach(each -> frame.u8(each & 0x86));
      east.send(1, frame.toBytes());
    }

    assertThat(home.reports.read()).isEqualTo(before);
    round();
    assertThat(phone.framesHeard).isZero();
  }

  private void round() {
    now += 10_000;
    List.of(home, sibling, east, west).forEach(Server::offer);
  }

  private static Role roleOf(UserId user) {
    return user.number() <= 2 ? Role.HOME : user.number() <= 5 ? Role.GATEWAY : Role.ATTENDEE;
  }

  private final class Server implements Link, Clock {
    final Reports reports = new Reports(this);
    final Map<Long, Server> peers = new HashMap<>();
    final UserId user;
    int framesHeard;

    Server(int number) {
      user = new UserId(number);
    }

    void connect(Server other) {
      if (peers.put((long) other.user.number(), other) != null) return;
      reports.opened(this, other.user.number(), other.user);
      other.connect(this);
    }

    void offer() {
      reports.offer(user, user::toString, ReportsTest::roleOf);
    }

    @Override
    public void send(long peer, byte[] frame) {
      Server to = requireNonNull(peers.get(peer));
      to.framesHeard++;
      to.reports.heard(to, user.number(), frame, ReportsTest::roleOf);
    }

    @Override
    public Medium medium() {
      return Medium.INTERNET;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return STREAM_MTU;
    }

    @Override
    public long steadyMillis() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now;
    }
  }
}
