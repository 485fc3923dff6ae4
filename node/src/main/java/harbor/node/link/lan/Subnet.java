package harbor.node.link.lan;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An IPv4 address, and how many of its leading bits name its network. */
public record Subnet(int address, int prefixBits) {
  public Subnet {
    if (prefixBits < 0 || prefixBits > Integer.SIZE)
      throw new IllegalArgumentException("a prefix has 0 to 32 bits");
  }

  public static Subnet of(InetAddress address, int prefixBits) {
    return new Subnet(numberOf(address), prefixBits);
  }

  boolean contains(InetAddress other) {
    return other instanceof Inet4Address && contains(numberOf(other));
  }

  long size() {
    return 1L << (Integer.SIZE - prefixBits);
  }

  /** The address that is so far from this one. Null beyond the subnet, and for its broadcasts. */
  @Nullable InetAddress neighbour(int offset) {
    int other = address + offset;
    if (!contains(other) || !contains(other + 1)) return null;
    try {
      return InetAddress.getByAddress(ByteBuffer.allocate(4).putInt(other).array());
    } catch (UnknownHostException e) {
      throw new AssertionError("any four bytes are an address", e);
    }
  }

  private boolean contains(int other) {
    return Integer.numberOfLeadingZeros(address ^ other) >= prefixBits;
  }

  private static int numberOf(InetAddress address) {
    return ByteBuffer.wrap(address.getAddress()).getInt();
  }
}
