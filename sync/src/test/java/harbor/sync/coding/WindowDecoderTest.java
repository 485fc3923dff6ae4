package harbor.sync.coding;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WindowDecoderTest {
  private static final int ROOM = 234;

  private final Random random = new Random(1);
  private final Shelf shelf = new Shelf(List.of());
  private final Reassembler reassembler = new Reassembler(Notary.PLAIN, shelf::withHint);
  private final WindowEncoder windowEncoder = new WindowEncoder(random);
  private final List<Event> found = new ArrayList<>();
  private final WindowDecoder windowDecoder = new WindowDecoder(reassembler, firstPosition());

  @Test
  void aFifthMoreRepairsOneLossInTenOverALongTalkThoughFramesOfEveryKindAreLost() {
    List<Event> lost = new ArrayList<>();
    double credit = 0;
    for (int i = 1; i <= 2_000; i++) {
      Event event = Samples.message(i, "x".repeat(random.nextInt(120)));
      if (i < 1_900 && isLost()) lost.add(event);
      else shelf.add(event);
      credit += 0.2 * windowEncoder.add(event, 0);
      Item.Index index = windowEncoder.index(ROOM, false);
      if (!isLost()) hear(index);
      for (; credit >= 1; credit--) {
        Item.Mix mix = windowEncoder.mix();
        assertThat(Frame.encode(mix).length).isLessThanOrEqualTo(ROOM);
        if (!isLost()) hear(mix);
      }
    }
    assertThat(found).hasSizeGreaterThan(150).containsAll(lost);
    assertThat(windowDecoder.isSpoiled()).isFalse();
  }

  @Test
  void theDeficitIsExactlyTheMixesThatItTakes() {
    List<Event> lost = new ArrayList<>();
    for (int i = 1; i <= 30; i++) {
      Event event = Samples.message(i, "x".repeat(5 * i));
      if (i % 3 == 0) lost.add(event);
      else shelf.add(event);
      tell(event);
    }
    for (int deficit = windowDecoder.deficit(); deficit > 0; deficit--) {
      assertThat(found).hasSizeLessThan(lost.size());
      hear(windowEncoder.mix());
      assertThat(windowDecoder.deficit()).isEqualTo(deficit - 1);
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(lost);
  }

  @Test
  void anEventIsReadBackByOneWhoNeverHeardItsName() {
    Event event = Samples.numbered(1);
    windowEncoder.add(event, 0);
    hear(windowEncoder.mix());
    assertThat(found).containsExactly(event);
  }

  @Test
  void thePiecesAtHandOfALongEventNeedNoMixes() {
    Event event = Samples.message(1, "0123456789".repeat(400));
    for (Piece piece : Piece.allOf(event)) {
      if (piece.index() % 10 != 3)
        reassembler.add(new Item.Slice(piece, piece.cutFrom(event), false, false, 0));
    }
    tell(event);
    assertThat(windowDecoder.deficit()).isEqualTo(3);
    for (int i = 0; i < 3; i++) hear(windowEncoder.mix());
    assertThat(found).containsExactly(event);
  }

  @Test
  void aNewcomerWantsNamesRatherThanMixesOfWhatItHolds() {
    for (int i = 1; i <= 100; i++) {
      shelf.add(Samples.numbered(i));
      windowEncoder.add(Samples.numbered(i), 0);
    }
    hear(windowEncoder.mix());
    assertThat(windowDecoder.wantsNamesFrom()).isNotEqualTo(Item.More.NO_NAMES);
    assertThat(windowDecoder.deficit()).isZero();

    windowEncoder.indexFrom(windowDecoder.wantsNamesFrom(), ROOM, false).forEach(this::hear);
    assertThat(windowDecoder.isAllNamed()).isTrue();
    assertThat(windowDecoder.deficit()).isZero();
    assertThat(windowDecoder.addsUp(windowEncoder.mix())).isTrue();
  }

  @Test
  void aFalseMixYieldsNothingAndIsFoundOut() {
    tell(Samples.numbered(1));
    Item.Mix mix = windowEncoder.mix();
    byte[] sum = mix.sum().clone();
    sum[20] ^= 1;
    hear(new Item.Mix(mix.from(), mix.end(), mix.serial(), sum));
    assertThat(found).isEmpty();
    assertThat(windowDecoder.isSpoiled()).isTrue();
  }

  @Test
  void twoNamesForOnePlaceAreFoundOut() {
    windowEncoder.add(Samples.numbered(1), 0);
    Item.Index index = windowEncoder.index(ROOM, false);
    hear(index);
    hear(index);
    assertThat(windowDecoder.isSpoiled()).isFalse();
    hear(new Item.Index(index.end(), List.of(new Item.Name(7, 2)), false));
    assertThat(windowDecoder.isSpoiled()).isTrue();
  }

  /** Starts the tape with an event that is held. */
  private int firstPosition() {
    shelf.add(Samples.numbered(0));
    windowEncoder.add(Samples.numbered(0), 0);
    int end = windowEncoder.index(ROOM, false).end();
    windowEncoder.dropBefore(1);
    return end;
  }

  private boolean isLost() {
    return random.nextInt(10) == 0;
  }

  private void tell(Event event) {
    windowEncoder.add(event, 0);
    hear(windowEncoder.index(ROOM, false));
  }

  private void hear(Item.Span span) {
    if (span instanceof Item.Mix mix) windowDecoder.add(mix);
    if (span instanceof Item.Index index) windowDecoder.add(index);
    found.addAll(windowDecoder.solve());
  }
}
