package harbor.node.link.lan;

import java.net.InetSocketAddress;
import java.util.List;

/** The three ways to send on a local network, as a platform provides them. None blocks. */
public interface Datagrams {
  void multicast(byte[] datagram);

  /** To the whole subnet. Some networks that filter multicast let this through. */
  void broadcast(byte[] datagram);

  void send(InetSocketAddress to, byte[] datagram);

  /** The largest datagram that every path is known to carry. Larger ones are checked. */
  default int datagramBytesAssured() {
    return PathMtu.DATAGRAM_BYTES_MIN;
  }

  /** The node's own addresses, as far as they are known, with their subnets. */
  default List<Subnet> subnets() {
    return List.of();
  }
}
