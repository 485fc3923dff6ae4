package harbor.node.link.radio;

import harbor.sync.link.Link;
import java.net.InetSocketAddress;

/**
 * What kind of radio to emulate, and where the lab's air listens.
 *
 * @param connects whether it is a phone's Bluetooth, which both broadcasts and dials
 */
public record RadioSpec(
    Link.Medium medium, Link.Mode mode, boolean connects, int mtu, InetSocketAddress air) {

  public RadioSpec {
    if (medium == Link.Medium.INTERNET) {
      throw new IllegalArgumentException("a radio is bluetooth or wifi");
    }
    if (connects && medium != Link.Medium.BLUETOOTH) {
      throw new IllegalArgumentException("only bluetooth has the mode both");
    }
    if (mtu < Link.MTU_MIN || mtu > AirDatagram.FRAME_BYTES_MAX) {
      throw new IllegalArgumentException(
          "the MTU must be from " + Link.MTU_MIN + " to " + AirDatagram.FRAME_BYTES_MAX);
    }
  }
}
