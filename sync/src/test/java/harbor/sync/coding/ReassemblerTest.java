package harbor.sync.coding;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReassemblerTest {
  private final Random random = new Random(1);
  private final Shelf shelf = new Shelf(List.of());
  private final Reassembler reassembler = new Reassembler(Notary.PLAIN, shelf::withHint);
  private final List<Event> completed = new ArrayList<>();

  @Test
  void theLongestMessageComesTogetherFromPiecesInAnyOrder() {
    Event event = Samples.message(1, "0123456789".repeat(800));
    List<Piece> pieces = Piece.allOf(event);
    Collections.shuffle(pieces, random);
    for (Piece piece : pieces.subList(10, pieces.size())) hear(piece, event);
    assertThat(reassembler.missing(event.id().hint(), pieces.size()))
        .containsExactlyInAnyOrderElementsOf(pieces.subList(0, 10));

    for (Piece piece : pieces.subList(0, 10)) hear(piece, event);
    assertThat(completed).containsExactly(event);
  }

  @Test
  void aFalsePieceCostsOneAttempt() {
    Event event = Samples.message(1, "x".repeat(400));
    List<Piece> pieces = Piece.allOf(event);
    hear(new Item.Slice(pieces.get(1), new byte[Piece.BYTES], false, false, 0));
    hear(pieces.get(0), event);
    hear(pieces.get(2), event);
    assertThat(completed).isEmpty();

    pieces.forEach(piece -> hear(piece, event));
    assertThat(completed).containsExactly(event);
  }

  @Test
  void beadsMakeTheLongestMessageInAnyOrderThoughEachComesBetweenFalseOnes() {
    Event event = Samples.message(1, "0123456789".repeat(800));
    List<Item.Bead> beads = PieceVerifier.of(event, false);
    Collections.shuffle(beads, random);
    for (Item.Bead bead : beads) {
      assertThat(completed).isEmpty();
      hearForgeriesOf(bead);
      keep(reassembler.add(bead));
      hearForgeriesOf(bead);
    }
    assertThat(completed).containsExactly(event);
  }

  @Test
  void anEventComesThroughThoughAHeldOneHasItsHintAndSomeOfItsPieces() {
    List<Event> twins = Samples.twins(300);
    shelf.add(twins.get(0));
    Piece.allOf(twins.get(1)).forEach(piece -> hear(piece, twins.get(1)));
    assertThat(completed).containsExactly(twins.get(1));
  }

  private void hearForgeriesOf(Item.Bead real) {
    byte[] noise = new byte[real.bytes().length];
    random.nextBytes(noise);
    keep(reassembler.add(new Item.Bead(real.piece(), noise, real.next(), false)));
    if (real.next() != 0)
      keep(reassembler.add(new Item.Bead(real.piece(), real.bytes(), random.nextLong(), false)));
    hear(new Item.Slice(real.piece(), noise, false, false, 0));
  }

  private void hear(Piece piece, Event event) {
    hear(new Item.Slice(piece, piece.cutFrom(event), false, false, 0));
  }

  private void hear(Item.Slice slice) {
    keep(reassembler.add(slice));
  }

  private void keep(List<Event> events) {
    completed.addAll(events);
    events.forEach(shelf::add);
  }
}
