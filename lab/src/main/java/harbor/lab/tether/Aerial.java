package harbor.lab.tether;

import harbor.node.link.UdpSocket;
import harbor.node.link.radio.AirDatagram;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The air's end of one emulated radio. See {@link AirDatagram}. */
final class Aerial {
  /** A process never meets a second one of these. */
  private static final long LIFE = 0;

  private final Link link;
  private final UdpSocket socket;
  // Each stay of a neighbour has its own number, so a radio that misses a list still sees it
  // return.
  private final Map<Long, Long> addressByNumber = new TreeMap<>();
  private final Map<Long, Long> numberByAddress = new HashMap<>();
  private long version;
  private boolean screenOn = true;
  private @Nullable InetSocketAddress radio;

  Aerial(Link link, UdpSocket socket) {
    this.link = link;
    this.socket = socket;
  }

  void attached(InetSocketAddress from) {
    radio = from;
    setScreenOn(screenOn);
    listNeighbours();
  }

  void transmit(AirDatagram.Transmit sent) {
    Long address = translate(sent.peer(), addressByNumber);
    if (address != null) link.send(address, sent.frame());
  }

  void heard(long address, byte[] frame) {
    Long number = translate(address, numberByAddress);
    if (number != null) tell(new AirDatagram.Receive(number, frame));
  }

  void peerCame(long address) {
    version++;
    long number = isWifi() ? address : version;
    addressByNumber.put(number, address);
    numberByAddress.put(address, number);
    listNeighbours();
  }

  void peerLeft(long address) {
    version++;
    addressByNumber.remove(numberByAddress.remove(address));
    listNeighbours();
  }

  private @Nullable Long translate(long peer, Map<Long, Long> names) {
    if (isWifi()) return peer;
    return link.mode() == Link.Mode.BROADCAST ? Long.valueOf(Link.EVERYONE) : names.get(peer);
  }

  /** There a peer is an IP address, which stays as it is. */
  private boolean isWifi() {
    return link.medium() == Link.Medium.WIFI;
  }

  void setScreenOn(boolean on) {
    screenOn = on;
    tell(new AirDatagram.Screen(on));
  }

  private void listNeighbours() {
    tell(new AirDatagram.Neighbours(LIFE, version, List.copyOf(addressByNumber.keySet())));
  }

  private void tell(AirDatagram datagram) {
    if (radio != null) socket.send(radio, datagram.encode());
  }
}
