package harbor.sync;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.window.PageQuery;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.frame.Root;
import harbor.sync.frame.SignedIds;
import harbor.sync.link.Demand;
import harbor.sync.sketch.PowerSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Well-formed items that make no sense, with values at the edges and names of real events. */
public final class RandomItems {
  private static final long[] POSITIONS = {
    0, 1, 1L << 15, 1L << 62, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };

  private final Random random;
  private final List<Event> events;
  private final DeviceId receiver;

  public RandomItems(Random random, List<Event> events) {
    this(random, events, Samples.ANA.id());
  }

  public RandomItems(Random random, List<Event> events, DeviceId receiver) {
    this.receiver = receiver;
    this.random = random;
    this.events = events;
  }

  public Item next() {
    return switch (random.nextInt(28)) {
      case 27 -> roster();
      case 26 -> flag() ? cargo() : query(question());
      case 25 -> transfer();
      case 22 -> index();
      case 23 -> mix();
      case 24 ->
          new Item.More(
              to(), random.nextInt(Item.More.MIXES_MAX + 1), flag() ? cell() : Item.More.NO_NAMES);
      case 0 -> new Item.Slice(null, event().bytes(), flag(), flag(), random.nextInt(4));
      case 1 -> new Item.Slice(piece(), bytes(400), flag(), flag(), random.nextInt(4));
      case 2 -> new Item.Bead(piece(), bytes(255), random.nextLong(), flag());
      case 3 -> new Item.Have(Item.Tone.values()[random.nextInt(3)], hints());
      case 4 ->
          new Item.Want(to(), hints(), pieces(), flag(), Item.Manner.values()[random.nextInt(3)]);
      case 5 -> new Item.Claim(to(), hint());
      case 6 -> new Item.Receipt(hint(), random.nextLong() >>> 16);
      case 7 ->
          new Item.Summary(
              salt(),
              digests(),
              flag() ? null : new Item.Digest(range(), count(), random.nextLong(), count()),
              appetite());
      case 8 ->
          query(
              new Question.Compare(
                  Question.STORE,
                  range(),
                  count(),
                  List.of(hint()),
                  random.nextInt(Question.Compare.LISTED_MAX + 1)));
      case 9 ->
          query(new Question.Surplus(Question.STORE, some(Question.Surplus.HINTS_MAX, this::hint)));
      case 10 -> presence();
      case 11 ->
          flag()
              ? new Item.Ping(to(), random.nextInt(256))
              : new Item.Pong(to(), random.nextInt(4));
      case 12 -> new Item.Recall(random.nextLong() >>> 16);
      case 13 -> flag() ? new Item.Cycle(random.nextInt(256)) : new Item.Pulse(random.nextInt(256));
      case 14 -> new Item.WhoIs(to(), some(5, () -> receiver));
      case 15 -> sketch();
      case 16 ->
          new Item.Share(
              random.nextInt(3),
              random.nextInt(flag() ? 4 : 256),
              random.nextInt(flag() ? 6 : 256),
              flag() ? bytes(flag() ? 3 : 200) : plainShare());
      case 17 -> new Item.Shortage(to(), random.nextInt(1 << 16), random.nextInt(256));
      case 18, 19, 20 -> pairwise();
      default -> new Item.Recalled(Objects.requireNonNullElse(to(), receiver), hints());
    };
  }

  private Item.Appetite appetite() {
    return flag() ? Item.Appetite.WIDEST : new Item.Appetite(random.nextInt(5_000), flag());
  }

  private Item cargo() {
    List<Integer> hints = new ArrayList<>(some(Item.Manifest.SUMS_MAX - 1, this::hint));
    hints.add(hint());
    if (flag()) return new Item.Manifest(to(), flag(), flag(), range(), hints);
    if (random.nextInt(4) == 0)
      return new Item.ServerReceipt(
          new SignedIds(
              flag() ? Samples.HOME : Samples.BEN,
              some(SignedIds.COUNT_MAX, () -> events.get(random.nextInt(events.size())).id())));
    if (flag()) return flag() ? new Item.Awaited(to(), flag(), hints) : depositing();
    return flag() ? new Item.Offer(to(), flag(), hints) : new Item.Delivered(hints);
  }

  private Item depositing() {
    List<Long> prefixes = new ArrayList<>();
    for (int left = 1 + random.nextInt(Item.Deposit.EVENTS_MAX); left > 0; left--)
      prefixes.add(events.get(random.nextInt(events.size())).id().high());
    if (flag()) return new Item.Deposit(to(), prefixes);
    return flag()
        ? new Item.DepositRequest(to())
        : new Item.DepositReceipt(to(), random.nextLong() >>> 16);
  }

