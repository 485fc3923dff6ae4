package harbor.node.link.radio;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Network;
import harbor.node.link.Recorder;
import harbor.node.link.radio.AirDatagram.Attach;
import harbor.node.link.radio.AirDatagram.Neighbours;
import harbor.node.link.radio.AirDatagram.Receive;
import harbor.node.link.radio.AirDatagram.Transmit;
import harbor.sync.link.Link;
import harbor.sync.link.Link.Medium;
import harbor.sync.link.Link.Mode;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EmulatedRadioTest {
  private final Network network = new Network();
  private final Recorder node = new Recorder();
  private final DatagramSocket air = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final DatagramPacket latest =
      new DatagramPacket(new byte[AirDatagram.BYTES_MAX], AirDatagram.BYTES_MAX);

  EmulatedRadioTest() throws IOException {
    air.setSoTimeout(30_000);
  }

  @AfterEach
  void close() {
    network.close();
    air.close();
  }

  @Test
  void aBroadcastRadioSendsAndHearsThroughTheAir() throws Exception {
    radio(Mode.BROADCAST).send(Link.EVERYONE, "out".getBytes(UTF_8));

    Transmit sent = next(Transmit.class);
    assertThat(sent.station()).isEqualTo(7);
    assertThat(sent.peer()).isEqualTo(Link.EVERYONE);
    assertThat(sent.frame()).asString(UTF_8).isEqualTo("out");

    say(new byte[] {1, 9, 9});
    say(new Receive(Link.EVERYONE, "in".getBytes(UTF_8)).encode());
    assertThat(node.next()).isEqualTo("-1: in");
  }

  @Test
  void aRadioGoesOnAttachingSoThatALostDatagramCostsOnlyTime() throws Exception {
    radio(Mode.UNICAST);
    assertThat(next(Attach.class)).isEqualTo(next(Attach.class));
  }

  @Test
  void neighboursFollowTheLatestListAndALateOneChangesNothing() throws Exception {
    radio(Mode.UNICAST);
    say(new Neighbours(1, 1, List.of(4L, 5L)).encode());
    say(new Neighbours(1, 3, List.of(5L)).encode());
    say(new Neighbours(1, 2, List.of(4L, 5L, 6L)).encode());
    say(new Receive(4, "from afar".getBytes(UTF_8)).encode());
    say(new Receive(5, "hello".getBytes(UTF_8)).encode());

    assertThat(List.of(node.next(), node.next(), node.next(), node.next()))
        .containsExactly("4 came", "5 came", "4 left", "5: hello");
  }

  @Test
  void whenTheAirRestartsOrFallsSilentItsNeighboursLeave() throws Exception {
    radio(Mode.UNICAST);
    say(new Neighbours(1, 9, List.of(4L)).encode());
    say(new Neighbours(2, 0, List.of(4L)).encode());

    assertThat(List.of(node.next(), node.next(), node.next(), node.next()))
        .containsExactly("4 came", "4 left", "4 came", "4 left");
  }

  private EmulatedRadio radio(Mode mode) throws IOException {
    InetSocketAddress address = (InetSocketAddress) air.getLocalSocketAddress();
    EmulatedRadio radio =
        new EmulatedRadio(
            network, new RadioSpec(Medium.BLUETOOTH, mode, false, 244, address), 7, on -> {});
    radio.start(node);
    assertThat(next(Attach.class).medium()).isEqualTo(Medium.BLUETOOTH);
    return radio;
  }

  private <T extends AirDatagram> T next(Class<T> kind) throws IOException {
    while (true) {
      air.receive(latest);
      AirDatagram got = AirDatagram.decode(Arrays.copyOf(latest.getData(), latest.getLength()));
      if (kind.isInstance(got)) return kind.cast(got);
    }
  }

  private void say(byte[] datagram) throws IOException {
    air.send(new DatagramPacket(datagram, datagram.length, latest.getSocketAddress()));
  }
}
