package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;

/** The items that travel as an {@link Item.Extension}, so that earlier versions skip them. */
final class ExtensionCodec {
  private static final int ASLEEP = 4;

  private ExtensionCodec() {}

  /** An extension of an unknown kind is returned as it is. */
  static Item unwrap(Item.Extension extension) {
    if (TimeCodec.knows(extension.kind())) return TimeCodec.unwrap(extension);
    if (CargoCodec.knows(extension.kind())) return CargoCodec.unwrap(extension);
    if (extension.kind() == ASLEEP) {
      Malformed.unless(extension.body().length == 0, Flaw.BAD_SHAPE);
      return new Item.Asleep();
    }
    return PullCodec.knows(extension.kind()) ? PullCodec.unwrap(extension) : extension;
  }

  static Item.Extension asleep() {
    return new Item.Extension(ASLEEP, new byte[0]);
  }
}
