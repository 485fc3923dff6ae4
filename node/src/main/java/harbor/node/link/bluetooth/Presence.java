package harbor.node.link.bluetooth;

import harbor.room.identity.Venue;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * What a phone says of itself, in its {@link Advert} and its {@link Greeting}. A <em>listener</em>
 * is a node that hears broadcasts all the time.
 *
 * @param phone drawn whenever its radio comes on: addresses rotate, and cannot name it
 * @param mesh the phone that leads its mesh; see {@link MeshName}
 * @param beat the latest that it has heard of that leader, modulo 2^16
 * @param settled whether the mesh has had that name for long enough to mean something
 * @param hops connections between it and the nearest listener, up to {@link #FAR}
 * @param mark in a listener's advertisement, see {@link PartitionWatch}; in another's, its {@link
 *     #nearness}; else 0
 */
record Presence(
    int phone, int mesh, short beat, boolean settled, int hops, int neighbours, int mark) {
  Presence(int phone, int mesh, short beat, boolean settled, int hops, int neighbours) {
    this(phone, mesh, beat, settled, hops, neighbours, 0);
  }

  static final int BYTES = 15;

  /** No listener is near enough to rely on. */
  static final int FAR = 3;

  private static final int VERSION = 4;
  private static final int SETTLED = 0x80;
  private static final int HOPS_SHIFT = 4;
  private static final int NEIGHBOURS_MASK = 0x07;
  private static final int MARK_LOW = 0x08;
  private static final int MARK_HIGH = 0x40;

  /** Tells other venues and other versions apart. */
  static int tagOf(Venue venue) {
    return ByteBuffer.wrap(venue.key().bytes()).getInt() << 8 | VERSION;
  }

  /** Any number that an {@link Advert} has room for. */
  static int drawNumber(Random random) {
    return random.nextInt() >> Byte.SIZE;
  }

  static @Nullable Presence read(int tag, ByteBuffer in) {
    return in.getInt() == tag ? of(in.getInt(), in.getInt(), in.getShort(), in.get()) : null;
  }

  static Presence of(int phone, int mesh, short beat, byte flags) {
    return new Presence(
        phone,
        mesh,
        beat,
        (flags & SETTLED) != 0,
        (flags >> HOPS_SHIFT) & FAR,
        flags & NEIGHBOURS_MASK,
        ((flags & MARK_HIGH) == 0 ? 0 : 2) + ((flags & MARK_LOW) == 0 ? 0 : 1));
  }

  byte[] encode(int tag) {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putInt(tag).putInt(phone).putInt(mesh);
    return out.putShort(beat).put(flags()).array();
  }

  byte flags() {
    int bits = (settled ? SETTLED : 0) | hops << HOPS_SHIFT | neighbours;
    return (byte) (bits | (mark / 2 == 0 ? 0 : MARK_HIGH) | (mark % 2 == 0 ? 0 : MARK_LOW));
  }

  /** Any but a listener advertises only the last 16 bits of its mesh's name. */
  boolean isOfTheMeshOf(Presence other) {
    return (short) mesh == (short) other.mesh;
  }

  /**
   * @param depth in a tree that leads to a server
   */
  static int nearnessAt(OptionalInt depth) {
    if (!depth.isPresent()) return 0;
    return depth.getAsInt() == 0 ? 3 : depth.getAsInt() <= 2 ? 2 : 1;
  }

  /** How near to a server it says it is, from 0 to 3. */
  int nearness() {
    return isListener() ? 0 : mark;
  }

  Presence withoutBeat() {
    return new Presence(phone, mesh, (short) 0, settled, hops, neighbours, mark);
  }

  boolean isListener() {
    return hops == 0;
  }

  /** Only listeners take beats from advertisements, so others need not advertise each new one. */
  Presence asAdvertised(int mark) {
    if (isListener()) return new Presence(phone, mesh, beat, settled, hops, neighbours, mark);
    return new Presence(phone, mesh, (short) 0, settled, hops, neighbours, mark);
  }
}
