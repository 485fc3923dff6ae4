package harbor.node.link.bluetooth;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection, and is repeated as a sign of life.
 *
 * @param leansOnYou whether the sender's latest beat came first over this connection
 * @param wanted whether the sender has any use for the connection. If neither end has, it is closed
 * @param fetches whether the sender is catching up over it, or is about to
 */
record Greeting(Presence presence, boolean leansOnYou, boolean wanted, boolean fetches) {
  Greeting(Presence presence, boolean leansOnYou, boolean wanted) {
    this(presence, leansOnYou, wanted, false);
  }

  static final int BYTES = Presence.BYTES + 1;

  private static final int LEANS = 1;
  private static final int WANTED = 2;
  private static final int FETCHES = 4;

  static @Nullable Greeting decode(int tag, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    Presence presence = Presence.read(tag, in);
    if (presence == null) return null;
    int bits = in.get();
    return new Greeting(presence, (bits & LEANS) != 0, (bits & WANTED) != 0, (bits & FETCHES) != 0);
  }

  boolean asksTheSameAs(Greeting other) {
    return presence.hops() == other.presence.hops()
        && leansOnYou == other.leansOnYou
        && wanted == other.wanted
        && fetches == other.fetches;
  }

  byte[] encode(int tag) {
    int bits = (leansOnYou ? LEANS : 0) | (wanted ? WANTED : 0) | (fetches ? FETCHES : 0);
    return ByteBuffer.allocate(BYTES).put(presence.encode(tag)).put((byte) bits).array();
  }
}
