package harbor.sync.frame;

import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What goes over a link at once. Nothing in it but events and receipts is authenticated, so no
 * other item may ever cost more than time and air.
 *
 * @param venueTag one byte of the venue's key, so that two venues in one building ignore each other
 * @param backlogged the sender has more catch-up queued: asking it again would not help
 */
public record Frame(int venueTag, DeviceId sender, boolean backlogged, List<Item> items) {
  /** The most pieces that one item may name. */
  public static final int PIECES_MAX = 256;

  /**
   * The sender of a frame whose header is a single byte. The other end of a unicast link knows who
   * that is, and of which venue.
   */
  public static final DeviceId AS_BEFORE = new DeviceId(new UserId(0), 0);

  /** Release 7b257e14 has version 3, in which a receipt proves less. */
  private static final int VERSION = 4;

  private static final int UNNAMED = 0x80;

  /**
   * @throws Malformed with the reason
   */
  public static Frame decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Frame frame = readHeader(in);
    while (in.remaining() > 0) frame.items.add(ItemCodec.ALL.read(in));
    return frame;
  }

  /** The reverse of {@link #encode(Item)}, for any number of items. */
  public static List<Item> decodeItems(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    List<Item> items = new ArrayList<>();
    while (in.remaining() > 0) items.add(ItemCodec.ALL.read(in));
    return items;
  }

  static Frame readHeader(WireReader in) {
    int head = in.u8();
    Malformed.unless((head & ~UNNAMED) >>> 1 == VERSION, Flaw.UNKNOWN_VERSION);
    boolean backlogged = (head & 1) != 0;
    if ((head & UNNAMED) != 0) return new Frame(0, AS_BEFORE, backlogged, new ArrayList<>());
    return new Frame(in.u8(), DeviceId.read(in), backlogged, new ArrayList<>());
  }

  /** Who sent a frame of this venue in an earlier version; null for anything else. */
  public static @Nullable DeviceId outdatedSender(byte[] bytes, int venueTag) {
    try {
      WireReader in = new WireReader(bytes);
      int version = in.u8() >>> 1;
      return version > 0 && version < VERSION && in.u8() == venueTag ? DeviceId.read(in) : null;
    } catch (Malformed cutShort) {
      return null;
    }
  }

  public static int tagOf(Venue venue) {
    return venue.key().bytes()[0] & 0xff;
  }

  /** Items follow one another with nothing between them, so they can be encoded ahead. */
  public static byte[] encode(Item item) {
    return ItemCodec.ALL.write(item);
  }

  public byte[] encode() {
    int head = VERSION << 1 | (backlogged ? 1 : 0);
    WireWriter out = new WireWriter();
    if (sender.equals(AS_BEFORE)) out.u8(head | UNNAMED);
    else sender.write(out.u8(head).u8(venueTag));
    for (Item item : items) out.bytes(encode(item));
    return out.toBytes();
  }
}
