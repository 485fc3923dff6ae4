package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.List;

/** The three ways to send on a local network. */
interface Wire {
  void multicast(Packet.Kind kind, byte[] body);

  void broadcast(Packet.Kind kind, byte[] body);

  void send(InetSocketAddress to, Packet.Kind kind, byte[] body);

  /** See {@link Datagrams#datagramBytesAssured}. */
  default int datagramBytesAssured() {
    return PathMtu.DATAGRAM_BYTES_MIN;
  }

  /** See {@link Datagrams#subnets}. */
  default List<Subnet> subnets() {
    return List.of();
  }
}