  private Item query(Question question) {
    return new Item.Query(
        to(),
        random.nextInt(1 << 16),
        random.nextInt(Item.Query.HOPS_MAX + 1),
        flag(),
        random.nextInt(Item.Query.REACH_MAX + 1),
        question);
  }

  private Question question() {
    int topic = random.nextInt(5);
    List<Integer> hints = new ArrayList<>(some(Question.Compare.SUMS_MAX - 1, this::hint));
    hints.add(hint());
    return switch (random.nextInt(7)) {
      case 0 -> new Question.PageOf(PageQuery.newest(event().id(), count()));
      case 1 -> new Question.Mine(Samples.BEN.id(), hint());
      case 2 ->
          random.nextBoolean()
              ? new Question.Introduction(topic, hints)
              : new Question.Search(
                  Question.Search.Subject.values()[random.nextInt(2)],
                  "é".repeat(random.nextInt(33)),
                  count(),
                  hint());
      case 3 -> new Question.Surplus(topic, hints);
      default ->
          new Question.Compare(
              topic,
              flag() ? Range.ALL : range(),
              flag() ? 0 : count(),
              hints,
              flag() ? 0 : random.nextInt(Question.Compare.LISTED_MAX + 1));
    };
  }

  private Item transfer() {
    if (flag()) return flag() ? new Item.Get(to(), flag(), hints()) : new Item.Lack(to(), hints());
    int parts = 1 + random.nextInt(Item.Reply.PARTS_MAX);
    return new Item.Reply(to(), random.nextInt(1 << 16), random.nextInt(parts), parts, bytes(200));
  }

  /** Random sums would never decode, so these are those of nearly what a node may hold. */
  private Item sketch() {
    Set<Integer> hints = new HashSet<>(some(10, this::hint));
    for (Event event : events.subList(0, random.nextInt(events.size() + 1)))
      hints.add(event.id().hint());
    PowerSums sums = new PowerSums();
    hints.forEach(sums::toggle);
    return query(
        new Question.Compare(
            Question.STORE,
            Range.ALL,
            hints.size(),
            sums.first(PowerSums.SIZE_MAX),
            0,
            false,
            random.nextLong() >>> 16));
  }

  private Item roster() {
    Supplier<Integer> block = () -> random.nextInt(3) << 8 | random.nextInt(flag() ? 3 : 256);
    return switch (random.nextInt(3)) {
      case 0 ->
          new Item.RosterShare(
              block.get(), random.nextInt(256), flag() ? bytes(flag() ? 3 : 200) : plainShare());
      case 1 -> new Item.RosterList(some(20, block), flag());
      default ->
          new Item.RosterRequest(
              to(), some(20, () -> new Item.BlockLack(block.get(), random.nextInt(256))));
    };
  }

  /** A real event starts it, and is cut short if it is long. */
  private byte[] plainShare() {
    byte[] event = event().bytes();
    byte[] share =
        new WireWriter()
            .fixed(2, 0)
            .varint(event.length << 1 | random.nextInt(8) / 7)
            .bytes(event)
            .toBytes();
    return Arrays.copyOf(share, 200);
  }

  private Item pairwise() {
    Item.Mark mark =
        new Item.Mark(flag() ? number() : random.nextInt(Item.Mark.NUMBERS), random.nextInt(8));
    return switch (random.nextInt(10)) {
      case 8 -> new Item.Indexed(number(), number(), number());
      case 9 -> new Item.Unreadable(number());
      case 0 -> new Item.Serial(mark);
      case 1 -> new Item.Tally(mark);
      case 2 -> new Item.Opening(random.nextInt(3), number());
      case 3 ->
          new Item.Ack(
              mark.number(), some(200, this::number).stream().distinct().sorted().toList());
      case 4 -> new Item.Origin(hint(), root(), flag());
      case 6 -> new Item.Storage(flag());
      case 5 -> flag() ? stand() : flag() ? subscribe() : new Item.Resubscribe();
      default ->
          new Item.Routes(some(50, () -> new Item.Route(root(), random.nextInt(16), flag())));
    };
  }

