package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Samples;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class OvertakenSliceTest {
  private final Compressor compressor = new Compressor();
  private final Decompressor decompressor = new Decompressor();
  private final List<Item> complaints = new ArrayList<>();

  @Test
  void aLostSliceCanBeReadHoweverManyHaveOvertakenIt() {
    packAllThatMayGo().forEach(this::deliver);
    compressor.delivered(compressor.count());
    Deque<byte[]> underWay = packAllThatMayGo();
    byte[] lost = underWay.removeLast();
    underWay.forEach(this::deliver);
    compressor.delivered(compressor.count() - 1);
    packAllThatMayGo().forEach(this::deliver);

    deliver(lost);

    assertThat(complaints).isEmpty();
  }

  private Deque<byte[]> packAllThatMayGo() {
    Deque<byte[]> packed = new ArrayDeque<>();
    while (true) {
      byte[] event = Samples.numbered(compressor.count()).bytes();
      byte[] items =
          compressor.pack(Frame.encode(new Item.Slice(null, event, true, false, 0)), 244);
      if (items == null) return packed;
      packed.add(items);
    }
  }

  private void deliver(byte[] items) {
    decompressor.unpack(Frame.decodeItems(items), false, complaints::add);
  }
}
