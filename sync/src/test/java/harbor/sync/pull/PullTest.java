package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.wire.Malformed;
import harbor.sync.Bench;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone pulls one room. The lab's {@code NewcomerTest} has real rooms, pages and losses. */
class PullTest {
  private static final Event CREATION =
      Samples.CY.sign(
          new Draft(
              EventId.VENUE,
              0,
              null,
              1,
              null,
              new Citations(null, null, List.of()),
              List.of(),
              new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL)));
  static final EventId ROOM = CREATION.id();
  private static final List<Event> TALK =
      IntStream.range(0, 3_000).mapToObj(PullTest::said).toList();

  private static final int REPLY_BYTES = 12;

  private final Row row = new Row();

  @ParameterizedTest(name = "{0} in common, {1} with the phone alone and {2} with the gateway")
  @CsvSource({
    "500, 0, 0",
    "500, 1, 0",
    "500, 2, 2",
    "500, 20, 20",
    "500, 0, 90",
    "500, 150, 150",
    "600, 900, 5",
    "0, 0, 700",
    "0, 700, 0"
  })
  void eachIsGivenJustWhatItLacksForAFewBytesAnEvent(int common, int phones, int gateways) {
    List<Event> mixed = new ArrayList<>(TALK.subList(0, phones + common + gateways));
    Collections.shuffle(mixed, new Random(1));
    row.add(Samples.BEN, withRoom(mixed.subList(0, phones + common)), ROOM);
    row.add(Samples.GATEWAY, withRoom(mixed.subList(phones, mixed.size())));
    passUntilAllHold(mixed);

    assertThat(row.carried(Item.Slice.class)).hasSize(phones + gateways);
    // Every query has a reply, since silence could not be told from a loss on the way.
    int acknowledgements = REPLY_BYTES * (int) queriesAboutTheRoom().count();
    assertThat(bytesSpentOnTheRoom() - acknowledgements).isLessThan(40 + 30 * (phones + gateways));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void anyTwoSetsEndEqualAndNoEventGoesTwice(int seed) {
    Random random = new Random(seed);
    List<Event> mine = someOf(random);
    List<Event> theirs = someOf(random);
    Set<Event> union = new HashSet<>(mine);
    union.addAll(theirs);
    row.add(Samples.BEN, withRoom(mine), ROOM);
    row.add(Samples.GATEWAY, withRoom(theirs));
    passUntilAllHold(union);

    assertThat(row.carried(Item.Slice.class))
        .hasSize(2 * union.size() - mine.size() - theirs.size());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "70, false", "71, true"})
  void onlyAPhoneThatLacksMuchAsksForAPage(int lacking, boolean asks) {
    row.add(Samples.BEN, withRoom(TALK.subList(0, 500)), ROOM);
    row.add(Samples.GATEWAY, withRoom(TALK.subList(0, 500 + lacking)));
    passUntilAllHold(TALK.subList(0, 500 + lacking));

    assertThat(queriesAboutTheRoom().anyMatch(each -> each.question() instanceof Question.PageOf))
        .isEqualTo(asks);
  }

  @Test
  void theNewestComesFirst() {
    row.add(Samples.BEN, withRoom(List.of()), ROOM);
    row.add(Samples.GATEWAY, withRoom(TALK));
    passUntilAllHold(TALK);

    assertThat(
            row.carried(Item.Slice.class).stream().map(each -> Event.decode(each.bytes()).clock()))
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void strangersPassARoomOnBothWaysAndStoreNoneOfIt() {
    Rig phone = row.add(Samples.BEN, withRoom(TALK.subList(0, 100)), ROOM);
    List<Rig> strangers =
        List.of(
            row.add(Samples.ANA, withRoom(List.of())), row.add(Samples.CY, withRoom(List.of())));
    Rig gateway = row.add(Samples.GATEWAY, withRoom(TALK.subList(50, 600)));
    row.start();
    row.pass(60_000);

    assertThat(List.of(phone, gateway)).allMatch(each -> each.sync.heldCount() == 601);
    assertThat(strangers).allMatch(each -> each.sync.heldCount() == 1);
    assertThat(row.carried(Item.Slice.class)).hasSize(3 * 550);
  }

  @Test
  void aPhoneWhoseSourceLeavesKnowsThatItIsStillBehind() {
    Rig phone = row.add(Samples.BEN, withRoom(List.of()), ROOM);
    row.add(Samples.GATEWAY, withRoom(TALK));
    row.start();
    for (int step = 0; step < 100 && phone.sync.heldCount() == 1; step++) row.pass(100);
    phone.pass(100_000);

    assertThat(phone.sync.progress().missingCount())
        .isPositive()
        .isEqualTo(TALK.size() + 1 - phone.sync.heldCount());
    assertThat(phone.sync.progress().knowsOfGaps()).isTrue();
  }

  @Test
  void eventsThatWaitOrComeWhileTheRoomIsReadCountOnce() {
    Bench bench = new Bench();
    bench.shelf.rooms.add(ROOM);
    TALK.subList(0, 700).forEach(bench.shelf::add);
    for (Event event : TALK.subList(0, 20)) bench.shelf.unplaced.add(event.id());
    assertThat(bench.context.rooms.of(ROOM.hint())).isNull();
    bench.pass(10);
    bench.shelf.unplaced.clear();
    TALK.subList(700, 750).forEach(bench.shelf::add);
    TALK.subList(700, 750).forEach(bench.context.rooms::add);
    bench.pass(1_000);

    assertThat(Objects.requireNonNull(bench.context.rooms.of(ROOM.hint())).in(Range.ALL))
        .containsExactlyInAnyOrderElementsOf(hintsOf(TALK.subList(0, 750)));
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "0, 2"})
  void theSecondOfTwoEventsWithOneHintIsFound(int phones, int gateways) {
    List<Event> all = new ArrayList<>(numbered(50));
    all.addAll(Samples.twins(20));
    row.add(Samples.BEN, all.subList(0, 50 + phones));
    row.add(Samples.GATEWAY, all.subList(0, 50 + gateways));
    passUntilAllHold(all);
  }

  @Test
  void anyPhoneGivesTheSanctionsThatItsPeerLacks() {
    List<Event> all = numbered(20);
    row.add(Samples.BEN, List.of());
    row.add(Samples.ANA, all);
    passUntilAllHold(all);
  }

  @Test
  void aPeerThatHasMissedAnOverdraftIsToldOfItsProof() {
    Rig rig = new Rig(Samples.ANA, numbered(20));
    Tap peer = rig.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
    numbered(20).forEach(event -> rig.shelf.overdrawn.add(event.id()));
    rig.sync.overdrawn();
    rig.hear(peer, Samples.BEN, query(1, 0, List.of(0, 0, 0, 0)));
    rig.pass(6_000);
    List<Integer> markers = Answer.decode(peer.sent(Item.Reply.class).get(0).bytes()).names();
    assertThat(markers).hasSize(1);

    rig.hear(peer, Samples.BEN, new Item.Get(null, false, markers));
    rig.pass(6_000);
    assertThat(peer.sent(Item.Slice.class)).isEmpty();
    assertThat(peer.sent(Item.Have.class).stream().flatMap(have -> have.hints().stream()))
        .containsAll(hintsOf(numbered(20)));
  }

  @Test
  void madeUpQueriesAreAnsweredWithLittleOnceTheReserveIsSpent() {
    Rig rig = new Rig(Samples.ANA, numbered(300));
    Tap peer = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    int heard = 0;
    for (int i = 0; i < 4_000; i++) {
      if (i == 3_000) {
        heard = 0;
        peer.sent().clear();
      }
      Item lie = query(i, 400, List.of(i));
      heard += Frame.encode(lie).length + 27;
      rig.hear(peer, Samples.BEN, lie);
      rig.hear(peer, Samples.BEN, new Item.Get(null, true, List.of(i)));
      rig.pass(50);
    }
    assertThat(bytesOf(peer.sent())).isPositive().isLessThan(6 * heard);
  }

  @Test
  void aFloodOfQueriesMakesAPhoneReadLittle() {
    Rig rig = new Rig(Samples.ANA, numbered(5_000));
    Tap peer = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    for (int i = 0; i < 6_000; i++) {
      rig.hear(peer, Samples.BEN, query(i, 0, List.of(i)));
      rig.pass(10);
    }
    assertThat(rig.shelf.reads).isBetween(10_000L, 60 * 2_500L);
  }

  @Test
  void aFalseKeeperDoesNotHoldUpReconciliation() {
    Rig rig = new Rig(Samples.ANA, List.of());
    Tap peer = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    Random random = new Random(1);
    for (int second = 0; second < 20; second++) {
      if (second == 10) peer.sent().removeAll(peer.storeQueries());
      rig.hear(
          peer,
          Samples.BEN,
          new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 3_500, second))));
      for (Item.Query query : peer.roomQueries()) {
        List<Integer> madeUp = random.ints(3).boxed().toList();
        Answer lie =
            new Answer(Answer.Form.DIFFERENCE, true, 3, List.of(), madeUp, List.of(), 0, null);
        rig.hear(peer, Samples.BEN, new Item.Reply(null, query.tag(), 0, 1, lie.encode()));
      }
      rig.pass(1_000);
      assertThat(rig.sync.progress().isBehind()).isTrue();
    }
    assertThat(peer.sent(Item.Get.class)).isNotEmpty();
    assertThat(peer.storeQueries()).isNotEmpty();
  }

  @Test
  void itemsOfTheWrongFormVoidTheirFrame() {
    byte[] good = {0x50, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0};
    assertThat(Frame.decodeItems(good)).hasOnlyElementsOfType(Item.Query.class);
    List<byte[]> bodies = new ArrayList<>();
    for (int length = 1; length <= good.length + 1; length++)
      if (length != good.length) bodies.add(Arrays.copyOf(good, length));
    bodies.add(new byte[] {0x50, 0, 0, 1, -1});
    bodies.add(new byte[] {0x50, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0});
    for (byte[] body : bodies)
      assertThatThrownBy(() -> Frame.decodeItems(body)).isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> new Question.Surplus(0, Collections.nCopies(45, 1)))
        .isInstanceOf(Malformed.class);
  }

  private void passUntilAllHold(Collection<Event> events) {
    Predicate<Rig> holdsAll = rig -> events.stream().allMatch(event -> rig.shelf.holds(event.id()));
    row.start();
    row.pass(2_000);
    for (int second = 0; second < 60 && !row.rigs.stream().allMatch(holdsAll); second++)
      row.pass(1_000);
    assertThat(row.rigs).allMatch(holdsAll);
  }

  private Stream<Item.Query> queriesAboutTheRoom() {
    return row.carried(Item.Query.class).stream()
        .filter(each -> each.question().topic() == ROOM.hint());
  }

  private int bytesSpentOnTheRoom() {
    List<Item> items = new ArrayList<>(row.carried(Item.Get.class));
    for (Item.Query query : queriesAboutTheRoom().toList()) {
      items.add(query);
      for (Item.Reply reply : row.carried(Item.Reply.class))
        if (reply.tag() == query.tag()) items.add(reply);
    }
    return bytesOf(items);
  }

  private static int bytesOf(List<Item> items) {
    return items.stream().mapToInt(item -> Frame.encode(item).length).sum();
  }

  private static Item query(int tag, int count, List<Integer> sums) {
    return new Item.Query(
        null,
        tag,
        0,
        false,
        0,
        new Question.Compare(HeldRooms.VENUE, Range.ALL, count, sums, Question.Compare.LISTED_MAX));
  }

  /** All but one stretch, and but a share of the rest. */
  private static List<Event> someOf(Random random) {
    List<Event> some = new ArrayList<>(TALK);
    int from = random.nextInt(some.size());
    some.subList(from, Math.min(some.size(), from + random.nextInt(1 << random.nextInt(12))))
        .clear();
    int oneIn = 2 << random.nextInt(10);
    some.removeIf(event -> random.nextInt(oneIn) == 0);
    return some;
  }

  static List<Event> withRoom(List<Event> talk) {
    List<Event> events = new ArrayList<>(talk);
    events.add(CREATION);
    return events;
  }

  private static List<Event> numbered(int count) {
    return IntStream.range(0, count).mapToObj(Samples::numbered).toList();
  }

  private static List<Integer> hintsOf(List<Event> events) {
    return events.stream().map(event -> event.id().hint()).toList();
  }

  static Event said(int clock) {
    return Samples.CY.sign(
        new Draft(
            ROOM, 0, null, clock, null, Samples.JOINED, List.of(), new Body.Message("hello")));
  }
}
