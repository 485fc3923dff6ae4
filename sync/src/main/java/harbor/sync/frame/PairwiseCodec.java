package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The {@link Item.Pairwise} items share one type, and their four bits of flags say which it is. */
final class PairwiseCodec {
  private static final int SERIAL = 0;
  private static final int TALLY = 1;
  private static final int ACK = 2;
  private static final int FOREIGN_ORIGIN = 3;
  private static final int ROUTES = 4;
  private static final int OPENING = 5;
  private static final int NATIVE_ORIGIN = 6;
  private static final int STAND = 7;
  private static final int STORAGE = 8;
  private static final int SUBSCRIBE = 9;
  private static final int RESUBSCRIBE = 10;
  private static final int INDEXED = 11;
  private static final int UNREADABLE = 12;
  private static final int BITMAP_BYTES_MAX = 64;

  private static final int LIST_MAX = 255;
  private static final int ROOT_BYTES = 3;
  private static final int THROUGH_YOU = 16;
  private static final int HAS_PARTITION = 0x40;
  private static final int LISTENS = 0x80;

  private PairwiseCodec() {}

  static Item read(int kind, WireReader in) {
    return switch (kind) {
      case SERIAL -> new Item.Serial(mark(in));
      case TALLY -> new Item.Tally(mark(in));
      case OPENING -> new Item.Opening((int) in.fixed(3), number(in));
      case ACK -> ack(in);
      case INDEXED -> new Item.Indexed(in.u8(), in.u8(), in.u8());
      case UNREADABLE -> new Item.Unreadable(in.u8());
      case FOREIGN_ORIGIN, NATIVE_ORIGIN ->
          new Item.Origin(FieldCodec.hint(in), (int) in.fixed(ROOT_BYTES), kind == FOREIGN_ORIGIN);
      case ROUTES -> new Item.Routes(in.list(LIST_MAX, PairwiseCodec::route));
      case STAND -> stand(in);
      case SUBSCRIBE -> subscribe(in);
      case RESUBSCRIBE -> new Item.Resubscribe();
      case STORAGE -> new Item.Storage(in.bool());
      default -> throw new Malformed(Flaw.UNKNOWN_KIND);
    };
  }

  static void write(int head, Item.Pairwise item, WireWriter out) {
    if (item instanceof Item.Serial serial) {
      mark(serial.mark(), out.u8(head | SERIAL));
    } else if (item instanceof Item.Tally tally) {
      mark(tally.mark(), out.u8(head | TALLY));
    } else if (item instanceof Item.Opening opening) {
      out.u8(head | OPENING).fixed(3, opening.run()).fixed(2, opening.oldest());
    } else if (item instanceof Item.Indexed place) {
      out.u8(head | INDEXED).u8(place.index()).u8(place.lag()).u8(place.checksum());
    } else if (item instanceof Item.Unreadable lost) {
      out.u8(head | UNREADABLE).u8(lost.index());
    } else if (item instanceof Item.Storage storage) {
      out.u8(head | STORAGE).bool(storage.works());
    } else if (item instanceof Item.Ack ack) {
      BitSet missing = new BitSet();
      ack.missing().forEach(missing::set);
      byte[] bitmap = missing.toByteArray();
      out.u8(head | ACK).fixed(2, ack.next()).u8(bitmap.length).bytes(bitmap);
    } else if (item instanceof Item.Origin origin) {
      out.u8(head | (origin.foreign() ? FOREIGN_ORIGIN : NATIVE_ORIGIN))
          .fixed(4, origin.hint())
          .fixed(ROOT_BYTES, origin.root());
    } else if (item instanceof Item.Routes routes) {
      out.u8(head | ROUTES).list(routes.routes(), PairwiseCodec::route);
    } else if (item instanceof Item.Stand stand) {
      stand(stand, out.u8(head | STAND));
    } else if (item instanceof Item.Subscribe change) {
      subscribe(change, out.u8(head | SUBSCRIBE));
    } else if (item instanceof Item.Resubscribe) {
      out.u8(head | RESUBSCRIBE);
    }
  }

