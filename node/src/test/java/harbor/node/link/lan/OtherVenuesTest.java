package harbor.node.link.lan;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.LinkListener;
import harbor.node.link.Organiser;
import harbor.node.link.lan.Packet.Kind;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.sync.frame.Frame;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every node multicasts a frame each second. */
class OtherVenuesTest {
  private static final long OURS = 1;
  private static final long ALIKE = otherVenue(true);
  private static final long UNLIKE = otherVenue(false);

  private final List<Node> nodes = new ArrayList<>();
  private final Deque<Runnable> inFlight = new ArrayDeque<>();
  private final Random random = new Random(1);
  private int lossPercent;
  private int rollCalls;
  private long nowMillis;

  @Test
  void venuesWhoseKeysBeginAlikeSoonHearOnlyTheirOwnFramesAndSoDoesANewcomer() {
    lossPercent = 10;
    for (int i = 0; i < 20; i++) start(i % 2 == 0 ? OURS : ALIKE);
    pass(300);
    start(OURS);
    pass(60);
    for (Node node : nodes) node.heardOwn = node.heardOthers = 0;
    rollCalls = 0;

    pass(1_800);

    for (Node node : nodes) {
      assertThat(node.heardOthers).isZero();
      assertThat(node.heardOwn).isGreaterThan(9 * 1_800 * 85 / 100);
    }
    assertThat(rollCalls).isLessThan(1_800 / 2);
  }

  @Test
  void venuesWhoseKeysBeginDifferentlyMakeNoRollCall() {
    for (int i = 0; i < 6; i++) start(i % 2 == 0 ? OURS : UNLIKE);
    pass(300);

    assertThat(rollCalls).isZero();
  }

  @Test
  void aStrangerWhoKeepsForgingANodesAddressAndRollCallsCannotKeepItUnheard() {
    Node speaker = start(OURS);
    Node hearer = start(OURS);
    // So that none of the speaker's own announcements clears it.
    speaker.onlyAnswersRollCalls = true;
    byte[] forged = new Packet(Kind.ROLL_CALL, 7, new byte[0]).encode(12_345);
    for (int second = 0; second < 1_500; second++) {
      if (second == 125) hearer.heardOwn = 0;
      for (int i = 0; i < 2; i++) hearer.lan.received(speaker.address, forged, true);
      pass(1);
    }

    assertThat(hearer.heardOwn).isGreaterThan(1_375 - 2 * 125);
  }

  @Test
  void oneDamagedTagCostsNoFrame() {
    Node speaker = start(OURS);
    Node hearer = start(OURS);
    speaker.onlyAnswersRollCalls = true;
    hearer.lan.received(speaker.address, new Packet(Kind.BEACON, 7, new byte[0]).encode(1), true);
    pass(30);

    assertThat(hearer.heardOwn).isEqualTo(30);
  }

  private static long otherVenue(boolean beginsAlike) {
    int ours = Frame.tagOf(deviceOf(OURS).venue());
    return LongStream.iterate(OURS + 1, seed -> seed + 1)
        .filter(seed -> (Frame.tagOf(deviceOf(seed).venue()) == ours) == beginsAlike)
        .findFirst()
        .orElseThrow();
  }

  private static Device deviceOf(long venue) {
    return new Organiser(venue).device(Role.ATTENDEE);
  }

  private Node start(long venue) {
    Node node = new Node(deviceOf(venue), Hall.address(nodes.size()));
    nodes.add(node);
    return node;
  }

  private void pass(int seconds) {
    for (int tick = 0; tick < 2 * seconds; tick++, nowMillis += Lan.TICK_MILLIS) {
      for (Node node : nodes) {
        node.lan.tick();
        if (tick % 2 == 0) node.lan.links().get(0).send(Link.EVERYONE, node.frame);
        while (!inFlight.isEmpty()) inFlight.remove().run();
      }
    }
  }

  private final class Node implements Datagrams, LinkListener, Clock {
    final InetSocketAddress address;
    final byte[] frame;
    final Lan lan;
    boolean onlyAnswersRollCalls;
    private boolean isCalled;
    int heardOwn;
    int heardOthers;

    Node(Device device, InetSocketAddress address) {
      this.address = address;
      frame = new Frame(Frame.tagOf(device.venue()), device.id(), false, List.of()).encode();
      lan = new Lan(this, 1_200, this, device, Runnable::run, this, random);
    }

    @Override
    public void multicast(byte[] datagram) {
      Kind kind = Packet.kindOf(datagram);
      if (kind == Kind.ROLL_CALL) rollCalls++;
      if (onlyAnswersRollCalls && kind != Kind.GROUP_FRAME && !isCalled) return;
      isCalled = isCalled && kind != Kind.GROUP_FRAME;
      for (Node to : nodes) {
        if (to.equals(this) || random.nextInt(100) < lossPercent) continue;
        to.isCalled |= kind == Kind.ROLL_CALL;
        inFlight.add(() -> to.lan.received(address, datagram, true));
      }
    }

    @Override
    public void broadcast(byte[] datagram) {
      multicast(datagram);
    }

    @Override
    public void send(InetSocketAddress to, byte[] datagram) {}

    @Override
    public void peerCame(Link link, long peer) {}

    @Override
    public void peerLeft(Link link, long peer) {}

    @Override
    public void heard(Link link, long peer, byte[] bytes) {
      // All nodes of one venue send the same bytes.
      if (Arrays.equals(bytes, frame)) heardOwn++;
      else heardOthers++;
    }

    @Override
    public long steadyMillis() {
      return nowMillis;
    }

    @Override
    public long wallMillis() {
      return nowMillis;
    }
  }
}