  private Item stand() {
    AirPlan.Mode mode = AirPlan.Mode.values()[random.nextInt(AirPlan.Mode.values().length)];
    List<Integer> aired =
        mode == AirPlan.Mode.BUSY_ROOMS ? some(AirPlan.ROOMS_MAX, this::hint) : List.of();
    return new Item.Stand(
        new Root(Root.Rank.values()[random.nextInt(Root.Rank.values().length)], root()),
        mode == AirPlan.Mode.LISTENERS_FEED ? 0 : number(),
        some(flag() ? 2 : Item.Stand.DEPTH_MAX, () -> Item.Stand.stepOf(root())),
        Item.Role.values()[random.nextInt(Item.Role.values().length)],
        new AirPlan(mode, aired),
        root(),
        flag());
  }

  private Item subscribe() {
    Map<Integer, Integer> readers = new LinkedHashMap<>();
    for (int room : some(20, this::hint)) readers.put(room, flag() ? number() : Integer.MAX_VALUE);
    return new Item.Subscribe(readers, flag(), flag() ? hint() : Demand.checksum(readers.keySet()));
  }

  private int number() {
    return random.nextInt(flag() ? 4 : 256);
  }

  private int root() {
    return flag() ? Item.Route.rootOf(receiver) : random.nextInt(flag() ? 3 : 1 << 24);
  }

  private Item index() {
    List<Item.Name> names = some(flag() ? 2 : 40, this::name);
    return new Item.Index(cell() + names.stream().mapToInt(Item.Name::cells).sum(), names, flag());
  }

  private Item.Name name() {
    return new Item.Name(hint(), 1 + random.nextInt(flag() ? 8 : Item.Name.CELLS_MAX));
  }

  private Item mix() {
    int from = cell();
    return new Item.Mix(
        from, from + random.nextInt(flag() ? 20 : 1 << 16), random.nextInt(256), bytes(255));
  }

  /** Mostly so close together that they can be of one tape. */
  private int cell() {
    return random.nextInt(random.nextInt(4) == 0 ? Item.Index.POSITIONS / 2 : 40);
  }

  private Item presence() {
    // Round trips travel as square roots, so only squares come back exactly.
    int root = random.nextInt(128);
    List<Integer> landmarks = some(Item.Presence.LANDMARKS_MAX, () -> random.nextInt(1 << 24));
    Item.Office office = Item.Office.values()[random.nextInt(Item.Office.values().length)];
    Item.Partition partition =
        new Item.Partition(random.nextInt(1 << Item.Partition.NAME_BITS), random.nextInt(16));
    return new Item.Presence(
        office,
        flag(),
        flag(),
        root * root,
        random.nextInt(256),
        office.hasCrowd() ? random.nextInt(256) : 0,
        partition,
        landmarks);
  }

  private List<Item.Digest> digests() {
    List<Item.Digest> digests = new ArrayList<>();
    long last = -1;
    for (Range range : some(5, this::range)) {
      if (range.from() <= last) continue;
      digests.add(new Item.Digest(range, count(), random.nextLong()));
      last = range.to();
    }
    return digests;
  }

  private Range range() {
    long one = position();
    long other = position();
    return new Range(Math.min(one, other), Math.max(one, other));
  }

  private long position() {
    Event event = event();
    return flag()
        ? POSITIONS[random.nextInt(POSITIONS.length)]
        : Range.positionOf(event.clock(), event.id().hint());
  }

  private List<Piece> pieces() {
    List<Piece> pieces = new ArrayList<>(some(20, this::piece));
    if (flag()) pieces.addAll(random.nextInt(pieces.size() + 1), Piece.allOf(event()));
    return pieces;
  }

  private Piece piece() {
    Event event = event();
    int count = flag() ? Piece.countFor(event.bytes().length) : 1 + random.nextInt(Piece.COUNT_MAX);
    return new Piece(flag() ? event.id().hint() : hint(), count, random.nextInt(count));
  }

  private List<Integer> hints() {
    return some(flag() ? 2 : 150, this::hint);
  }

  private int hint() {
    return flag() ? event().id().hint() : random.nextInt(5) - 2;
  }

  private int count() {
    return flag() ? random.nextInt(events.size() + 2) : Integer.MAX_VALUE;
  }

  private int salt() {
    return flag() ? 0 : random.nextInt(1 << 16);
  }

  private @Nullable DeviceId to() {
    return flag() ? null : flag() ? receiver : Samples.CY.id();
  }

  private byte[] bytes(int lengthMax) {
    byte[] bytes = new byte[random.nextInt(lengthMax + 1)];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> List<T> some(int countMax, Supplier<T> each) {
    return Stream.generate(each).limit(random.nextInt(countMax + 1)).toList();
  }

  private Event event() {
    return events.get(random.nextInt(events.size()));
  }

  private boolean flag() {
    return random.nextBoolean();
  }
}
