package harbor.node.link.lan;

import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.Random;

/** A secret number for each address, which only someone who receives there can learn. No table. */
final class Cookies {
  static final int BYTES = 8;

  private final byte[] secret = new byte[16];

  Cookies(Random random) {
    random.nextBytes(secret);
  }

  long of(InetSocketAddress address) {
    WireWriter where = new WireWriter().fixed(2, address.getPort());
    where.bytes(address.getAddress().getAddress());
    return new WireReader(Sha256.of(secret, where.toBytes())).fixed(8);
  }

  /** For a probe, which may be answered from any port of the machine. */
  byte[] ofHost(InetSocketAddress address) {
    return new WireWriter()
        .fixed(BYTES, of(new InetSocketAddress(address.getAddress(), 0)))
        .toBytes();
  }
}
