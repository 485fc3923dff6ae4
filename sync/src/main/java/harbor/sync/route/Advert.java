package harbor.sync.route;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A node's word on the best server that it can reach, and at what cost. The better of two is the
 * lesser: the home server comes before any gateway that has no line, and of those the lowest badge.
 *
 * @param gateway null for the home server, and for {@link #NONE}
 */
record Advert(@Nullable DeviceId gateway, int cost) implements Comparable<Advert> {
  static final int INFINITY = 64;
  static final Advert NONE = new Advert(null, INFINITY);

  private static final Comparator<Advert> BEST_FIRST =
      Comparator.comparingLong(Advert::rank).thenComparingInt(Advert::cost);

  static Advert home(int cost) {
    return new Advert(null, cost);
  }

  private long rank() {
    if (gateway == null) return cost < INFINITY ? -1 : Long.MAX_VALUE;
    return (long) gateway.user().number() << Integer.SIZE | gateway.tag();
  }

  /** Whether it tells of a gateway that knows of no way home, and so asks for one. */
  boolean seeks() {
    return gateway != null;
  }

  Advert plus(int more) {
    return cost + more < INFINITY ? new Advert(gateway, cost + more) : NONE;
  }

  boolean beats(Advert other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Advert other) {
    return BEST_FIRST.compare(this, other);
  }

  byte[] encode() {
    WireWriter out = new WireWriter().u8(cost).bool(gateway != null);
    if (gateway != null) gateway.write(out);
    return out.toBytes();
  }

  /**
   * Null if it is malformed. Further bytes are skipped: they are room for that server's signed word
   * on when it was alive.
   */
  static @Nullable Advert decode(byte[] datagram) {
    try {
      WireReader in = new WireReader(datagram);
      int cost = in.u8();
      return new Advert(in.bool() ? DeviceId.read(in) : null, 0).plus(cost);
    } catch (Malformed nonsense) {
      return null;
    }
  }
}
