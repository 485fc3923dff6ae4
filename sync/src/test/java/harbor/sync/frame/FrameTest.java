package harbor.sync.frame;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final byte[] HEADER = frameOf(List.of()).encode();

  private final RandomItems items =
      new RandomItems(
          new Random(1),
          List.of(Samples.numbered(1), Samples.message(Event.CLOCK_MAX, "x".repeat(8_000))));

  @Test
  void everyKindOfItemComesBackAsItWasSent() {
    List<Item> all = new ArrayList<>(itemsThatAreNeverDrawn(null));
    all.addAll(itemsThatAreNeverDrawn(Samples.BEN.id()));
    for (int i = 0; i < 5_000; i++) all.add(items.next());
    Set<Class<?>> seen = new HashSet<>();
    for (int i = 0; i < all.size(); i += 2) {
      Frame frame = new Frame(i % 256, Samples.ANA.id(), i % 4 == 0, all.subList(i, i + 2));

      Frame decoded = Frame.decode(frame.encode());

      if (!decoded.equals(frame)) assertThat(decoded).usingRecursiveComparison().isEqualTo(frame);
      frame.items().forEach(item -> seen.add(item.getClass()));
    }
    assertThat(seen).isEqualTo(kindsOf(Item.class).collect(toSet()));
  }

  private static List<Item> itemsThatAreNeverDrawn(@Nullable DeviceId to) {
    EventId id = Samples.numbered(1).id();
    return List.of(
        new Item.Asleep(),
        new Item.Overdue(to, List.of(id.high())),
        new Item.Extension(300, new byte[] {1}),
        new Item.TimeQuery(to, 1),
        new Item.TimeAnswer(to, 1, 2),
        new Item.VoteQuery(to, 1),
        new Item.Vote(to, 1, 2, Item.Vote.Standing.PROVISIONAL, 3),
        new Item.RoomTime(to, id, Long.MAX_VALUE, 1),
        new Item.RoomTimeQuery(to, id),
        new Item.RoomTimeAnswer(to, id, 1, 2, 3),
        new Item.WhoIs(to, List.of(Samples.CY.id()), true),
        new Item.Have(Item.Tone.OWED, List.of(id.hint()), IdChecksum.of(List.of(id))),
        new Item.Query(
            to, 1, 0, false, 0, new Question.Invitations(Samples.CY.id(), 2, List.of(3))),
        new Item.Query(to, 1, 2, true, 3, 4, new Question.Wanted(Samples.CY.id(), 5)),
        new Item.Query(to, 1, 0, false, 0, new Question.Mail(Samples.CY.id(), 2, List.of(3))));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    if (!type.isSealed()) return Stream.of(type);
    return Arrays.stream(type.getPermittedSubclasses()).flatMap(FrameTest::kindsOf);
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
