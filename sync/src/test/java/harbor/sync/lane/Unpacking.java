package harbor.sync.lane;

import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import java.util.List;

/** Reads frames as the other end of a link that loses nothing would. */
public final class Unpacking {
  private final Fragments fragments = new Fragments();
  private final Decompressor decompressor = new Decompressor();

  public List<Item> itemsOf(byte[] bytes) {
    byte[] frame = fragments.reassemble(bytes);
    if (frame == null) return List.of();
    return decompressor.unpack(
        Frame.decode(frame).items(),
        false,
        complaint -> {
          throw new AssertionError(complaint);
        });
  }
}
