package harbor.node.link.bluetooth;

import harbor.sync.frame.SplitMix;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a phone advertises: its presence, and some of the rooms that it offers to others.
 *
 * @param salt changes with time, so that the same bytes do not go on the air all day
 * @param rooms a fingerprint of 12 bits for each. Two phones have different ones for one room
 */
record Advert(Presence presence, byte salt, State state, long rooms) {
  /** The ordinal is sent. */
  enum State {
    LEVEL,
    LACKS_HISTORY,
    LACKS_PAGE,
    /**
     * The air around it is full. Like a busy tone, that reaches just those who fill it, and who may
     * notice nothing themselves.
     */
    JAMMED
  }

  static final int BYTES = Radio.PRESENCE_MAX;

  private static final List<State> STATES = List.of(State.values());
  private static final int STATE_MASK = 3;
  private static final int FINGERPRINT_BITS = 12;
  private static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;

  /** A listener's beat and its mesh's whole name take the place of two. */
  static int roomsMax(Presence presence) {
    return presence.isListener() ? 2 : 4;
  }

  /**
   * @param offered at most {@link #roomsMax}
   */
  static Advert of(Presence presence, byte salt, State state, List<Integer> offered) {
    long rooms = 0;
    for (int room : offered)
      rooms = rooms << FINGERPRINT_BITS | fingerprint(presence.phone(), room);
    return new Advert(presence, salt, state, rooms);
  }

  /** What stands for a room of which only the newest page is on offer. */
  static int pageOf(int room) {
    return ~room;
  }

  /** It is wrong about once in a thousand times. */
  boolean offers(int room) {
    long sought = fingerprint(presence.phone(), room);
    for (long rest = rooms; rest != 0; rest >>>= FINGERPRINT_BITS)
      if ((rest & FINGERPRINT_MASK) == sought) return true;
    return false;
  }

  static @Nullable Advert decode(int tag, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int head = in.getShort();
    if ((head & ~STATE_MASK) != shortened(tag)) return null;
    int phoneAndFlags = in.getInt();
    int phone = phoneAndFlags >> Byte.SIZE;
    byte flags = (byte) phoneAndFlags;
    byte salt = in.get();
    long rest = in.getLong();
    Presence presence = Presence.of(phone, (int) (rest >> 48), (short) 0, flags);
    if (presence.isListener())
      presence = Presence.of(phone, (int) (rest >> 40), (short) (rest >> 24), flags);
    long rooms = rest & ((1L << FINGERPRINT_BITS * roomsMax(presence)) - 1);
    return new Advert(presence, salt, STATES.get(head & STATE_MASK), rooms);
  }

  byte[] encode(int tag) {
    long mesh = presence.mesh();
    return ByteBuffer.allocate(BYTES)
        .putShort((short) (shortened(tag) | STATES.indexOf(state)))
        .putInt(presence.phone() << Byte.SIZE | Byte.toUnsignedInt(presence.flags()))
        .put(salt)
        .putLong(
            presence.isListener()
                ? mesh << 40 | Short.toUnsignedLong(presence.beat()) << 24 | rooms
                : mesh << 48 | rooms)
        .array();
  }

  private static long fingerprint(int phone, int room) {
    long both = (long) phone << Integer.SIZE | Integer.toUnsignedLong(room);
    return 1 + (SplitMix.of(both) >>> 1) % FINGERPRINT_MASK;
  }

  private static short shortened(int tag) {
    return (short) ((tag << 2 ^ tag >>> Short.SIZE) & ~STATE_MASK);
  }
}
