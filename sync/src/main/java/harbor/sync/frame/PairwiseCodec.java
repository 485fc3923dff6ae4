package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/** The {@link Item.Pairwise} items share one type, and their four bits of flags say which it is. */
final class PairwiseCodec {
  private static final int SERIAL = 0;
  private static final int TALLY = 1;
  private static final int GAPS = 2;
  private static final int FOREIGN_ORIGIN = 3;
  private static final int ROUTES = 4;
  private static final int COUNTED = 5;
  private static final int NATIVE_ORIGIN = 6;
  private static final int STAND = 7;
  private static final int STORAGE = 8;

  private static final int LIST_MAX = 255;
  private static final int ROOT_BYTES = 3;
  private static final int THROUGH_YOU = 16;
  private static final int FLOODED = 0x80;
  private static final int DEPTHS = Item.Stand.NO_DEPTH + 1;

  private PairwiseCodec() {}

  static Item read(int kind, WireReader in) {
    return switch (kind) {
      case SERIAL -> new Item.Serial(mark(in));
      case TALLY -> new Item.Tally(mark(in));
      case COUNTED -> new Item.Counted(in.u8());
      case GAPS -> new Item.Gaps(in.list(LIST_MAX, WireReader::u8));
      case FOREIGN_ORIGIN, NATIVE_ORIGIN ->
          new Item.Origin(Fields.hint(in), (int) in.fixed(ROOT_BYTES), kind == FOREIGN_ORIGIN);
      case ROUTES -> new Item.Routes(in.list(LIST_MAX, PairwiseCodec::route));
      case STAND -> stand(in);
      case STORAGE -> new Item.Storage(in.bool());
      default -> throw new Malformed(Flaw.UNKNOWN_KIND);
    };
  }

  static void write(int head, Item.Pairwise item, WireWriter out) {
    if (item instanceof Item.Serial serial) {
      mark(serial.mark(), out.u8(head | SERIAL));
    } else if (item instanceof Item.Tally tally) {
      mark(tally.mark(), out.u8(head | TALLY));
    } else if (item instanceof Item.Counted counted) {
      out.u8(head | COUNTED).u8(counted.next());
    } else if (item instanceof Item.Storage storage) {
      out.u8(head | STORAGE).bool(storage.works());
    } else if (item instanceof Item.Gaps gaps) {
      out.u8(head | GAPS).list(gaps.numbers(), (number, each) -> each.u8(number));
    } else if (item instanceof Item.Origin origin) {
      out.u8(head | (origin.foreign() ? FOREIGN_ORIGIN : NATIVE_ORIGIN))
          .fixed(4, origin.hint())
          .fixed(ROOT_BYTES, origin.root());
    } else if (item instanceof Item.Routes routes) {
      out.u8(head | ROUTES).list(routes.routes(), PairwiseCodec::route);
    } else if (item instanceof Item.Stand stand) {
      stand(stand, out.u8(head | STAND));
    }
  }

  private static Item.Stand stand(WireReader in) {
    int basin = (int) in.fixed(ROOT_BYTES);
    int flags = in.u8();
    int packed = flags & ~FLOODED;
    int role = packed / 2 / DEPTHS;
    Malformed.unless(role < Item.Role.values().length, Flaw.OUT_OF_RANGE);
    return new Item.Stand(
        basin,
        packed / 2 % DEPTHS,
        Item.Role.values()[role],
        packed % 2 == 1,
        in.list(Item.Stand.ROOMS_MAX, Fields::hint),
        flags != packed);
  }

  private static void stand(Item.Stand stand, WireWriter out) {
    int packed = (stand.role().ordinal() * DEPTHS + stand.depth()) * 2 + (stand.wantsAll() ? 1 : 0);
    Fields.hints(
        stand.rooms(),
        out.fixed(ROOT_BYTES, stand.basin()).u8(packed | (stand.flooded() ? FLOODED : 0)));
  }

  private static Item.Mark mark(WireReader in) {
    int packed = in.u8();
    return new Item.Mark(packed % Item.Mark.RUNS, in.u8(), packed / Item.Mark.RUNS);
  }

  private static void mark(Item.Mark mark, WireWriter out) {
    out.u8(mark.tallies() * Item.Mark.RUNS + mark.run()).u8(mark.number());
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
