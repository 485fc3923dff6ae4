package harbor.node.link.lan;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/**
 * What two nodes tell each other to find out whether they need unicast. All greetings have one
 * size, so an answer to a forged address is no larger than the forgery.
 *
 * @param cookie for the receiver to echo, which proves that it really is at its address
 * @param hearsYou whether the sender has lately heard the receiver's multicast
 * @param peers in an ask, "let us be peers"; in an answer, "we are"
 * @param configured in an ask, "I was given your address"; in an answer, see {@link #declines}
 * @param introduction in an answer, one of the sender's other peers
 */
record Greeting(
    long cookie,
    long echo,
    boolean hearsYou,
    boolean peers,
    boolean configured,
    @Nullable InetSocketAddress introduction) {
  static final int BYTES = 25;

  static Greeting decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Greeting greeting =
        new Greeting(in.fixed(8), in.fixed(8), in.bool(), in.bool(), in.bool(), address(in));
    in.expectEnd();
    return greeting;
  }

  /**
   * In an answer, "you asked to be peers, and we are not". On a slow link several asks are in
   * flight, so the lack of {@link #peers} alone may answer one that proposed nothing.
   */
  boolean declines() {
    return configured;
  }

  byte[] encode() {
    WireWriter out =
        new WireWriter()
            .fixed(8, cookie)
            .fixed(8, echo)
            .bool(hearsYou)
            .bool(peers)
            .bool(configured);
    if (introduction == null || !(introduction.getAddress() instanceof Inet4Address host)) {
      return out.fixed(6, 0).toBytes();
    }
    return out.bytes(host.getAddress()).fixed(2, introduction.getPort()).toBytes();
  }

  private static @Nullable InetSocketAddress address(WireReader in) {
    try {
      InetAddress host = InetAddress.getByAddress(in.bytes(4));
      int port = (int) in.fixed(2);
      boolean single = !host.isAnyLocalAddress() && !host.isMulticastAddress();
      return single && port != 0 ? new InetSocketAddress(host, port) : null;
    } catch (UnknownHostException e) {
      throw new AssertionError("any four bytes are an address", e);
    }
  }
}
