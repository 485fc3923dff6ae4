package harbor.room.event;

import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;

/**
 * 144 bits of SHA-256, and then 16 of the author's badge number, so that whoever cites an event
 * also says whose it is. A room's id is that of the event that created it.
 */
public record EventId(long high, long middle, int low) implements Comparable<EventId> {
  public static final int BYTES = 20;

  /** The room of what concerns the whole venue: enrolments, revocations, names and receipts. */
  public static final EventId VENUE = new EventId(0, 0, 0);

  static final int LINK_BYTES = 10;

  private static final int AUTHOR_MASK = 0xffff;

  /** No node stores the enrolment of a higher badge, since ids could not name it. */
  public static final int BADGE_NUMBER_MAX = AUTHOR_MASK - 1;

  public static EventId hashOf(byte[] bytes) {
    return read(new WireReader(Sha256.of(bytes)));
  }

  static EventId of(@Nullable UserId author, byte[] signedContent, byte[] signature) {
    EventId hash = read(new WireReader(Sha256.of(signedContent, signature)));
    int number = author == null ? AUTHOR_MASK : author.number();
    return new EventId(hash.high, hash.middle, (hash.low & ~AUTHOR_MASK) | (number & AUTHOR_MASK));
  }

  public static EventId read(WireReader in) {
    return new EventId(in.fixed(8), in.fixed(8), (int) in.fixed(4));
  }

  /** The id of this author's that begins with so many bytes, and has zeros for the others. */
  static EventId readStart(int length, UserId author, WireReader in) {
    EventId start = read(new WireReader(Arrays.copyOf(in.bytes(length), BYTES)));
    return new EventId(start.high, start.middle, start.low | (author.number() & AUTHOR_MASK));
  }

  void writeStart(int length, WireWriter out) {
    out.bytes(Arrays.copyOf(toBytes(), length));
  }

  /** What a link tells of an id: its first ten bytes and its author, with zeros between. */
  public EventId asLink() {
    return new EventId(high, middle & -1L << 48, low & AUTHOR_MASK);
  }

  public static EventId fromBytes(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    EventId id = read(in);
    in.expectEnd();
    return id;
  }

  /** The inverse of {@link #toString}. */
  public static EventId parse(String hex) {
    try {
      EventId id = fromBytes(Hex.decodeStrict(hex));
      Malformed.unless(id.toString().equals(hex), Flaw.NOT_CANONICAL);
      return id;
    } catch (DecoderException e) {
      throw new Malformed(Flaw.BAD_TEXT);
    }
  }

  /** The first four bytes: enough to find candidates, never enough to trust one. */
  public int hint() {
    return (int) (high >>> 32);
  }

  /** The author's badge number, modulo 65,536. A revocation gives 65,535, which no badge has. */
  public UserId author() {
    return new UserId(low & AUTHOR_MASK);
  }

  public void write(WireWriter out) {
    out.fixed(8, high).fixed(8, middle).fixed(4, low);
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES).putLong(high).putLong(middle).putInt(low).array();
  }

  /** The order of the bytes, unsigned. */
  @Override
  public int compareTo(EventId other) {
    if (high != other.high) return Long.compareUnsigned(high, other.high);
    if (middle != other.middle) return Long.compareUnsigned(middle, other.middle);
    return Integer.compareUnsigned(low, other.low);
  }

  // A record's own go through method handles, which are slow until fully compiled.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EventId id && high == id.high && middle == id.middle && low == id.low;
  }

  @Override
  public int hashCode() {
    return (Long.hashCode(high) * 31 + Long.hashCode(middle)) * 31 + low;
  }

  @Override
  public String toString() {
    return Hex.toHexString(toBytes());
  }
}
