package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Samples;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@link Compressor} and its peer's {@link Decompressor}. */
class CompressorTest {
  private final Compressor compressor = new Compressor();
  private final Decompressor decompressor = new Decompressor();
  private final List<Item> complaints = new ArrayList<>();
  private final Random random = new Random(1);
  private @Nullable EventId previous;
  private int count;

  /** With no text, all that is saved is of the headers. */
  @Test
  void theHeaderOfTalkShrinksAndTheHistoryStaysSmall() {
    int saved = 0;
    for (int i = 0; i < 600; i++) {
      byte[] plain = talk("");
      byte[] packed = pack(plain);
      compressor.delivered(compressor.count());
      assertThat(unpack(packed, true)).isEqualTo(plain);
      saved += plain.length - packed.length;
    }
    assertThat(saved / 600).isGreaterThan(20);
    assertThat(decompressor.memoryBytes()).isLessThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whatIsUnderWayCanBeReadInAnyOrder(int seed) {
    random.setSeed(seed);
    for (int round = 0; round < 20; round++) {
      List<byte[][]> flight = new ArrayList<>();
      for (int i = random.nextInt(150); i >= 0; i--) {
        byte[] plain = talk("where are the slides of talk " + random.nextInt(1_000));
        flight.add(new byte[][] {plain, pack(plain)});
      }
      Collections.shuffle(flight, random);
      for (byte[][] each : flight) assertThat(unpack(each[1], false)).isEqualTo(each[0]);
      compressor.delivered(compressor.count());
    }
  }

  @Test
  void aPeerThatHasMissedOneSaysWhatItCannotReadAndThenReadsAgain() {
    pack(talk("hello"));
    compressor.delivered(1);
    byte[] plain = talk("hello");
    assertThat(unpack(pack(plain), true)).isEmpty();
    assertThat(complaints).containsExactly(new Item.Unreadable(1));
    assertThat(Frame.encode(Objects.requireNonNull(compressor.takeBack(1)))).isEqualTo(plain);
    assertThat(compressor.takeBack(1)).isNull();
    for (int i = 0; i < 3; i++, plain = talk("hello")) {
      assertThat(unpack(pack(plain), true)).isEqualTo(plain);
      compressor.delivered(compressor.count());
    }
  }

  @Test
  void whatDoesNotFitLeavesNoTrace() {
    byte[] plain = talk("hello");
    assertThat(compressor.pack(plain, plain.length * 3 / 5)).isNull();
    assertThat(compressor.count()).isZero();
  }

  @Test
  void damagedBytesYieldLittleAndThrowNothing() {
    for (int i = 0; i < 2_000; i++) {
      byte[] packed = pack(talk("a".repeat(random.nextInt(1_000))));
      compressor.delivered(compressor.count());
      byte[] damaged = packed.clone();
      damaged[7 + random.nextInt(packed.length - 7)] ^= (byte) (1 + random.nextInt(255));
      assertThat(unpack(damaged, true).length)
          .isLessThan((Decompressor.GROWTH_MAX + 1) * packed.length);
      assertThat(unpack(packed, true)).isNotEmpty();
    }
    assertThat(complaints).hasSizeGreaterThan(1_900);
  }

  private byte[] talk(String text) {
    Draft draft =
        new Draft(
            new EventId(0x1234_5678_9abcL << 16, 0, 0),
            previous == null ? 0 : 1,
            previous,
            1_800_000_000_000L + 5_000L * count++,
            null,
            Samples.JOINED,
            List.of(),
            new Body.Message(text));
    Event event = Samples.BEN.sign(draft);
    previous = event.id();
    return Frame.encode(new Item.Slice(null, event.bytes(), false, false, 0));
  }

  private byte[] pack(byte[] plain) {
    return Objects.requireNonNull(compressor.pack(plain, 1_400));
  }

  private byte[] unpack(byte[] packed, boolean inOrder) {
    List<Item> items = decompressor.unpack(Frame.decodeItems(packed), inOrder, complaints::add);
    return items.isEmpty() ? new byte[0] : Frame.encode(items.get(0));
  }
}
