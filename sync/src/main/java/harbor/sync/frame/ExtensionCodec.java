package harbor.sync.frame;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The items that travel as an {@link Item.Extension}, so that earlier versions skip them. */
final class ExtensionCodec {
  private static final int ROOM_SKETCH = 1;
  private static final int ROOM_WANT = 2;

  private static final int ASLEEP = 4;

  private static final int NAMES_DEVICE = 0x80;
  private static final int CARRIED = 0x40;
  private static final int BITS = 0x3f;

  private ExtensionCodec() {}

  /** An extension of an unknown kind is returned as it is. */
  static Item unwrap(Item.Extension extension) {
    if (TimeCodec.knows(extension.kind())) return TimeCodec.unwrap(extension);
    if (CargoCodec.knows(extension.kind())) return CargoCodec.unwrap(extension);
    if (extension.kind() == ASLEEP) {
      Malformed.unless(extension.body().length == 0, Flaw.BAD_SHAPE);
      return new Item.Asleep();
    }
    if (extension.kind() != ROOM_SKETCH && extension.kind() != ROOM_WANT) return extension;
    WireReader in = new WireReader(extension.body());
    int flags = in.u8();
    DeviceId to = (flags & NAMES_DEVICE) != 0 ? DeviceId.read(in) : null;
    int room = Fields.hint(in);
    boolean carried = (flags & CARRIED) != 0;
    int bits = flags & BITS;
    Item item;
    if (extension.kind() == ROOM_WANT) {
      Malformed.unless(bits == 0, Flaw.BAD_SHAPE);
      item = new Item.RoomWant(to, room, carried, Fields.hints(in));
    } else {
      Item.Part part = new Item.Part(bits, bits == 0 ? 0 : in.varint());
      int heldInAll = carried ? in.varint() : 0;
      item = new Item.RoomSketch(to, room, carried, heldInAll, part, in.varint(), Fields.hints(in));
    }
    Malformed.unless(in.remaining() == 0, Flaw.BAD_SHAPE);
    return item;
  }

  static Item.Extension wrap(Item.RoomSketch sketch) {
    Item.Part part = sketch.part();
    WireWriter out = head(sketch.to(), sketch.room(), sketch.carried(), part.bits());
    if (part.bits() > 0) out.varint(part.suffix());
    if (sketch.carried()) out.varint(sketch.heldInAll());
    Fields.hints(sketch.sums(), out.varint(sketch.count()));
    return new Item.Extension(ROOM_SKETCH, out.toBytes());
  }

  static Item.Extension wrap(Item.RoomWant want) {
    WireWriter out = head(want.to(), want.room(), want.carried(), 0);
    Fields.hints(want.hints(), out);
    return new Item.Extension(ROOM_WANT, out.toBytes());
  }

  static Item.Extension asleep() {
    return new Item.Extension(ASLEEP, new byte[0]);
  }

  private static WireWriter head(@Nullable DeviceId to, int room, boolean carried, int bits) {
    WireWriter out = new WireWriter();
    out.u8((to != null ? NAMES_DEVICE : 0) | (carried ? CARRIED : 0) | bits);
    if (to != null) to.write(out);
    return out.fixed(4, room);
  }
}
