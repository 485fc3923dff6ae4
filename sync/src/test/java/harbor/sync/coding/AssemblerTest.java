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

class AssemblerTest {
  private final Random random = new Random(1);
  private final Shelf shelf = new Shelf(List.of());
  private final Assembler assembler = new Assembler(Notary.PLAIN, shelf::withHint);
  private final List<Event> completed = new ArrayList<>();

  @Test
  void whicheverEventsAreLostAsManyRepairsBringThemBack() {
    int count = 8;
    int sparesUsed = 0;
    for (int lostSet = 1; lostSet < 1 << count; lostSet++) {
      List<Event> sent = new ArrayList<>();
      List<Event> lost = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        Event event = Samples.numbered(lostSet * count + i);
        sent.add(event);
        if ((lostSet >>> i & 1) == 0) shelf.add(event);
        else lost.add(event);
      }
      completed.clear();
      int repairs = repairUntil(lost.size(), sent);
      assertThat(completed).containsExactlyInAnyOrderElementsOf(lost);
      sparesUsed += repairs - lost.size();
    }
    // One set of random mixes in 255 is dependent.
    assertThat(sparesUsed).isBetween(0, 5);
  }

  @Test
  void theLongestMessageComesTogetherFromPiecesInAnyOrderAndRepairs() {
    Event event = Samples.message(1, "0123456789".repeat(800));
    List<Piece> pieces = Piece.allOf(event);
    Collections.shuffle(pieces, random);
    for (Piece piece : pieces.subList(10, pieces.size())) hear(piece, event);
    assertThat(assembler.missing(event.id().hint(), pieces.size()))
        .containsExactlyInAnyOrderElementsOf(pieces.subList(0, 10));

    assertThat(repairUntil(1, List.of(event))).isBetween(10, 11);
    assertThat(completed).containsExactly(event);
  }

  @Test
  void aRepairThatCameTooEarlyIsUsedOnceTheOtherEventComes() {
    Event first = Samples.numbered(1);
    Event second = Samples.message(2, "a");
    hear(repairOf(List.of(first, second)));
    assertThat(completed).isEmpty();

    hear(new Item.Slice(null, first.bytes(), false, false, 0));
    assertThat(completed).containsExactly(first, second);
  }

  @Test
  void aPoisonedRepairYieldsNothingFalseAndHonestOnesStillWork() {
    List<Event> sent = List.of(Samples.numbered(1), Samples.numbered(2), Samples.numbered(3));
    Item.Repair poisoned = repairOf(sent);
    poisoned.mix()[60] ^= 1;
    hear(poisoned);
    hear(repairOf(sent));
    hear(repairOf(sent));
    assertThat(completed).isSubsetOf(sent).hasSizeLessThan(3);

    assertThat(repairUntil(3, sent)).isLessThanOrEqualTo(3);
    assertThat(completed).containsExactlyInAnyOrderElementsOf(sent);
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
    List<Item.Bead> beads = Beads.of(event, false);
    Collections.shuffle(beads, random);
    for (Item.Bead bead : beads) {
      assertThat(completed).isEmpty();
      hearForgeriesOf(bead);
      keep(assembler.add(bead));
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
    keep(assembler.add(new Item.Bead(real.piece(), noise, real.next(), false)));
    if (real.next() != 0)
      keep(assembler.add(new Item.Bead(real.piece(), real.bytes(), random.nextLong(), false)));
    hear(new Item.Slice(real.piece(), noise, false, false, 0));
  }

  private int repairUntil(int eventCount, List<Event> sent) {
    int repairs = 0;
    for (; completed.size() < eventCount && repairs < 50; repairs++) hear(repairOf(sent));
    return repairs;
  }

  private Item.Repair repairOf(List<Event> events) {
    Mixer mixer = new Mixer();
    for (Event event : events) for (Piece piece : Piece.allOf(event)) mixer.add(piece, event);
    return mixer.mix(random, false);
  }

  private void hear(Piece piece, Event event) {
    hear(new Item.Slice(piece, piece.cutFrom(event), false, false, 0));
  }

  private void hear(Item.Slice slice) {
    keep(assembler.add(slice));
  }

  private void hear(Item.Repair repair) {
    keep(assembler.add(repair));
  }

  private void keep(List<Event> events) {
    completed.addAll(events);
    events.forEach(shelf::add);
  }
}
