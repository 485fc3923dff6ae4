package harbor.sync.frame;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.window.PageQuery;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/** The layout of the {@link Item.Pulling} items, which travel as extensions. */
final class PullCodec {
  private static final int QUERY = 1;
  private static final int REPLY = 2;
  private static final int GET = 5;
  private static final int LACK = 6;

  private static final int COMPARE = 0;
  private static final int PAGE = 1;
  private static final int MINE = 2;
  private static final int KEYS = 3;
  private static final int SURPLUS = 4;

  private static final int NAMES_DEVICE = 0x80;
  private static final int URGENT = 0x40;
  private static final int SEARCHING = 0x20;

  private PullCodec() {}

  static boolean knows(int kind) {
    return kind == QUERY || kind == REPLY || kind == GET || kind == LACK;
  }

  static Item unwrap(Item.Extension extension) {
    WireReader in = new WireReader(extension.body());
    int flags = in.u8();
    DeviceId to = (flags & NAMES_DEVICE) != 0 ? DeviceId.read(in) : null;
    boolean urgent = (flags & URGENT) != 0;
    int allowed = NAMES_DEVICE | (extension.kind() == GET ? URGENT : 0);
    Malformed.unless(extension.kind() == QUERY || (flags & ~allowed) == 0, Flaw.BAD_SHAPE);
    Item item =
        switch (extension.kind()) {
          case QUERY ->
              new Item.Query(
                  to,
                  (int) in.fixed(Item.Query.TAG_BYTES),
                  flags & Item.Query.HOPS_MAX,
                  urgent,
                  (flags & SEARCHING) == 0 ? 0 : reach(in),
                  question(in));
          case REPLY ->
              new Item.Reply(
                  to,
                  (int) in.fixed(Item.Query.TAG_BYTES),
                  in.u8(),
                  in.u8(),
                  in.bytes(in.remaining()));
          case GET -> new Item.Get(to, urgent, Fields.hints(in));
          default -> new Item.Lack(to, Fields.hints(in));
        };
    in.expectEnd();
    return item;
  }

  static Item.Extension wrap(Item.Pulling item) {
    if (item instanceof Item.Query query) {
      int flags = (query.urgent() ? URGENT : 0) | (query.reach() > 0 ? SEARCHING : 0);
      WireWriter out = head(item, flags | query.hops()).fixed(Item.Query.TAG_BYTES, query.tag());
      if (query.reach() > 0) out.u8(query.reach());
      question(query.question(), out);
      return new Item.Extension(QUERY, out.toBytes());
    }
    if (item instanceof Item.Reply reply) {
      WireWriter out = head(item, 0).fixed(Item.Query.TAG_BYTES, reply.tag());
      return new Item.Extension(
          REPLY, out.u8(reply.index()).u8(reply.parts()).bytes(reply.bytes()).toBytes());
    }
    if (item instanceof Item.Get get) {
      WireWriter out = head(item, get.urgent() ? URGENT : 0);
      Fields.hints(get.hints(), out);
      return new Item.Extension(GET, out.toBytes());
    }
    WireWriter out = head(item, 0);
    Fields.hints(((Item.Lack) item).hints(), out);
    return new Item.Extension(LACK, out.toBytes());
  }

  private static int reach(WireReader in) {
    int reach = in.u8();
    Malformed.unless(0 < reach && reach <= Item.Query.REACH_MAX, Flaw.OUT_OF_RANGE);
    return reach;
  }

  private static Question question(WireReader in) {
    return switch (in.u8()) {
      case COMPARE ->
          new Question.Compare(
              Fields.hint(in), Fields.range(0, in), in.varint(), Fields.hints(in), in.varint());
      case PAGE -> new Question.PageOf(PageQuery.read(in));
      case MINE -> new Question.Mine(DeviceId.read(in), Fields.hint(in));
      case KEYS -> new Question.Keys(EventId.read(in), Fields.hint(in));
      case SURPLUS -> new Question.Surplus(Fields.hint(in), Fields.hints(in));
      default -> throw new Malformed(Flaw.UNKNOWN_KIND);
    };
  }

  private static void question(Question question, WireWriter out) {
    if (question instanceof Question.Compare compare) {
      Fields.range(0, compare.range(), out.u8(COMPARE).fixed(4, compare.topic()));
      Fields.hints(compare.sums(), out.varint(compare.count()));
      out.varint(compare.listed());
    } else if (question instanceof Question.PageOf page) {
      page.page().write(out.u8(PAGE));
    } else if (question instanceof Question.Mine mine) {
      mine.device().write(out.u8(MINE));
      out.fixed(4, mine.sum());
    } else if (question instanceof Question.Keys keys) {
      keys.room().write(out.u8(KEYS));
      out.fixed(4, keys.sum());
    } else if (question instanceof Question.Surplus surplus) {
      Fields.hints(surplus.hints(), out.u8(SURPLUS).fixed(4, surplus.topic()));
    }
  }

  private static WireWriter head(Item.Pulling item, int flags) {
    DeviceId to = item.to();
    WireWriter out = new WireWriter().u8((to != null ? NAMES_DEVICE : 0) | flags);
    if (to != null) to.write(out);
    return out;
  }
}
