package harbor.node.link.radio;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.link.Link;
import java.util.List;

/**
 * What an {@link EmulatedRadio} and the lab's air say to each other, one to a UDP datagram.
 *
 * <p>A radio sends {@link Attach} every second, and the air answers each with {@link Neighbours},
 * which it also sends as soon as they change. Both state the whole truth, so any of them may be
 * lost, and either end may restart. Peers are numbers of the air's choosing, from 0 to 2^31 - 1. On
 * a broadcast radio the list is empty, and every peer is {@link Link#EVERYONE}. On Wi-Fi, frames
 * and peers mean what {@link EmulatedWifi} says.
 */
public sealed interface AirDatagram {
  int VERSION = 1;
  int BYTES_MAX = 8_192;
  int FRAME_BYTES_MAX = 8_000;
  int NEIGHBOURS_MAX = 1_500;

  /**
   * Radio to air: "I am at the address that this came from."
   *
   * @param life differs after each start of the node. Its neighbours should then see it leave and
   *     come again, which the air brings about by giving it a new peer number.
   */
  record Attach(int station, Link.Medium medium, long life) implements AirDatagram {}

  /** Radio to air. */
  record Transmit(int station, Link.Medium medium, long peer, byte[] frame)
      implements AirDatagram {}

  /**
   * Air to radio.
   *
   * @param life differs after each start of the air
   * @param version within one life, a list with a lower version is older
   */
  record Neighbours(long life, long version, List<Long> peers) implements AirDatagram {}

  /** Air to radio. On a unicast radio, a frame from a peer that is not listed is dropped. */
  record Receive(long peer, byte[] frame) implements AirDatagram {}

  /** Air to radio, with each list of neighbours and on a change: whether the screen is on. */
  record Screen(boolean on) implements AirDatagram {}

  default byte[] encode() {
    WireWriter out = new WireWriter().u8(VERSION);
    if (this instanceof Attach attach) {
      out.u8(0).varint(attach.station).u8(attach.medium.ordinal()).fixed(8, attach.life);
    } else if (this instanceof Transmit transmit) {
      out.u8(1).varint(transmit.station).u8(transmit.medium.ordinal());
      out.fixed(4, transmit.peer).bytes(transmit.frame);
    } else if (this instanceof Neighbours list) {
      out.u8(2).fixed(8, list.life).fixed(8, list.version);
      out.list(list.peers, (peer, each) -> each.fixed(4, peer));
    } else if (this instanceof Receive receive) {
      out.u8(3).fixed(4, receive.peer).bytes(receive.frame);
    } else if (this instanceof Screen screen) {
      out.u8(4).bool(screen.on);
    }
    return out.toBytes();
  }

  /**
   * @throws Malformed with the reason
   */
  static AirDatagram decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Malformed.unless(in.u8() == VERSION, Flaw.UNKNOWN_VERSION);
    AirDatagram datagram =
        switch (in.u8()) {
          case 0 -> new Attach(in.varint(), medium(in), in.fixed(8));
          case 1 -> new Transmit(in.varint(), medium(in), peer(in), in.bytes(in.remaining()));
          case 2 ->
              new Neighbours(in.fixed(8), in.fixed(8), in.list(NEIGHBOURS_MAX, AirDatagram::peer));
          case 3 -> new Receive(peer(in), in.bytes(in.remaining()));
          case 4 -> new Screen(in.bool());
          default -> throw new Malformed(Flaw.UNKNOWN_KIND);
        };
    in.expectEnd();
    return datagram;
  }

  private static Link.Medium medium(WireReader in) {
    return in.choice(Link.Medium.values());
  }

  private static long peer(WireReader in) {
    int peer = (int) in.fixed(4);
    Malformed.unless(peer >= Link.EVERYONE, Flaw.OUT_OF_RANGE);
    return peer;
  }
}
