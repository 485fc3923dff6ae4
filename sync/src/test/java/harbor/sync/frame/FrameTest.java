package harbor.sync.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.event.Event;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import harbor.sync.RandomItems;
import harbor.sync.Samples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final byte[] HEADER = frameOf(List.of()).encode();

  private final RandomItems items =
      new RandomItems(
          new Random(1),
          List.of(Samples.numbered(1), Samples.message(Event.CLOCK_MAX, "x".repeat(8_000))));

  @Test
  void everyKindOfItemComesBackAsItWasSent() {
    Set<ItemCodec.Type> seen = new HashSet<>();
    for (int i = 0; i < 500; i++) {
      Frame frame =
          new Frame(i % 256, Samples.ANA.id(), i % 2 == 0, List.of(items.next(), items.next()));
      assertThat(Frame.decode(frame.encode())).usingRecursiveComparison().isEqualTo(frame);
      seen.add(ItemCodec.Type.of(Frame.encode(frame.items().get(0))[0] & 0xff));
    }
    assertThat(seen).containsExactlyInAnyOrder(ItemCodec.Type.values());
  }

  @Test
  void aFrameThatEndsInsideAnItemIsMalformed() {
    for (int i = 0; i < 100; i++) {
      byte[] whole = frameOf(List.of(items.next())).encode();
      for (int length = HEADER.length + 1; length < whole.length; length += 1 + length / 16) {
        byte[] cut = Arrays.copyOf(whole, length);
        assertThatThrownBy(() -> Frame.decode(cut)).isInstanceOf(Malformed.class);
      }
    }
  }

  @Test
  void aFrameOfAnotherVersionIsMalformed() {
    byte[] frame = HEADER.clone();
    frame[0] = (byte) (frame[0] + 2);
    assertThatThrownBy(() -> Frame.decode(frame)).isInstanceOf(Malformed.class);
  }

  @Test
  void aFewBytesCannotNameThousandsOfPieces() {
    List<Piece> pieces = new ArrayList<>();
    for (int hint = 0; pieces.size() <= Frame.PIECES_MAX; hint++)
      pieces.addAll(Piece.allOf(hint, Piece.COUNT_MAX));
    byte[] frame =
        frameOf(List.of(new Item.Want(null, List.of(), pieces, false, Item.Manner.LOST))).encode();
    assertThatThrownBy(() -> Frame.decode(frame)).isInstanceOf(Malformed.class);
  }

  @Test
  void noRangeMayFollowOneThatRunsToTheEnd() {
    Item.Digest all = new Item.Digest(Range.ALL, 0, 0);
    Item.Digest last = new Item.Digest(new Range(Long.MAX_VALUE, Long.MAX_VALUE), 0, 0);
    byte[] frame = frameOf(List.of(new Item.Summary(0, List.of(all, last)))).encode();
    assertThatThrownBy(() -> Frame.decode(frame)).isInstanceOf(Malformed.class);
  }

  @Test
  void everyByteOfAFrameIsTalliedOnce() {
    Item claim = new Item.Claim(null, 7);
    byte[] frame = new WireWriter().bytes(frameOf(List.of(claim)).encode()).u8(0).toBytes();
    long[] tally = new long[TrafficClass.values().length];
    TrafficClass.tally(frame, tally);
    assertThat(tally[TrafficClass.HEADER.ordinal()]).isEqualTo(HEADER.length);
    assertThat(tally[TrafficClass.RECEIPTS.ordinal()]).isEqualTo(Frame.encode(claim).length);
    assertThat(tally[TrafficClass.UNREADABLE.ordinal()]).isEqualTo(1);
    assertThat(Arrays.stream(tally).sum()).isEqualTo(frame.length);
  }

  private static Frame frameOf(List<Item> items) {
    return new Frame(9, Samples.ANA.id(), false, items);
  }
}
