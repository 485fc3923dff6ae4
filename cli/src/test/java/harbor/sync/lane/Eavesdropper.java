package harbor.sync.lane;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harbor.room.wire.Malformed;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import java.util.List;

/** Reads one direction of a connection as its receiver does, since compression hides nothing. */
public final class Eavesdropper {
  private Eavesdropper() {}

  /** The frames as they are, each followed by the events in it. */
  public static String read(List<byte[]> frames) {
    Decompressor decompressor = new Decompressor();
    StringBuilder text = new StringBuilder();
    for (byte[] frame : frames) {
      text.append(new String(frame, ISO_8859_1));
      for (Item item : decompressor.unpack(itemsOf(frame), false, complaint -> {}))
        if (item instanceof Item.Slice slice) text.append(new String(slice.bytes(), ISO_8859_1));
    }
    return text.toString();
  }

  private static List<Item> itemsOf(byte[] frame) {
    try {
      return Frame.decode(frame).items();
    } catch (Malformed noFrame) {
      return List.of();
    }
  }
}