  private static Item.Stand stand(WireReader in) {
    int flags = in.u8();
    Root root = new Root(oneOf(Root.Rank.values(), flags), (int) in.fixed(ROOT_BYTES));
    Item.Role role = oneOf(Item.Role.values(), flags >> 2);
    AirPlan.Mode mode = oneOf(AirPlan.Mode.values(), flags >> 4);
    int beat = mode == AirPlan.Mode.LISTENERS_FEED ? 0 : in.u8();
    List<Integer> path = in.list(Item.Stand.DEPTH_MAX, each -> (int) each.fixed(2));
    List<Integer> aired =
        mode == AirPlan.Mode.BUSY_ROOMS ? in.list(AirPlan.ROOMS_MAX, FieldCodec::hint) : List.of();
    boolean hasPartition = (flags & HAS_PARTITION) != 0;
    int partition = hasPartition ? (int) in.fixed(ROOT_BYTES) : Item.Stand.NO_PARTITION;
    Malformed.unless(hasPartition == (partition != Item.Stand.NO_PARTITION), Flaw.BAD_SHAPE);
    return new Item.Stand(
        root, beat, path, role, new AirPlan(mode, aired), partition, (flags & LISTENS) != 0);
  }

  /** By the lowest two bits. */
  private static <T> T oneOf(T[] values, int bits) {
    Malformed.unless((bits & 3) < values.length, Flaw.OUT_OF_RANGE);
    return values[bits & 3];
  }

  private static void stand(Item.Stand stand, WireWriter out) {
    boolean hasPartition = stand.partition() != Item.Stand.NO_PARTITION;
    out.u8(
        stand.root().rank().ordinal()
            | stand.role().ordinal() << 2
            | stand.plan().mode().ordinal() << 4
            | (hasPartition ? HAS_PARTITION : 0)
            | (stand.listens() ? LISTENS : 0));
    out.fixed(ROOT_BYTES, stand.root().name());
    if (stand.plan().spansAll()) out.u8(stand.beat());
    out.list(stand.path(), (step, each) -> each.fixed(2, step));
    if (stand.plan().isSelective()) FieldCodec.hints(stand.plan().rooms(), out);
    if (hasPartition) out.fixed(ROOT_BYTES, stand.partition());
  }

  private static Item.Subscribe subscribe(WireReader in) {
    Map<Integer, Integer> readers = new LinkedHashMap<>();
    for (int room : in.list(Item.Subscribe.ROOMS_MAX, FieldCodec::hint))
      Malformed.unless(readers.put(room, in.varint()) == null, Flaw.BAD_SHAPE);
    return new Item.Subscribe(readers, in.bool(), FieldCodec.hint(in));
  }

  private static void subscribe(Item.Subscribe change, WireWriter out) {
    FieldCodec.hints(List.copyOf(change.readers().keySet()), out);
    for (int count : change.readers().values()) out.varint(count);
    out.bool(change.all()).fixed(4, change.checksum());
  }

  private static Item ack(WireReader in) {
    int next = number(in);
    int length = in.u8();
    Malformed.unless(length <= BITMAP_BYTES_MAX, Flaw.TOO_MANY);
    BitSet bits = BitSet.valueOf(in.bytes(length));
    List<Integer> missing = new ArrayList<>();
    for (int at = bits.nextSetBit(0); at >= 0; at = bits.nextSetBit(at + 1)) missing.add(at);
    return new Item.Ack(next, missing);
  }

  private static int number(WireReader in) {
    int number = (int) in.fixed(2);
    Malformed.unless(number < Item.Mark.NUMBERS, Flaw.OUT_OF_RANGE);
    return number;
  }

  private static Item.Mark mark(WireReader in) {
    int packed = (int) in.fixed(2);
    return new Item.Mark(packed % Item.Mark.NUMBERS, packed / Item.Mark.NUMBERS);
  }

  private static void mark(Item.Mark mark, WireWriter out) {
    out.fixed(2, (long) mark.tallies() * Item.Mark.NUMBERS + mark.number());
  }

  private static Item.Route route(WireReader in) {
    int root = (int) in.fixed(ROOT_BYTES);
    int rest = in.u8();
    Malformed.unless(rest < 2 * THROUGH_YOU, Flaw.OUT_OF_RANGE);
    return new Item.Route(root, rest % THROUGH_YOU, rest >= THROUGH_YOU);
  }

  private static void route(Item.Route route, WireWriter out) {
    out.fixed(ROOT_BYTES, route.root())
        .u8(route.distance() | (route.throughYou() ? THROUGH_YOU : 0));
  }
}
