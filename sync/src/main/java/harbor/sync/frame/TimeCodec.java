package harbor.sync.frame;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The extensions by which nodes agree on the time. */
final class TimeCodec {
  private static final int VOTE_QUERY = 10;
  private static final int VOTE = 11;
  private static final int ROOM_TIME = 12;
  private static final int ROOM_TIME_QUERY = 13;
  private static final int ROOM_TIME_ANSWER = 14;

  private static final int NONCE_BYTES = Item.VoteQuery.NONCE_BYTES;
  private static final int SEAL_BYTES = Item.Receipt.SEAL_BYTES;
  private static final int CLOCK_BYTES = 6;

  /** A room's clock can be beyond every wall clock. */
  private static final int ORDER_TIME_BYTES = 8;

  private TimeCodec() {}

  static boolean knows(int kind) {
    return VOTE_QUERY <= kind && kind <= ROOM_TIME_ANSWER;
  }

  static Item unwrap(Item.Extension extension) {
    WireReader in = new WireReader(extension.body());
    DeviceId to = in.bool() ? DeviceId.read(in) : null;
    Item item =
        switch (extension.kind()) {
          case VOTE_QUERY -> new Item.VoteQuery(to, in.fixed(NONCE_BYTES));
          case VOTE ->
              new Item.Vote(
                  to,
                  in.fixed(NONCE_BYTES),
                  in.fixed(CLOCK_BYTES),
                  standing(in),
                  in.fixed(SEAL_BYTES));
          case ROOM_TIME_QUERY -> new Item.RoomTimeQuery(to, EventId.read(in));
          case ROOM_TIME_ANSWER ->
              new Item.RoomTimeAnswer(
                  to,
                  EventId.read(in),
                  in.fixed(ORDER_TIME_BYTES),
                  in.fixed(ORDER_TIME_BYTES),
                  in.fixed(SEAL_BYTES));
          default ->
              new Item.RoomTime(
                  to, EventId.read(in), in.fixed(ORDER_TIME_BYTES), in.fixed(SEAL_BYTES));
        };
    in.expectEnd();
    return item;
  }

  private static Item.Vote.Standing standing(WireReader in) {
    Item.Vote.Standing[] all = Item.Vote.Standing.values();
    int ordinal = in.u8();
    Malformed.unless(ordinal < all.length, Flaw.OUT_OF_RANGE);
    return all[ordinal];
  }

  static Item.Extension wrap(Item.VoteQuery query) {
    return new Item.Extension(
        VOTE_QUERY, head(query.to()).fixed(NONCE_BYTES, query.nonce()).toBytes());
  }

  static Item.Extension wrap(Item.Vote vote) {
    WireWriter out = head(vote.to()).fixed(NONCE_BYTES, vote.nonce());
    out.fixed(CLOCK_BYTES, vote.millis()).u8(vote.standing().ordinal());
    return new Item.Extension(VOTE, out.fixed(SEAL_BYTES, vote.seal()).toBytes());
  }

  static Item.Extension wrap(Item.RoomTime time) {
    WireWriter out = head(time.to()).bytes(time.room().toBytes());
    out.fixed(ORDER_TIME_BYTES, time.millis()).fixed(SEAL_BYTES, time.seal());
    return new Item.Extension(ROOM_TIME, out.toBytes());
  }

  static Item.Extension wrap(Item.RoomTimeQuery query) {
    return new Item.Extension(
        ROOM_TIME_QUERY, head(query.to()).bytes(query.event().toBytes()).toBytes());
  }

  static Item.Extension wrap(Item.RoomTimeAnswer answer) {
    WireWriter out = head(answer.to()).bytes(answer.event().toBytes());
    out.fixed(ORDER_TIME_BYTES, answer.millis()).fixed(ORDER_TIME_BYTES, answer.doubtedUpTo());
    return new Item.Extension(ROOM_TIME_ANSWER, out.fixed(SEAL_BYTES, answer.seal()).toBytes());
  }

  private static WireWriter head(@Nullable DeviceId to) {
    WireWriter out = new WireWriter().bool(to != null);
    if (to != null) to.write(out);
    return out;
  }
}
