package harbor.sync.parcel;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Samples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FecBlockTest {
  private static final int SHARE_BYTES = 231;

  private final Random random = new Random(1);

  @Test
  void anyOfItsSharesWillDoIfThereAreEnough() {
    for (int count : new int[] {1, 2, 7, 40, 90}) {
      List<Event> events = messages(count);
      FecBlock block = FecBlock.of(events, SHARE_BYTES, false);
      List<Integer> indices =
          new ArrayList<>(IntStream.range(0, FecBlock.SHARES_MAX).boxed().toList());
      Collections.shuffle(indices, random);

      assertThat(unpack(block, indices.subList(0, block.size()))).isEqualTo(events);
    }
  }

  @Test
  void withTooFewItStillGivesWhatLiesWithinThem() {
    List<Event> events = messages(90);
    FecBlock block = FecBlock.of(events, SHARE_BYTES, false);
    List<Integer> allButATenth =
        IntStream.range(0, block.size()).filter(i -> i % 10 != 0).boxed().toList();

    assertThat(unpack(block, allButATenth)).hasSizeBetween(60, 85).isSubsetOf(events);
  }

  @Test
  void aFalseShareSpoilsOnlyTheEventsThatLieInIt() {
    List<Event> events = messages(90);
    FecBlock block = FecBlock.of(events, SHARE_BYTES, false);
    NavigableMap<Integer, byte[]> shares = new TreeMap<>();
    for (int i = 0; i < block.size(); i++) shares.put(i, block.share(i));
    byte[] poison = new byte[block.share(0).length];
    random.nextBytes(poison);
    shares.put(block.size() / 4, poison);

    List<byte[]> contents = FecBlock.from(block.size(), shares).contents();

    assertThat(events)
        .filteredOn(event -> contents.stream().noneMatch(b -> Arrays.equals(b, event.bytes())))
        .hasSizeBetween(1, 4);
  }

  @Test
  void noSizeGetsRoundTheLimitOnBytes() {
    assertThat(FecBlock.isPossible(8, 4_096)).isTrue();
    assertThat(FecBlock.isPossible(9, 4_096)).isFalse();
    assertThat(FecBlock.isPossible(0, 4_096)).isFalse();
  }

  @Test
  void hardlyAByteIsWasted() {
    List<Event> events = messages(90);
    FecBlock block = FecBlock.of(events, SHARE_BYTES, false);

    int eventBytes = events.stream().mapToInt(event -> event.bytes().length).sum();
    assertThat(block.size() * block.share(0).length).isLessThan(eventBytes * 103 / 100);
    assertThat(block.share(0).length).isLessThanOrEqualTo(SHARE_BYTES);
  }

  @Test
  void deflatedItIsSmallerAndGivesTheSame() {
    List<Event> events = messages(90);
    FecBlock block = FecBlock.of(events, SHARE_BYTES, true);

    assertThat(block.size()).isLessThan(FecBlock.of(events, SHARE_BYTES, false).size() * 9 / 10);
    assertThat(unpack(block, IntStream.rangeClosed(1, block.size()).boxed().toList()))
        .isEqualTo(events);
  }

  private static List<Event> unpack(FecBlock block, List<Integer> indices) {
    NavigableMap<Integer, byte[]> shares = new TreeMap<>();
    for (int index : indices) shares.put(index, block.share(index));
    return FecBlock.from(block.size(), shares).contents().stream().map(Event::decode).toList();
  }

  private List<Event> messages(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Samples.message(i, "x".repeat(1 + random.nextInt(i % 20 == 0 ? 900 : 120))))
        .toList();
  }
}
