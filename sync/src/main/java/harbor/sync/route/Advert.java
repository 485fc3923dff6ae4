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
 * @param isDoubted a hop of this way has lately failed
 */
record Advert(@Nullable DeviceId gateway, int cost, boolean isDoubted)
    implements Comparable<Advert> {
  static final int INFINITY = 64;
  static final Advert NONE = new Advert(null, INFINITY);

  private static final Comparator<Advert> BEST_FIRST =
      Comparator.comparingLong(Advert::rank).thenComparingInt(Advert::cost);

  Advert(@Nullable DeviceId gateway, int cost) {
    this(gateway, cost, false);
  }

  static Advert home(int cost) {
    return new Advert(null, cost);
  }

  private long rank() {
    if (gateway == null) return cost < INFINITY ? -1 : Long.MAX_VALUE;
    return (long) gateway.user().number() << Integer.SIZE | gateway.tag();
  }

  /**
   * Whether it asks for a better way, and so is told to all. A liar's offer would otherwise end the
   * search before anyone honest had heard of it.
   */
  boolean seeks() {
    return gateway != null || isDoubted;
  }

  Advert doubted() {
    return equals(NONE) ? this : new Advert(gateway, cost, true);
  }

  boolean leadsHome() {
    return gateway == null && cost < INFINITY;
  }

  Advert plus(int more) {
    return cost + more < INFINITY ? new Advert(gateway, cost + more, isDoubted) : NONE;
  }

  boolean beats(Advert other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Advert other) {
    return BEST_FIRST.compare(this, other);
  }

  byte[] encode() {
    WireWriter out = new WireWriter().u8(cost).bool(isDoubted).bool(gateway != null);
    if (gateway != null) gateway.write(out);
    return out.toBytes();
  }

  /** Null if it is malformed. */
  static @Nullable Advert decode(byte[] datagram) {
    try {
      WireReader in = new WireReader(datagram);
      int cost = in.u8();
      boolean isDoubted = in.bool();
      return new Advert(in.bool() ? DeviceId.read(in) : null, 0, isDoubted).plus(cost);
    } catch (Malformed nonsense) {
      return null;
    }
  }
}
